// An output and a job's records that disagree, and writes that are refused or late.
#include "job/ending.h"

#include "base/checksum.h"
#include "delta/layout.h"
#include "delta/log.h"
#include "job/admission.h"
#include "job/clean.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "job/verdicts.h"
#include "plan/status.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr int64_t kDayMs = 86'400'000;
constexpr CommitOptions kFirstTry{.counts = CommitOptions::Faults::kNone};
constexpr CommitOptions kWitness{.is_witness = true, .has_waited = true};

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
    if (output_is_full && url.starts_with("/out/")) throw Error(ErrorKind::kUnavailable, "no space");
    const bool is_entry = url.find(delta::kLogFolder) != std::string::npos;
    if (is_entry && log_is_read_only) throw Error(ErrorKind::kInput, "access denied");
    if (!is_entry || !refuses_entries || Stat(url)) return MemoryStore::PutIfAbsent(url, bytes);
    if (land) throw Error(ErrorKind::kInput, "access denied");
    land = [this, url, entry = std::string(bytes)] { return MemoryStore::PutIfAbsent(url, entry); };
    throw Error(ErrorKind::kUnavailable, "no answer");
  }
  void Delete(const std::string& url) override {
    if (url == taker_of_room) output_is_full = false;
    if (deletes_left-- == 0) throw Error(ErrorKind::kUnavailable, "killed");
    MemoryStore::Delete(url);
  }

  void DeleteFolder(const std::string& folder) override {
    if (taker_of_room.starts_with(folder)) output_is_full = false;
    MemoryStore::DeleteFolder(folder);
  }

  std::unique_ptr<Upload> StartUpload(const std::string& url) override {
    if (!upload_fault) return MemoryStore::StartUpload(url);
    return std::make_unique<BufferedUpload>(url, [this, url](const std::string& bytes) -> bool {
      if (!land) land = [this, url, bytes] { return Put(url, bytes), true; };
      throw Error(*upload_fault, "no upload");
    });
  }

  std::optional<ErrorKind> upload_fault;
  bool output_is_down = false;
  bool output_is_full = false;
  std::string taker_of_room;  // The output is full until this is deleted.
  bool log_is_read_only = false;
  bool refuses_entries = false;  // Only new ones.
  std::function<bool()> land;    // The first entry or upload that was refused, which is still on its way.
  int deletes_left = -1;
};

class EndingTest : public testing::Test {
 protected:
  EndingTest() {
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
    submission.spec.set_allow_empty(true);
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
    if (state == JobStatus::COMMITTED && !plan.spec().single_file()) {
      proposal.mutable_status()->mutable_report()->set_queries(1);
      proposal.mutable_status()->mutable_report()->set_waiting_share(std::nan(""));  // It equals nothing.
      proposal.mutable_status()->mutable_report()->set_result_rows(1);
      Part& part = *proposal.add_parts();
      part.set_path(PartFolder(plan) + "/0.pq");
      part.set_size(4);
      part.set_crc32(Crc32("rows"));
    }
    return Commit(store, plan, proposal, options, pool);
  }

  JobStatus End(const Plan& plan, JobStatus::State state, const CommitOptions& options = {}) {
    JobStatus ending = Propose(plan, state, options);
    EXPECT_NE(ending.state(), JobStatus::RUNNING) << ending.failure().message();
    DeleteLeftovers(store, plan, pool, ledger.End(ending));
    return ending;
  }

  // Its verdict is to commit, and its entry is still on its way.
  Plan Decided(const std::string& job_id) {
    Plan plan = Submit(job_id);
    store.refuses_entries = true;
    EXPECT_TRUE(Propose(plan, JobStatus::COMMITTED).ending_is_unknown());
    store.refuses_entries = false;
    return plan;
  }

