// A table's log and a job's records that disagree, and writes to the log that are refused or late.
#include "delta/layout.h"
#include "delta/log.h"
#include "job/admission.h"
#include "job/clean.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr int64_t kDayMs = 86'400'000;

class UnreliableStore : public MemoryStore {
 public:
  std::optional<ObjectInfo> Stat(const std::string& url) override {
    if (output_is_down && url.starts_with("/out/")) throw Error(ErrorKind::kUnavailable, "no answer");
    return MemoryStore::Stat(url);
  }
  void Put(const std::string& url, std::string_view bytes) override {
    if (output_is_full && url.starts_with("/out/")) throw Error(ErrorKind::kUnavailable, "no space");
    MemoryStore::Put(url, bytes);
  }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    if (unmounts_at_entry && url.find(delta::kLogFolder) != std::string::npos)
      DeleteFolder(url.substr(0, url.find("/_delta_log")));
    if (!refuses_entries || url.find(delta::kLogFolder) == std::string::npos)
      return MemoryStore::PutIfAbsent(url, bytes);
    if (land || !delays_first_entry) throw Error(ErrorKind::kInput, "access denied");
    land = [this, url, entry = std::string(bytes)] { return MemoryStore::PutIfAbsent(url, entry); };
    throw Error(ErrorKind::kUnavailable, "no answer");
  }
  void Delete(const std::string& url) override {
    if (deletes_left-- == 0) throw Error(ErrorKind::kUnavailable, "killed");
    MemoryStore::Delete(url);
  }

  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    if (output_is_full) throw Error(ErrorKind::kUnavailable, "no space");
    if (upload_fault) {
      return std::make_unique<BufferedUpload>(url, [this, url](const std::string& bytes) -> bool {
        if (!land) land = [this, url, bytes] { return Put(url, bytes), true; };
        throw Error(*upload_fault, "no upload");
      });
    }
    if (!loses_uploads) return MemoryStore::StartUpload(url);
    return std::make_unique<BufferedUpload>(url, [](const std::string&) { return false; });
  }

  std::optional<ErrorKind> upload_fault;
  bool loses_uploads = false;
  bool output_is_down = false;
  bool output_is_full = false;
  bool unmounts_at_entry = false;
  bool refuses_entries = false;
  bool delays_first_entry = true;
  std::function<bool()> land;  // The first entry or upload that was refused, which is still on its way.
  int deletes_left = -1;
};

class WithdrawalTest : public testing::Test {
 protected:
  WithdrawalTest() {
    store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}}));
    End(Submit("first"), JobStatus::COMMITTED);
  }

  Submission SubmissionOf(const std::string& job_id, const std::string& out = "/out") {
    Submission submission{.job_id = job_id,
                          .state_url = "/state",
                          .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}},
                          .submitted_us = ++submissions,
                          .nonce = static_cast<uint64_t>(submissions)};
    submission.spec.mutable_queries()->set_url("/t.parquet");
    submission.spec.mutable_base()->set_url("/t.parquet");
    submission.spec.set_out(out);
    submission.spec.set_single_file(out.ends_with(".parquet"));
    submission.spec.set_k(1);
    return submission;
  }

  static std::string PartUrl(const Plan& plan) { return PartRoot(plan) + "/" + PartFolder(plan) + "/0.pq"; }

  Plan Submit(const std::string& job_id, const std::string& out = "/out") {
    Plan plan = Admit(store, SubmissionOf(job_id, out), pool)->plan;
    store.Put(PartUrl(plan), "rows");
    return plan;
  }

  JobStatus Propose(const Plan& plan, JobStatus::State state, const CommitOptions& options = {}) {
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(state);
    if (state == JobStatus::COMMITTED) {
      proposal.mutable_status()->mutable_report()->set_queries(1);
      proposal.mutable_status()->mutable_report()->set_result_rows(1);
      Part& part = *proposal.add_parts();
      part.set_path(PartFolder(plan) + "/0.pq");
      part.set_size(4);
    }
    return Commit(store, plan, proposal, options, pool);
  }

  JobStatus End(const Plan& plan, JobStatus::State state) {
    JobStatus ending = ledger.End(Propose(plan, state));
    DeleteLeftovers(store, plan, pool);
    return ending;
  }

  void LoseDecision(const std::string& job_id) {
    for (const char* name : {"outcome.json", "ending.json"}) store.Delete(JobFile("/state", job_id, name));
  }

  delta::Cleaning CleanAfter(int64_t pause_ms, int64_t retention_ms, const std::string& out = "/out") {
    return Clean(store, {out, "/state", retention_ms, store.now_ms += pause_ms, /*dry_run=*/false}, pool);
  }

  bool TableIsWhole() {
    return std::ranges::all_of(delta::ReadTable(store, "/out").value().files,
                               [&](const delta::File& file) { return store.Stat(file.url).has_value(); });
  }

  UnreliableStore store;
  Pool pool;
  int64_t submissions = 0;
  const Ledger ledger{store, "/state"};
};

