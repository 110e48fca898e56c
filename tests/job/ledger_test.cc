#include "job/ledger.h"

#include "plan/build.h"
#include "plan/folders.h"
#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

class LedgerTest : public testing::Test {
 protected:
  static Plan PlanOf(const std::string& run_id) {
    Plan plan;
    plan.set_format_version(kBuildGeneration);
    plan.set_job_id("job");
    plan.set_run_id(run_id);
    plan.set_state_url("/state");
    return plan;
  }

  static Outcome OutcomeOf(JobStatus::State state) {
    Outcome outcome;
    outcome.mutable_status()->set_job_id("job");
    outcome.mutable_status()->set_state(state);
    return outcome;
  }

  MemoryStore store;
  const Ledger ledger{store, "/state"};
};

TEST_F(LedgerTest, TheFirstPlanAndTheFirstOutcomeWin) {
  ledger.Accept(PlanOf("first"));
  EXPECT_EQ(ledger.Accept(PlanOf("second")).run_id(), "first");
  EXPECT_THAT(ledger.QueuedJobs(), testing::ElementsAre("job"));
  ledger.Decide(OutcomeOf(JobStatus::CANCELLED));
  ledger.Retire("job");
  EXPECT_THAT(ledger.QueuedJobs(), testing::IsEmpty());
  EXPECT_EQ(ledger.Decide(OutcomeOf(JobStatus::COMMITTED)).status().state(), JobStatus::CANCELLED);
}

TEST_F(LedgerTest, ALongListOfFilesIsStoredSmallAndComesBackWhole) {
  Plan plan = PlanOf("run");
  plan.mutable_queries()->add_files()->set_url("/queries");
  for (int number = 0; number < 10'000; ++number) {
    DataFile& file = *plan.mutable_base()->add_files();
    file.set_url(std::format("s3://bucket/warehouse/items/day={}/part-{:05}.parquet", number / 100, number));
    file.set_first_position(number * uint64_t{1000});
    file.add_cuts(500);
  }
  const std::string whole = ToJson(ledger.Accept(plan));
  EXPECT_EQ(ToJson(*ledger.ReadPlan("job")), whole);
  std::string stored = *store.Get("/state/jobs/job/plan.json");
  EXPECT_LT(stored.size(), whole.size() / 10);
  EXPECT_THAT(stored, testing::HasSubstr("/queries"));

  char& letter = stored[stored.size() / 2];
  letter = letter == 'A' ? 'B' : 'A';
  store.Put("/state/jobs/job/plan.json", stored);
  EXPECT_EQ(ToJson(*ledger.ReadPlan("job")), whole);
  ledger.Dequeue("job");
  EXPECT_EQ(ToJson(*ledger.ReadPlan("job")), whole) << "the queue's copy has mended it";
  store.Put("/state/jobs/job/plan.json", stored);
  EXPECT_THAT([&] { ledger.ReadPlan("job"); }, Fails(ErrorKind::kInput, "is damaged"));
}

TEST_F(LedgerTest, ReceiptsCountOnlyForThePlanThatMadeThem) {
  ledger.Accept(PlanOf("run"));
  const auto revise_for = [&](uint32_t workers) {
    for (const ObjectInfo& file : store.List("/state/jobs/job/opened")) store.Delete(file.url);
    Plan plan = PlanOf("run+1");
    plan.mutable_fleet()->set_workers(workers);
    ledger.StoreOpened(plan);
    return ledger.ReadRun("job", "run+1");
  };
  const Plan lost = revise_for(1);
  EXPECT_NE(SkippedFolder(lost), SkippedFolder(revise_for(3)));
  Progress progress;
  progress.add_receipts();
  progress.set_plan_fingerprint(lost.fingerprint());
  ledger.SaveProgress("job", "run+1", 1, progress);
  Pool pool;
  EXPECT_EQ(ledger.ReadProgress(lost, pool).receipts_size(), 1);
  EXPECT_EQ(ledger.ReadProgress(revise_for(2), pool).receipts_size(), 0);
}

TEST_F(LedgerTest, TheCurrentPlanIsThatOfTheLatestLeadersProgress) {
  Plan first = PlanOf("run");
  first.add_steps();
  ledger.Accept(first);
  const auto revise_for = [&](uint32_t workers) {
    Plan next = first;
    BeginRevision(next);
    next.mutable_fleet()->set_workers(workers);
    return ledger.StoreRevision(next).run_id();
  };
  ledger.SaveProgress("job", "run", 1, {}, {.epoch = 2});
  ledger.SaveProgress("job", revise_for(1), 2, {}, {.epoch = 1});
  EXPECT_FALSE(ledger.ReadRevised(first));
  EXPECT_EQ(revise_for(2), "run+2");
  EXPECT_EQ(revise_for(2), "run+2");
  ledger.SaveProgress("job", "run+2", 3, {}, {.epoch = 2});
  EXPECT_EQ(revise_for(3), "run+3");
  EXPECT_EQ(ledger.ReadRevised(first).value().fleet().workers(), 2);
  EXPECT_TRUE(ledger.WasRunning(first));
  ledger.SaveProgress("job", "run+2", 4, {}, {.epoch = 2, .gives_way = true});
  EXPECT_FALSE(ledger.WasRunning(first));
}

TEST_F(LedgerTest, ARecordOfALaterFormatIsRefusedByItsVersion) {
  for (const char* json : {R"({"format_version": 99, "job_id": "job", "new_field": 1})",
                           R"({"format_version": 99, "steps": "of another type now"})"}) {
    store.Put("/state/jobs/job/plan.json", json);
    EXPECT_THAT([&] { ledger.ReadPlan("job"); }, Fails(ErrorKind::kInput, "format version 99")) << json;
  }
}

TEST_F(LedgerTest, ADamagedRecordIsNamed) {
  for (const char* json : {"", "{}", "[1]", R"({"format_version": 1, "job_)"}) {
    store.Put("/state/jobs/job/plan.json", json);
    EXPECT_THAT([&] { ledger.ReadPlan("job"); }, Fails(ErrorKind::kInput, "job/plan.json")) << json;
  }
}

TEST_F(LedgerTest, DamagedProgressCostsOnlyItsOwnReceipts) {
  Progress progress;
  progress.add_receipts()->mutable_task()->set_index(7);
  ledger.SaveProgress("job", "run", 1, progress);
  store.Put("/state/jobs/job/progress/damaged.json", R"({"format_version": 1, "rece)");
  Pool pool;
  const auto receipts = ledger.ReadProgress(PlanOf("run"), pool).receipts();
  ASSERT_EQ(receipts.size(), 1);
  EXPECT_EQ(receipts[0].task().index(), 7);
}

TEST_F(LedgerTest, ProgressThatLandsAfterTheCleanUpDoesNotStay) {
  ledger.Accept(PlanOf("run"));
  JobStatus ending = OutcomeOf(JobStatus::CANCELLED).status();
  ending.set_run_id("earlier-run");
  ledger.End(ending);
  ledger.SaveProgress("job", "run", 1, {});
  EXPECT_THAT(store.List("/state/jobs/job/progress"), testing::SizeIs(1));

  ending.set_run_id("run");
  ledger.End(ending);
  ledger.Retire("job");
  ledger.SaveProgress("job", "run", 2, {});
  EXPECT_THAT(store.List("/state/jobs/job/progress"), testing::IsEmpty());
}

}  // namespace
}  // namespace nearjoin
