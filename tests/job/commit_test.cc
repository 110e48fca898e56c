// A cluster's jobs, ended by leaders that are late, or that see another store under the output's name.
#include "job/commit.h"

#include "job/admission.h"
#include "job/clean.h"
#include "job/ending.h"
#include "job/ledger.h"
#include "job/output.h"
#include "support/errors.h"
#include "support/tables.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

class CommitTest : public testing::Test {
 protected:
  CommitTest() { store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}})); }

  static Submission SubmissionOf(const std::string& job_id, const std::string& out, int64_t now_us) {
    Submission submission{.job_id = job_id,
                          .state_url = "/state",
                          .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}},
                          .submitted_us = now_us};
    submission.spec.mutable_queries()->set_url("/t.parquet");
    submission.spec.mutable_base()->set_url("/t.parquet");
    submission.spec.set_out(out);
    submission.spec.set_single_file(out.ends_with(".parquet"));
    if (IsIcebergFolder(out)) submission.spec.mutable_iceberg()->set_columns(table::SchemaToBytes({}));
    submission.spec.set_k(1);
    return submission;
  }

  Plan Submit(const std::string& job_id, const std::string& out, int64_t now_us = 1) {
    return Admit(store, SubmissionOf(job_id, out, now_us), pool)->plan;
  }

  JobStatus TryCommit(const Plan& plan, bool is_last_try = false) {
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(JobStatus::COMMITTED);
    using enum CommitOptions::Faults;
    return Commit(store, plan, proposal, {.is_witness = true, .counts = is_last_try ? kLasting : kNone},
                  pool);
  }

  void RunToEnd(const Plan& plan) { DeleteLeftovers(store, plan, pool, ledger.End(TryCommit(plan))); }

  MemoryStore store;
  Pool pool;
  const Ledger ledger{store, "/state"};
};

TEST_F(CommitTest, ALeaderThatDoesNotSeeTheOutputDecidesNothingUntilItsLastTry) {
  for (const std::string name : {"table", "file.parquet", "t.nearjoin-iceberg"}) {
    const Plan plan = Submit(name, "/share/" + name);
    store.DeleteFolder("/share");
    EXPECT_THAT(TryCommit(plan).failure().message(), testing::HasSubstr("cannot see /share/"));
    EXPECT_FALSE(ledger.ReadOutcome(name));
    EXPECT_EQ(TryCommit(plan, true).state(), JobStatus::FAILED);
    EXPECT_EQ(ledger.ReadOutcome(name)->status().state(), JobStatus::FAILED);
    EXPECT_THAT(store.List("/share"), testing::IsEmpty());
  }
}

TEST_F(CommitTest, AJobInTheLogIsCommittedAlsoWithoutItsProbe) {
  const Plan plan = Submit("job", "/out");
  TryCommit(plan);
  store.Delete(JobMarkerUrl(plan));
  EXPECT_EQ(TryCommit(plan, true).state(), JobStatus::COMMITTED);
}

TEST_F(CommitTest, ALateLeaderDoesNotReplaceANewerFile) {
  const Plan older = Submit("older", "/out.parquet", 500);
  EXPECT_EQ(TryCommit(Submit("newer", "/out.parquet", 100)).state(), JobStatus::COMMITTED);
  const std::string version = store.Stat("/out.parquet")->version;
  EXPECT_EQ(TryCommit(older).state(), JobStatus::SUPERSEDED);
  EXPECT_EQ(store.Stat("/out.parquet")->version, version);
}

TEST_F(CommitTest, ASlowClockDoesNotKeepALaterJobFromReplacingAFile) {
  const Plan first = Submit("first", "/out.parquet", 500);
  RunToEnd(first);
  EXPECT_EQ(TryCommit(Submit("second", "/out.parquet", 100)).state(), JobStatus::COMMITTED);
}

TEST_F(CommitTest, AFileRemembersTheIdsOfJobsWithoutACluster) {
  const auto submit = [&](const std::string& job_id, uint32_t k) {
    Submission submission = SubmissionOf(job_id, "/out.parquet", 1);
    submission.state_url = LocalStateUrl(submission.spec);
    submission.spec.set_k(k);
    submission.spec.set_allow_empty(true);
    return Admit(store, submission, pool).value();
  };
  std::vector<std::string> runs;
  for (const char* job_id : {"monday", "tuesday"}) {
    const Plan plan = submit(job_id, 1).plan;
    DeleteLeftovers(store, plan, pool, TryCommit(plan));
    runs.push_back(plan.run_id());
  }
  for (const std::string& run : runs) {
    const JobStatus ending = submit(JobOfJobRun(run), 1).ending.value();
    EXPECT_EQ(ending.state(), JobStatus::COMMITTED);
    EXPECT_EQ(ending.run_id(), run);
    EXPECT_THAT([&] { submit(JobOfJobRun(run), 2); }, Fails(ErrorKind::kUsage, "used before"));
  }
  EXPECT_THAT(store.List("/.out.parquet.nearjoin"), testing::IsEmpty());
  EXPECT_TRUE(submit("wednesday", 1).is_new);
}

constexpr const char* kIceberg = "/t.nearjoin-iceberg";

TEST_F(CommitTest, AJobFollowsEveryOfferWhateverItsClockAndIsSupersededByNone) {
  const Plan first = Submit("first", kIceberg, 400);
  const Plan second = Submit("second", kIceberg, 500);
  RunToEnd(second);
  EXPECT_GT(Submit("third", kIceberg, 100).submitted_us(), second.submitted_us());
  EXPECT_EQ(TryCommit(first).state(), JobStatus::COMMITTED);
}

TEST_F(CommitTest, AWithdrawnJobMakesNoOffer) {
  const Plan plan = Submit("job", kIceberg);
  OpenOutput(store, plan, pool)->WriteVerdict(Cancelled(StatusOf(plan)));
  EXPECT_EQ(TryCommit(plan, true).state(), JobStatus::CANCELLED);
  EXPECT_FALSE(OpenOutput(store, plan, pool)->FindPublished());
}

TEST_F(CommitTest, OfferedPartsOutliveTheirOfferEvenIfALateWriteBringsTheProbeBack) {
  const Plan plan = Submit("job", kIceberg);
  RunToEnd(plan);
  const std::string part = PartRoot(plan) + "/" + PartFolder(plan) + "/0.pq";
  store.Put(part, "rows");
  store.DeleteFolder(ProposalsFolder(plan));

  store.Put(JobMarkerUrl(plan), "/state");
  DeleteLeftovers(store, plan, pool, ledger.ReadEnding(plan).value());
  store.Put(JobMarkerUrl(plan), "/state");
  Clean(store, {.out = kIceberg, .state_url = "/state", .dry_run = false}, pool);
  EXPECT_THAT(store.List(ProposalsFolder(plan)), testing::IsEmpty());  // A withdrawn one would doom the part.
  EXPECT_TRUE(store.Stat(part));
}

}  // namespace
}  // namespace nearjoin