TEST_F(WithdrawalTest, AJobInTheLogIsCommittedWhateverIsProposedOrRecorded) {
  for (const auto state : {JobStatus::CANCELLED, JobStatus::FAILED, JobStatus::COMMITTED}) {
    const Plan plan = Submit(std::string(JobStatus::State_Name(state)));
    const int64_t version = End(plan, JobStatus::COMMITTED).report().version();
    LoseDecision(plan.job_id());
    EXPECT_EQ(FindOutcome(store, plan, pool).value().status().state(), JobStatus::COMMITTED);
    const JobStatus again = End(plan, state);
    EXPECT_EQ(again.state(), JobStatus::COMMITTED);
    EXPECT_EQ(again.report().version(), version);
    EXPECT_EQ(again.report().result_rows(), 1);
    EXPECT_TRUE(TableIsWhole());
  }
}

TEST_F(WithdrawalTest, ARecordOfFailureDeletesNoFileOfAVersion) {
  const Plan plan = Submit("job");
  JobStatus status = Propose(plan, JobStatus::COMMITTED);
  LoseDecision("job");
  status.set_state(JobStatus::FAILED);
  ledger.End(status);
  CleanAfter(1, 0);
  DeleteLeftovers(store, plan, pool);
  EXPECT_TRUE(TableIsWhole());
}

TEST_F(WithdrawalTest, AJobWhoseEntryMayLandDoesNotEnd) {
  const Plan plan = Submit("job");
  store.refuses_entries = true;
  EXPECT_THROW(Propose(plan, JobStatus::COMMITTED), Error);
  EXPECT_THAT(Propose(plan, JobStatus::COMMITTED).store_fault(), HasSubstr("access denied"));
  LoseDecision("job");
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED).state(), JobStatus::RUNNING);
  CleanAfter(1, 0);
  ASSERT_TRUE(store.land());
  store.refuses_entries = false;
  EXPECT_EQ(End(plan, JobStatus::CANCELLED).state(), JobStatus::COMMITTED);
  EXPECT_TRUE(TableIsWhole());
}

TEST_F(WithdrawalTest, AJobFailsOnItsLastTryIfEachOfItsEntriesWasDenied) {
  const Plan plan = Submit("job");
  store.refuses_entries = true;
  store.delays_first_entry = false;
  EXPECT_EQ(Propose(plan, JobStatus::COMMITTED, {.is_last_try = false}).state(), JobStatus::RUNNING);
  EXPECT_THAT(Propose(plan, JobStatus::COMMITTED).failure().message(), HasSubstr("access denied"));
  store.refuses_entries = false;
  EXPECT_EQ(Propose(plan, JobStatus::COMMITTED).state(), JobStatus::FAILED);
  EXPECT_EQ(End(Submit("next"), JobStatus::COMMITTED).report().version(), 1);
}

TEST_F(WithdrawalTest, AJobThatLostAPartFailsAndItsLateEntryCannotLand) {
  const Plan plan = Submit("job");
  store.refuses_entries = true;
  EXPECT_THROW(Propose(plan, JobStatus::COMMITTED), Error);
  store.refuses_entries = false;
  store.Delete(PartUrl(plan));
  EXPECT_THAT(End(plan, JobStatus::COMMITTED).failure().message(),
              HasSubstr("deleted before the job could commit"));
  EXPECT_FALSE(store.land());
  EXPECT_THAT(delta::ReadTable(store, "/out").value().files, SizeIs(1));
  EXPECT_TRUE(TableIsWhole());
  EXPECT_EQ(End(Submit("next"), JobStatus::COMMITTED).report().version(), 2);
}

TEST_F(WithdrawalTest, ADecidedJobDoesNotFailWhereItsTableCannotBeSeen) {
  const Plan plan = Submit("job");
  Propose(plan, JobStatus::COMMITTED);
  store.DeleteFolder("/out");
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED).state(), JobStatus::RUNNING);
  End(Submit("next"), JobStatus::COMMITTED);
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED).state(), JobStatus::FAILED);
}

