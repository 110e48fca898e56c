// Jobs without a cluster, whose process may die between any two records.
#include "job/admission.h"
#include "job/clean.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "job/stored_parts.h"
#include "partition/task_io.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// Lets a rival act just before the next put-if-absent.
class RacedStore : public MemoryStore {
 public:
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    if (rival) std::exchange(rival, nullptr)();
    return MemoryStore::PutIfAbsent(url, bytes);
  }

  std::function<void()> rival;
};

class LifecycleTest : public testing::Test {
 protected:
  LifecycleTest() {
    store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}}));
  }

  static JobSpec Spec() {
    JobSpec spec;
    spec.mutable_queries()->set_url("/t.parquet");
    spec.mutable_base()->set_url("/t.parquet");
    spec.set_out("/out.parquet");
    spec.set_single_file(true);
    spec.set_k(1);
    return spec;
  }

  Plan Submit(const std::string& job_id = "") {
    Submission submission{.job_id = job_id, .spec = Spec(), .state_url = state_url, .nonce = ++submissions};
    submission.machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}};
    return Admit(store, submission, pool)->plan;
  }

  JobStatus Decide(const Plan& plan, JobStatus::State state) {
    Outcome outcome;
    *outcome.mutable_status() = StatusOf(plan);
    outcome.mutable_status()->set_state(state);
    return ledger.Decide(outcome).status();
  }

  void RunToEnd(const Plan& plan) {
    ledger.End(Decide(plan, JobStatus::COMMITTED));
    DeleteLeftovers(store, plan, pool, ledger.ReadEnding(plan).value());
  }

  RacedStore store;
  Pool pool;
  uint64_t submissions = 0;
  const std::string state_url = LocalStateUrl(Spec());
  const Ledger ledger{store, state_url};
};

TEST_F(LifecycleTest, AReusedIdIgnoresProgressThatTheEarlierRunSavedLate) {
  const Plan first = Submit("job");
  RunToEnd(first);
  Progress progress;
  progress.add_receipts();
  ledger.SaveProgress("job", first.run_id(), 1, progress);
  EXPECT_THAT(ledger.ReadProgress(first, pool).receipts(), SizeIs(1));
  EXPECT_THAT(ledger.ReadProgress(Submit("job"), pool).receipts(), IsEmpty());
}

TEST_F(LifecycleTest, AReusedIdListsOnlyItsOwnSkippedRows) {
  const Plan first = Submit("job");
  store.Put(SkippedFolder(first) + "/0.jsonl", "{}\n");
  RunToEnd(first);
  EXPECT_THAT(store.List(SkippedFolder(Submit("job"))), IsEmpty());
}

TEST_F(LifecycleTest, AReusedIdDoesNotInheritTheEndOfAHalfForgottenRun) {
  ledger.End(Decide(Submit("job"), JobStatus::COMMITTED));
  ledger.Retire("job");
  store.Delete(state_url + "/jobs/job/plan.json");
  Submit("job");
  EXPECT_FALSE(ledger.ReadOutcome("job"));
  EXPECT_FALSE(ledger.ReadEnding("job"));
  EXPECT_THAT(ledger.QueuedJobs(), SizeIs(1));
}

TEST_F(LifecycleTest, AReusedIdIgnoresTheOutcomeAndEndingThatTheEarlierRunStoresLate) {
  const Plan first = Submit("job");
  RunToEnd(first);
  const Plan second = Submit("job");
  ledger.End(Decide(first, JobStatus::COMMITTED));
  DeleteLeftovers(store, first, pool, ledger.ReadEnding(first).value());
  EXPECT_FALSE(ledger.ReadOutcome("job"));
  EXPECT_FALSE(ledger.ReadEnding("job"));
  EXPECT_TRUE(SeesOutput(store, second));
  EXPECT_EQ(ledger.End(Decide(second, JobStatus::FAILED)).state(), JobStatus::FAILED);
  EXPECT_EQ(Decide(second, JobStatus::CANCELLED).state(), JobStatus::FAILED);
  DeleteLeftovers(store, second, pool, ledger.ReadEnding(second).value());
  EXPECT_EQ(Submit("job").run_id(), second.run_id());
  EXPECT_EQ(ledger.ReadEnding("job").value().state(), JobStatus::FAILED);
  ledger.Forget("job");
  EXPECT_THAT(store.List(state_url), IsEmpty());
}