  // Returns what puts the folder back.
  std::function<void()> TakeAway(const std::string& folder) {
    std::map<std::string, std::string> files;
    for (const ObjectInfo& file : store.List(folder)) files[file.url] = store.Get(file.url).value();
    store.DeleteFolder(folder);
    return [this, files] {
      for (const auto& [url, bytes] : files) store.Put(url, bytes);
    };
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

TEST_F(EndingTest, AJobInTheLogIsCommittedWhateverIsProposedOrRecorded) {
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

TEST_F(EndingTest, ARecordOfFailureDeletesNoFileOfAVersion) {
  const Plan plan = Submit("job");
  JobStatus status = Propose(plan, JobStatus::COMMITTED);
  LoseDecision("job");
  status.set_state(JobStatus::FAILED);
  ledger.End(status);
  CleanAfter(1, 0);
  DeleteLeftovers(store, plan, pool, status);
  EXPECT_TRUE(TableIsWhole());
}

TEST_F(EndingTest, AVerdictToCommitOutlivesItsOutcome) {
  const Plan plan = Decided("job");
  LoseDecision("job");
  store.refuses_entries = true;
  const JobStatus refused = Propose(plan, JobStatus::CANCELLED);
  EXPECT_TRUE(refused.ending_is_unknown());
  EXPECT_THAT(refused.failure().message(), HasSubstr("access denied"));
  CleanAfter(1, 0);
  store.refuses_entries = false;
  EXPECT_EQ(End(plan, JobStatus::CANCELLED).state(), JobStatus::COMMITTED);
  EXPECT_FALSE(store.land());
  EXPECT_TRUE(TableIsWhole());
}

TEST_F(EndingTest, AVerdictToAbortOutlivesItsOutcome) {
  const Plan plan = Submit("job");
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED).state(), JobStatus::CANCELLED);
  LoseDecision("job");
  EXPECT_EQ(FindOutcome(store, plan, pool).value().status().state(), JobStatus::CANCELLED);
  EXPECT_EQ(End(plan, JobStatus::COMMITTED).state(), JobStatus::CANCELLED);
  EXPECT_EQ(delta::ReadTable(store, "/out").value().version, 0);
}

TEST_F(EndingTest, ALogThatRefusesTheRehearsalFailsTheJobOnItsLastTry) {
  const Plan plan = Submit("job");
  store.log_is_read_only = true;
  EXPECT_EQ(Propose(plan, JobStatus::COMMITTED, kFirstTry).state(), JobStatus::RUNNING);
  EXPECT_FALSE(ledger.ReadOutcome(plan));
  EXPECT_THAT(Propose(plan, JobStatus::COMMITTED).failure().message(), HasSubstr("access denied"));
  store.log_is_read_only = false;
  EXPECT_EQ(Propose(plan, JobStatus::COMMITTED).state(), JobStatus::FAILED);
  EXPECT_EQ(End(Submit("next"), JobStatus::COMMITTED).report().version(), 1);
}

TEST_F(EndingTest, AJobThatLostAPartIsVoidedAndItsLateEntryCannotLand) {
  const Plan plan = Decided("job");
  store.Delete(PartUrl(plan));
  EXPECT_EQ(Propose(plan, JobStatus::COMMITTED, kFirstTry).state(), JobStatus::RUNNING);
  EXPECT_THAT(Propose(plan, JobStatus::COMMITTED).failure().message(),
              HasSubstr("deleted before the job could commit"));
  EXPECT_FALSE(store.land());
  store.Put(PartUrl(plan), "rows");
  EXPECT_EQ(End(plan, JobStatus::COMMITTED).state(), JobStatus::FAILED);
  EXPECT_FALSE(store.Stat(PartUrl(plan)));
  EXPECT_THAT(delta::ReadTable(store, "/out").value().files, SizeIs(1));
  EXPECT_TRUE(TableIsWhole());
  EXPECT_EQ(End(Submit("next"), JobStatus::COMMITTED).report().version(), 2);
}

TEST_F(EndingTest, AJobThatHasProposedToCommitIsUnknownUntilItsTableIsBack) {
  const Plan plan = Decided("job");
  const auto put_back = TakeAway("/out");
  EXPECT_TRUE(Propose(plan, JobStatus::CANCELLED, kWitness).ending_is_unknown());
  EXPECT_THAT(store.List("/out"), IsEmpty());
  put_back();
  EXPECT_EQ(End(plan, JobStatus::CANCELLED).state(), JobStatus::COMMITTED);
}

TEST_F(EndingTest, OnlyAWitnessEndsAJobWithoutItsOutput) {
  for (const std::string out : {"/out", "/out/file.parquet"}) {
    const Plan plan = Submit(out.substr(out.rfind('/') + 1), out);
    TakeAway("/out");
    EXPECT_TRUE(Propose(plan, JobStatus::CANCELLED, {.has_waited = true}).ending_is_unknown());
    EXPECT_EQ(Propose(plan, JobStatus::CANCELLED, kWitness).state(), JobStatus::CANCELLED);
  }
}

TEST_F(EndingTest, ACancelIsStoredWhileItsOutputIsDownAndAWitnessEndsItAfterAWait) {
  const Plan plan = Submit("job");
  store.output_is_down = true;
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED, {.is_witness = true}).state(), JobStatus::RUNNING);
  EXPECT_EQ(ledger.ReadOutcome(plan).value().status().state(), JobStatus::CANCELLED);
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED, kWitness).state(), JobStatus::CANCELLED);
}