TEST_F(WithdrawalTest, ACancelEndsADecidedJobWhoseTableIsGoneUnlessItsEntryMayLand) {
  for (const bool may_land : {false, true}) {
    const Plan plan = Submit(may_land ? "delayed" : "denied");
    store.refuses_entries = true;
    store.delays_first_entry = may_land;
    if (may_land) {
      EXPECT_THROW(Propose(plan, JobStatus::COMMITTED), Error);
    }
    Propose(plan, JobStatus::COMMITTED, {.is_last_try = false});
    store.refuses_entries = false;
    std::map<std::string, std::string> share;
    for (const ObjectInfo& file : store.List("/out")) share[file.url] = *store.Get(file.url);
    store.DeleteFolder("/out");
    EXPECT_EQ(Propose(plan, JobStatus::COMMITTED).state(), JobStatus::RUNNING);
    EXPECT_EQ(Propose(plan, JobStatus::COMMITTED, {.is_cancelled = true}).state(),
              may_land ? JobStatus::RUNNING : JobStatus::CANCELLED);
    for (const auto& [url, bytes] : share) store.Put(url, bytes);
    EXPECT_EQ(End(plan, JobStatus::COMMITTED).state() == JobStatus::COMMITTED, may_land);
  }
}

TEST_F(WithdrawalTest, NoCancelEndsAPublishedJobWhoseTableIsGone) {
  const Plan plan = Submit("job");
  Propose(plan, JobStatus::COMMITTED);
  store.DeleteFolder("/out");
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED, {.is_cancelled = true}).state(), JobStatus::RUNNING);
}

TEST_F(WithdrawalTest, AnEntryOnABareMountPointIsNoCommit) {
  store.unmounts_at_entry = true;
  for (const Plan& plan : {Submit("job"), Submit("new", "/new")}) {
    for (int tries = 0; tries < 2; ++tries)
      EXPECT_EQ(Propose(plan, JobStatus::COMMITTED, {.is_last_try = false}).state(), JobStatus::RUNNING);
  }
}

TEST_F(WithdrawalTest, ACancelIsStoredAndEndsTheJobWhileItsOutputIsDown) {
  const Plan plan = Submit("job");
  store.output_is_down = true;
  EXPECT_THROW(Propose(plan, JobStatus::CANCELLED), Error);
  EXPECT_EQ(ledger.ReadOutcome(plan).value().status().state(), JobStatus::CANCELLED);
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED, {.gives_up = true}).state(), JobStatus::CANCELLED);
}

TEST_F(WithdrawalTest, ACancelWithdrawsADecidedJobWhoseDiskIsFull) {
  const Plan plan = Submit("job");
  store.output_is_full = true;
  EXPECT_THROW(Propose(plan, JobStatus::COMMITTED), Error);
  EXPECT_EQ(Propose(plan, JobStatus::COMMITTED, {.gives_up = true}).state(), JobStatus::CANCELLED);
  EXPECT_FALSE(store.Stat(PartUrl(plan)));
  store.output_is_full = false;
  EXPECT_NE(Propose(plan, JobStatus::COMMITTED).state(), JobStatus::COMMITTED);
}

TEST_F(WithdrawalTest, ACancelWithdrawsAFileOnlyBeforeItsSwapHasBegun) {
  const auto cancel = [&](const std::string& job_id, bool& fault) {
    const Plan plan = Submit(job_id, "/files/out.parquet");
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(JobStatus::COMMITTED);
    fault = true;
    const auto told = Commit(store, plan, proposal, {.gives_up = true}, pool).state();
    fault = false;
    return std::pair(told, Commit(store, plan, proposal, {}, pool).state() == JobStatus::COMMITTED);
  };
  EXPECT_EQ(cancel("full", store.output_is_full), std::pair(JobStatus::CANCELLED, false));
  EXPECT_EQ(cancel("swapping", store.loses_uploads), std::pair(JobStatus::RUNNING, true));
}