TEST_F(LifecycleTest, TheNextJobDeletesWhatOneThatEndedHasLeft) {
  for (const std::string job_id : {"job", ""}) {
    const Plan first = Submit(job_id);
    ledger.End(Decide(first, JobStatus::COMMITTED));
    const Plan second = Submit(job_id);
    EXPECT_NE(second.run_id(), first.run_id());
    RunToEnd(second);
    EXPECT_THAT(store.List(state_url), IsEmpty());
  }
}

TEST_F(LifecycleTest, ARerunTakesUpAJobThatOnlyLacksPublishing) {
  const Plan first = Submit();
  const JobStatus status = Decide(first, JobStatus::COMMITTED);
  EXPECT_EQ(Submit().run_id(), first.run_id());
  ledger.End(status);
  EXPECT_NE(Submit().run_id(), first.run_id());
}

TEST_F(LifecycleTest, ARerunDoesNotTakeUpACancelledJob) {
  const Plan first = Submit();
  Decide(first, JobStatus::CANCELLED);
  EXPECT_NE(Submit().run_id(), first.run_id());
}

TEST_F(LifecycleTest, ADamagedPlanDoesNotBlockLaterJobs) {
  const Plan first = Submit();
  store.Put(state_url + "/jobs/" + first.job_id() + "/plan.json", "{");
  store.Put(state_url + "/queue/" + first.job_id(), "{");
  EXPECT_NE(Submit().run_id(), first.run_id());
}

TEST_F(LifecycleTest, ASubmitThatLosesTheRaceForItsIdLeavesNoFolder) {
  Plan winner;
  store.rival = [&] { winner = Submit("job"); };
  const Plan accepted = Submit("job");
  EXPECT_EQ(accepted.run_id(), winner.run_id());
  EXPECT_THAT(store.ListNames(state_url + "/jobs/job/scratch"), testing::ElementsAre(winner.run_id()));
}

TEST_F(LifecycleTest, TasksWhosePartsAreMissingOrShortAreNamed) {
  const Plan plan = Submit();
  std::vector<Receipt> receipts;
  for (const std::string& path : {PartFolder(plan) + "/whole", PartFolder(plan) + "/short",
                                  PartFolder(plan) + "/missing", std::string("data/earlier/kept")}) {
    Receipt& receipt = receipts.emplace_back();
    receipt.mutable_task()->set_index(receipts.size() - 1);
    receipt.add_parts()->set_path(path);
    receipt.mutable_parts(0)->set_size(4);
  }
  store.Put(PartRoot(plan) + "/" + receipts[0].parts(0).path(), "rows");
  store.Put(PartRoot(plan) + "/" + receipts[1].parts(0).path(), "row");
  EXPECT_THAT(TasksWithMissingParts(store, plan, receipts),
              testing::ElementsAre(testing::Property(&Task::index, 1), testing::Property(&Task::index, 2)));
}

TEST_F(LifecycleTest, NothingIsCommittedUnlessEachRowThatWasReadIsAccountedForOnce) {
  const auto commit = [plan = Submit()](const std::vector<uint64_t>& written) {
    std::vector<Receipt> receipts(2);
    receipts[0].set_balance(SumOfPositions(std::vector<uint64_t>{1, 2, 3, 4}));
    receipts[1].set_balance(-SumOfPositions(written));
    return Success(plan, receipts, {}).status().state();
  };
  EXPECT_EQ(commit({4, 2, 1, 3}), JobStatus::COMMITTED);
  EXPECT_THROW(commit({1, 2, 3}), Error);
  EXPECT_THROW(commit({1, 1, 4, 4}), Error);
}

TEST_F(LifecycleTest, CleanFreesTheWorkingFilesOfAJobAbandonedBeforePublishing) {
  const Plan plan = Submit();
  store.Put(WorkingFolder(plan) + "/queries-0", "rows");
  Decide(plan, JobStatus::COMMITTED);
  store.now_ms = 2;
  Clean(store, {.out = Spec().out(), .now_ms = 2, .dry_run = false}, pool);
  EXPECT_THAT(store.List(WorkingFolder(plan)), IsEmpty());
  EXPECT_FALSE(ledger.ReadEnding(plan));
}

}  // namespace
}  // namespace nearjoin