TEST_F(EndingTest, ACancelFreesAFullDiskThatTakesNoVerdict) {
  const Plan plan = Submit("job");
  store.output_is_full = true;
  EXPECT_THROW(Propose(plan, JobStatus::COMMITTED), Error);
  EXPECT_EQ(End(plan, JobStatus::CANCELLED, kWitness).state(), JobStatus::CANCELLED);
  EXPECT_FALSE(store.Stat(PartUrl(plan)));
  store.output_is_full = false;
  CleanAfter(1, 0);
  EXPECT_EQ(ReadVerdict(store, plan).value().outcome().status().state(), JobStatus::CANCELLED);
  EXPECT_FALSE(SeesOutput(store, plan));
}

TEST_F(EndingTest, WithoutAWitnessAnAbortMakesRoomForItsVerdict) {
  for (const std::string out : {"/out", "/out/file.parquet"}) {
    const Plan plan = Submit(out.substr(out.rfind('/') + 1), out);
    store.output_is_full = true;
    store.taker_of_room = PartUrl(plan);
    EXPECT_EQ(Propose(plan, JobStatus::CANCELLED).state(), JobStatus::CANCELLED);
    EXPECT_TRUE(ReadVerdict(store, plan));
  }
}

TEST_F(EndingTest, SoDoesThatOfAJobForAnIcebergTable) {
  Plan plan = Submit("job");
  plan.mutable_spec()->mutable_iceberg();
  store.taker_of_room = PartUrl(plan);
  store.output_is_full = true;
  EXPECT_EQ(Propose(plan, JobStatus::CANCELLED).state(), JobStatus::CANCELLED);
  EXPECT_THAT(store.List(ProposalsFolder(plan)), SizeIs(1));
}

TEST_F(EndingTest, AFullFooterLeavesUnknownOnlyAJobThatMayHaveBeenInIt) {
  const Plan undecided = Admit(store, SubmissionOf("", "/files/out.parquet"), pool)->plan;
  const Plan decided = Submit("decided", "/files/out.parquet");
  store.upload_fault = ErrorKind::kUnavailable;
  ASSERT_TRUE(Propose(decided, JobStatus::COMMITTED).ending_is_unknown());
  store.upload_fault.reset();
  Submission unnamed = SubmissionOf("", "/files/out.parquet");
  unnamed.spec.set_k(2);
  const Plan published = Admit(store, unnamed, pool)->plan;
  const Plan named = Submit("named", "/files/out.parquet");
  for (const Plan& plan : {published, named})
    ASSERT_EQ(Propose(plan, JobStatus::COMMITTED).state(), JobStatus::COMMITTED);
  for (int job = 0; job < 100; ++job)
    End(Submit(std::format("later{}", job), "/files/out.parquet"), JobStatus::COMMITTED);
  for (const Plan& plan : {undecided, decided})
    EXPECT_EQ(End(plan, JobStatus::COMMITTED).state(), JobStatus::SUPERSEDED);
  EXPECT_TRUE(Propose(published, JobStatus::COMMITTED, kWitness).ending_is_unknown());
  EXPECT_EQ(End(named, JobStatus::COMMITTED).state(), JobStatus::COMMITTED);
}