TEST_F(WithdrawalTest, AFileThatIsDeniedFailsItsJobOnlyOnceNoEarlierUploadCanLand) {
  const auto commit = [&](const Plan& plan, std::optional<ErrorKind> fault) {
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(JobStatus::COMMITTED);
    store.upload_fault = fault;
    return Commit(store, plan, proposal, {}, pool).state();
  };
  const auto delayed_and_denied = [&](const std::string& job_id, const std::string& out) {
    Submission submission = SubmissionOf(job_id, out);
    submission.spec.set_allow_empty(true);
    Plan plan = Admit(store, submission, pool)->plan;
    if (job_id != "denied") {
      EXPECT_THROW(commit(plan, ErrorKind::kUnavailable), Error);
    }
    EXPECT_EQ(commit(plan, ErrorKind::kInput), job_id == "denied" ? JobStatus::FAILED : JobStatus::RUNNING);
    return plan;
  };
  const Plan late = delayed_and_denied("late", "/files/late.parquet");
  store.land();
  EXPECT_EQ(commit(late, ErrorKind::kInput), JobStatus::COMMITTED);

  store.Put("/files/flipped.parquet", "old");
  const Plan flipped = delayed_and_denied("flipped", "/files/flipped.parquet");
  for (const ObjectInfo& file : store.List("/files/.flipped.parquet.nearjoin")) {
    if (file.url.find("_writes_version_") == std::string::npos) continue;
    std::string note = *store.Get(file.url);
    note.at(0) ^= 1;
    store.Put(file.url, note);
  }
  EXPECT_EQ(commit(flipped, ErrorKind::kInput), JobStatus::RUNNING);

  const Plan overtaken = delayed_and_denied("overtaken", "/files/overtaken.parquet");
  store.Put("/files/overtaken.parquet", "another's");
  EXPECT_EQ(commit(overtaken, ErrorKind::kInput), JobStatus::FAILED);

  EXPECT_EQ(commit(delayed_and_denied("mended", "/files/mended.parquet"), std::nullopt),
            JobStatus::COMMITTED);
  delayed_and_denied("denied", "/files/denied.parquet");
}

TEST_F(WithdrawalTest, CleanLeavesNoPlanAloneWhereverItIsKilled) {
  store.now_ms += 8 * kDayMs;
  End(Submit("recent"), JobStatus::COMMITTED);
  while (!store.List("/state/jobs/first").empty()) {
    store.deletes_left = 1;
    try {
      ExpireRecords(store, "/state", 7 * kDayMs, /*dry_run=*/false);
    } catch (const Error& error) {
      EXPECT_STREQ(error.what(), "killed");
    }
    ASSERT_FALSE(ledger.ReadPlan("first"));
  }
}

TEST_F(WithdrawalTest, CleanKeepsACommittedJobThatTheLogLacks) {
  const Plan plan = Submit("job");
  End(plan, JobStatus::COMMITTED);
  store.Delete(delta::LogFileUrl("/out", 1));
  EXPECT_THAT(CleanAfter(kDayMs, 0).deleted, IsEmpty());
}

TEST_F(WithdrawalTest, CleanEndsADraftOnlyOnceItCannotBeAccepted) {
  for (const std::string out : {"/out", "/files/out.parquet"}) {
    const std::string job_id = out.substr(out.rfind('/') + 1);
    const Plan beaten = Draft(store, SubmissionOf(job_id, out), pool)->plan;
    const Plan forgotten = Draft(store, SubmissionOf("forgotten", out), pool)->plan;
    Submission elsewhere = SubmissionOf(job_id, out);
    elsewhere.state_url = "/other-state";
    const Plan foreign = Admit(store, elsewhere, pool)->plan;
    EXPECT_THAT(CleanAfter(1, 0, out).deleted, IsEmpty());
    const Plan winner = Submit(job_id, out);
    CleanAfter(1, 0, out);
    EXPECT_FALSE(SeesOutput(store, beaten));
    EXPECT_TRUE(SeesOutput(store, forgotten));
    EXPECT_THAT(CleanAfter(8 * kDayMs, 0, out).unfinished_jobs,
                testing::UnorderedElementsAre(foreign.run_id(), winner.run_id()));
  }
}

TEST_F(WithdrawalTest, CleanDeletesAPartThatCameAfterItsJobHadEnded) {
  for (const std::string out : {"/out", "/files/out.parquet"}) {
    const Plan plan = Submit(out.substr(out.rfind('/') + 1), out);
    End(plan, JobStatus::CANCELLED);
    EXPECT_FALSE(store.Stat(PartUrl(plan)));
    store.Put(PartUrl(plan), "rows");
    CleanAfter(1, 0, out);
    EXPECT_FALSE(store.Stat(PartUrl(plan)));
  }
}

}  // namespace
}  // namespace nearjoin
