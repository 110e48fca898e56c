#include "job/clean.h"

#include <gmock/gmock.h>

#include "job/admission.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Only the files of the job "new" were written after time 0.
class AgedStore : public MemoryStore {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override {
    std::vector<ObjectInfo> files = MemoryStore::List(folder);
    for (ObjectInfo& file : files) file.modified_ms = file.url.starts_with("/state/jobs/new/") ? 100 : 0;
    return files;
  }
};

TEST(Clean, LeavesAClustersEndedJobInTheQueueForItsLeader) {
  MemoryStore store;
  const Ledger ledger(store, "/state");
  Plan plan;
  plan.set_job_id("job");
  ledger.Accept(plan);
  ledger.SaveProgress("job", "", 1, {});
  JobStatus ending;
  ending.set_job_id("job");
  ending.set_state(JobStatus::CANCELLED);
  ledger.End(ending);
  Pool pool;
  CleanRequest request;
  request.state_url = "/state";
  request.dry_run = false;
  EXPECT_THAT(Clean(store, request, pool).deleted, SizeIs(1));
  EXPECT_THAT(ledger.QueuedJobs(), ElementsAre("job"));
}

TEST(ExpireRecords, KeepsWhatIsRecentUnfinishedOrNeededToCleanAnOutput) {
  AgedStore store;
  const Ledger ledger(store, "/state");
  const auto run = [&](const std::string& job_id, JobStatus::State state) {
    Plan plan;
    plan.set_job_id(job_id);
    plan.set_run_id(job_id + "-1");
    plan.mutable_spec()->set_out("/out");
    ledger.Accept(plan);
    if (state == JobStatus::RUNNING) return plan;
    Outcome outcome;
    outcome.mutable_status()->set_job_id(job_id);
    outcome.mutable_status()->set_state(state);
    ledger.End(ledger.Decide(outcome).status());
    ledger.Retire(job_id);
    return plan;
  };
  run("new", JobStatus::COMMITTED);
  run("running", JobStatus::RUNNING);
  run("failed", JobStatus::FAILED);
  for (const Plan& plan : {run("committed", JobStatus::COMMITTED), run("littered", JobStatus::FAILED)})
    store.Put(PartRoot(plan) + "/" + PartFolder(plan) + "/part", "rows");

  EXPECT_THAT(ExpireRecords(store, "/state", 100, false), SizeIs(0));
  EXPECT_THAT(ExpireRecords(store, "/state", 99, true), SizeIs(6));
  EXPECT_THAT(ExpireRecords(store, "/state", 99, false), SizeIs(6));
  EXPECT_THAT(store.ListNames("/state/jobs"), ElementsAre("littered", "new", "running"));
}

// Lets others act while its caller is paused before one read.
class ExpiryTest : public testing::Test, public AgedStore {
 protected:
  ExpiryTest() {
    for (const char* job_id : {"old", "new"}) {
      JobStatus ending = StatusOf(AcceptRun(job_id, 1));
      ending.set_state(JobStatus::CANCELLED);
      ledger.End(ending);
      ledger.Retire(job_id);
    }
  }

  Plan AcceptRun(const std::string& job_id, int run) {
    Plan plan;
    plan.set_job_id(job_id);
    plan.set_run_id(std::format("{}-{}", job_id, run));
    plan.mutable_spec()->set_out("/out");
    return ledger.Accept(plan);
  }

  std::optional<std::string> Get(const std::string& url) override {
    if (meanwhile && url == "/state/jobs/old/ending.json") std::exchange(meanwhile, nullptr)();
    return AgedStore::Get(url);
  }

  const Ledger ledger{*this, "/state"};
  std::function<void()> meanwhile;
};

TEST_F(ExpiryTest, ALookForTheJobDoesNotQueueItAgain) {
  meanwhile = [&] { EXPECT_THAT(ExpireRecords(*this, "/state", 99, false), SizeIs(2)); };
  EXPECT_FALSE(Readmit(*this, "/state", "old"));
  EXPECT_THAT(ledger.QueuedJobs(), SizeIs(0));
}

TEST_F(ExpiryTest, OneThatWasPausedSparesTheNextJobWithThatId) {
  meanwhile = [&] {
    ExpireRecords(*this, "/state", 99, false);
    AcceptRun("old", 2);
  };
  ExpireRecords(*this, "/state", 99, false);
  ASSERT_TRUE(Stat("/state/jobs/old/plan.json"));
  Delete("/state/jobs/old/plan.json");  // It may also be paused just before this call.
  EXPECT_EQ(ledger.ReadPlan("old").value_or(Plan()).run_id(), "old-2");
}

}  // namespace
}  // namespace nearjoin