TEST_F(EndingTest, CleanTakesNoCommittedJobThatHasLeftTheQueueForADraft) {
  for (const bool has_verdict : {true, false}) {
    const Plan plan = Submit(std::format("job{}", has_verdict));
    Propose(plan, JobStatus::COMMITTED);
    if (!has_verdict) store.Delete(VerdictUrl(plan));
    ledger.Dequeue(plan.job_id());
    ++store.now_ms;
    End(Submit(std::format("later{}", has_verdict)), JobStatus::COMMITTED);
    for (int round = 0; round < 2; ++round) CleanAfter(1, 0);
    EXPECT_EQ(End(plan, JobStatus::COMMITTED).state(), JobStatus::COMMITTED);
  }
}

TEST_F(EndingTest, CleanFreesAFileJobWithoutAClusterThatDiedAfterItsVerdict) {
  Submission submission = SubmissionOf("job", "/files/out.parquet");
  submission.state_url = LocalStateUrl(submission.spec);
  const Plan plan = Admit(store, submission, pool)->plan;
  store.Put(PartUrl(plan), "rows");
  store.upload_fault = ErrorKind::kUnavailable;
  ASSERT_TRUE(Propose(plan, JobStatus::COMMITTED).ending_is_unknown());
  CleanAfter(1, 0, "/files/out.parquet");
  EXPECT_EQ(Admit(store, submission, pool)->plan.run_id(), plan.run_id());
  EXPECT_TRUE(store.Stat(PartUrl(plan)));
  CleanAfter(8 * kDayMs, 0, "/files/out.parquet");
  EXPECT_THAT(store.List(PartRoot(plan)), IsEmpty());
  EXPECT_FALSE(Ledger(store, plan.state_url()).ReadEnding(plan));
  submission.nonce += 100;
  EXPECT_TRUE(Admit(store, submission, pool)->is_new);
}

TEST_F(EndingTest, TheIdOfAFileJobThatCleanHasGivenUpStaysTakenForAWeek) {
  const std::string out = "/files/out.parquet";
  const auto submit = [&](const std::string& job_id) {
    Submission submission = SubmissionOf(job_id, out);
    submission.state_url = LocalStateUrl(submission.spec);
    return Admit(store, submission, pool).value();
  };
  const Plan plan = submit("job").plan;
  store.Put(PartUrl(plan), "rows");
  CleanAfter(1, 0, out);
  EXPECT_FALSE(store.Stat(PartUrl(plan)));
  End(submit("later").plan, JobStatus::COMMITTED);
  CleanAfter(6 * kDayMs, 0, out);
  EXPECT_EQ(submit("job").ending.value().state(), JobStatus::CANCELLED);
  CleanAfter(2 * kDayMs, 0, out);
  EXPECT_THAT(store.List("/files"), SizeIs(1));
  EXPECT_TRUE(submit("job").is_new);
}

TEST_F(EndingTest, TheEndingOfAFileJobOutlastsALongRetentionAndCleanListsItsRecords) {
  const std::string out = "/files/out.parquet";
  Submission submission = SubmissionOf("job", out);
  submission.state_url = LocalStateUrl(submission.spec);
  ASSERT_TRUE(Admit(store, submission, pool)->is_new);
  // The period counts from the ending, however long the job was idle before.
  CleanAfter(31 * kDayMs, 30 * kDayMs, out);
  EXPECT_THAT(CleanAfter(29 * kDayMs, 30 * kDayMs, out).deleted, IsEmpty());
  EXPECT_EQ(Admit(store, submission, pool)->ending.value().state(), JobStatus::CANCELLED);

  const auto urls = [](const std::vector<ObjectInfo>& files) {
    std::multiset<std::string> all;
    for (const ObjectInfo& file : files) all.insert(file.url);
    return all;
  };
  const auto records = urls(store.List("/files"));
  const CleanRequest dry_run{.out = out, .retention_ms = 30 * kDayMs, .now_ms = store.now_ms += 2 * kDayMs};
  EXPECT_EQ(urls(Clean(store, dry_run, pool).deleted), records);
  EXPECT_EQ(urls(CleanAfter(0, 30 * kDayMs, out).deleted), records);
  EXPECT_THAT(store.List("/files"), IsEmpty());
}

TEST_F(EndingTest, AFileJobThatCleanHasGivenUpIsSupersededOnceALaterOneCommits) {
  const auto submit = [&](const std::string& job_id) {
    Submission submission = SubmissionOf(job_id, "/files/out.parquet");
    submission.state_url = LocalStateUrl(submission.spec);
    return Admit(store, submission, pool)->plan;
  };
  End(submit("earlier"), JobStatus::COMMITTED);
  const Plan paused = submit("paused");
  store.upload_fault = ErrorKind::kUnavailable;
  ASSERT_TRUE(Propose(paused, JobStatus::COMMITTED).ending_is_unknown());
  const Ledger records(store, paused.state_url());
  const Outcome outcome = records.ReadOutcome(paused).value();
  store.upload_fault.reset();
  CleanAfter(8 * kDayMs, 0, "/files/out.parquet");
  records.Decide(outcome);  // As its process does, once that goes on.
  EXPECT_TRUE(Propose(paused, JobStatus::COMMITTED, kWitness).ending_is_unknown());
  // A file that was begun anew says nothing of the one that has gone.
  const auto put_back = TakeAway("/files");
  End(submit("anew"), JobStatus::COMMITTED);
  records.Decide(outcome);
  EXPECT_TRUE(Propose(paused, JobStatus::COMMITTED, kWitness).ending_is_unknown());
  put_back();
  End(submit("later"), JobStatus::COMMITTED);
  EXPECT_EQ(Propose(paused, JobStatus::COMMITTED, kWitness).state(), JobStatus::SUPERSEDED);
}

TEST_F(EndingTest, NothingEndsOrDeletesAJobWhileItsLogLacksThePinnedVersion) {
  const Plan plan = Submit("job");
  Propose(plan, JobStatus::COMMITTED);
  LoseDecision("job");
  store.Delete(VerdictUrl(plan));
  const auto put_back = TakeAway("/out/_delta_log");
  EXPECT_TRUE(Propose(plan, JobStatus::COMMITTED).ending_is_unknown());
  EXPECT_FALSE(ledger.ReadOutcome(plan));
  EXPECT_TRUE(Propose(plan, JobStatus::CANCELLED).ending_is_unknown());
  EXPECT_THAT(CleanAfter(kDayMs, 0).deleted, IsEmpty());
  put_back();
  EXPECT_EQ(End(plan, JobStatus::CANCELLED).state(), JobStatus::COMMITTED);
  EXPECT_TRUE(TableIsWhole());
}

TEST_F(EndingTest, AFileWhoseUploadMayLandNeverFails) {
  for (const bool lands : {true, false}) {
    const Plan plan = Submit(std::format("job{}", lands), "/files/out.parquet");
    for (const ErrorKind fault : {ErrorKind::kUnavailable, ErrorKind::kInput}) {
      store.upload_fault = fault;
      EXPECT_TRUE(Propose(plan, JobStatus::COMMITTED, kWitness).ending_is_unknown());
    }
    lands ? void(store.land()) : store.upload_fault.reset();
    EXPECT_EQ(End(plan, JobStatus::CANCELLED).state(), JobStatus::COMMITTED);
    EXPECT_THAT(store.ListNames("/files"), testing::ElementsAre("out.parquet"));
  }
}

TEST_F(EndingTest, ADamagedOutcomeFailsItsJobUnlessThatHasAVerdict) {
  const Plan undecided = Submit("undecided");
  const Plan decided = Decided("decided");
  for (const Plan& plan : {undecided, decided})
    store.Put(JobFile("/state", plan.job_id(), "outcome.json"), "{");
  EXPECT_THAT(End(undecided, JobStatus::COMMITTED).failure().message(), HasSubstr("outcome.json is damaged"));
  EXPECT_EQ(End(decided, JobStatus::CANCELLED).state(), JobStatus::COMMITTED);
}

TEST_F(EndingTest, AVerdictThatComesAfterAFailureHasItsCause) {
  for (const bool is_by_clean : {false, true}) {
    const Plan plan = Submit(std::format("job{}", is_by_clean));
    const auto put_back = TakeAway("/out");
    const Outcome proposal = Failed(StatusOf(plan), ToFailure(Error(ErrorKind::kInput, "a bad row")));
    const JobStatus ending = ledger.End(Commit(store, plan, proposal, kWitness, pool));
    put_back();
    is_by_clean ? void(CleanAfter(1, 0)) : DeleteLeftovers(store, plan, pool, ending);
    LoseDecision(plan.job_id());
    const JobStatus found = FindOutcome(store, plan, pool).value().status();
    EXPECT_EQ(found.state(), JobStatus::FAILED);
    EXPECT_EQ(found.failure().message(), "a bad row");
  }
}

TEST_F(EndingTest, SoDoesOneThatComesAfterAJobWasSuperseded) {
  const Plan plan = Submit("job");
  JobStatus ending = StatusOf(plan);
  ending.set_state(JobStatus::SUPERSEDED);
  ledger.End(ending);
  CleanAfter(1, 0);
  LoseDecision("job");
  EXPECT_EQ(FindOutcome(store, plan, pool).value().status().state(), JobStatus::SUPERSEDED);
}

TEST_F(EndingTest, AnAbortInATablesSuccessorEndsNoJobWhoseRecordsHaveGone) {
  Submission submission = SubmissionOf("job");
  submission.state_url = LocalStateUrl(submission.spec);
  const Plan plan = Admit(store, submission, pool)->plan;
  TakeAway("/out");
  WriteVerdict(store, plan, Cancelled(StatusOf(plan)));  // As `clean` does for its late parts.
  EXPECT_TRUE(Propose(plan, JobStatus::FAILED, kWitness).ending_is_unknown());
}

TEST_F(EndingTest, ADamagedEndingIsProvedAgain) {
  for (const auto state : {JobStatus::CANCELLED, JobStatus::COMMITTED}) {
    const Plan plan = Submit(std::string(JobStatus::State_Name(state)));
    End(plan, state);
    store.Put(JobFile("/state", plan.job_id(), "ending.json"), "{");
    EXPECT_FALSE(ledger.ReadEnding(plan));
    End(plan, JobStatus::FAILED);
    EXPECT_EQ(ledger.ReadEnding(plan).value().state(), state);
  }
}

TEST_F(EndingTest, AJobThatIsGivenUpIsVoidedOnlyUnderAVerdictToCommit) {
  for (const bool has_verdict : {false, true}) {
    store.land = {};
    const Plan plan = Decided(std::format("job{}", has_verdict));
    if (!has_verdict) store.Delete(VerdictUrl(plan));
    EXPECT_EQ(End(plan, JobStatus::CANCELLED, {.gives_up = true}).state(), JobStatus::CANCELLED);
    EXPECT_EQ(delta::ReadTable(store, "/out").value().version, has_verdict ? 1 : 0);
    EXPECT_FALSE(store.Stat(PartUrl(plan)));
  }
}

TEST_F(EndingTest, WithoutTheRecordsCleanDeletesOnlyThePartsThatTheOutputRulesOut) {
  const Plan superseded = Decided("superseded");
  const Plan aborted = Submit("aborted");
  Propose(aborted, JobStatus::CANCELLED);
  const Plan running = Submit("running");
  const auto clean = [&] { Clean(store, {.out = "/out", .now_ms = store.now_ms, .dry_run = false}, pool); };
  clean();
  EXPECT_FALSE(store.Stat(PartUrl(aborted)));
  EXPECT_TRUE(store.Stat(PartUrl(superseded)));
  End(Submit("later"), JobStatus::COMMITTED);
  clean();
  EXPECT_FALSE(store.Stat(PartUrl(superseded)));
  EXPECT_TRUE(store.Stat(PartUrl(running)));
  for (const Plan& plan : {superseded, aborted, running}) EXPECT_TRUE(SeesOutput(store, plan));
  EXPECT_EQ(End(superseded, JobStatus::COMMITTED).state(), JobStatus::SUPERSEDED);
}

TEST_F(EndingTest, CleanLeavesNoPlanAloneWhereverItIsKilled) {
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

TEST_F(EndingTest, CleanKeepsACommittedJobThatTheLogLacks) {
  const Plan plan = Submit("job");
  End(plan, JobStatus::COMMITTED);
  store.Delete(delta::LogFileUrl("/out", 1));
  EXPECT_THAT(CleanAfter(kDayMs, 0).deleted, IsEmpty());
}

TEST_F(EndingTest, CleanEndsADraftOnlyOnceItCannotBeAccepted) {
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

TEST_F(EndingTest, CleanDeletesAPartThatCameAfterItsJobHadEnded) {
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
