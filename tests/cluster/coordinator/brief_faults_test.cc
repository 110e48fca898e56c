// Lasting faults of the leader that end between two of its calls.
#include "cluster/coordinator/small_cluster.h"
#include "cluster/timeouts.h"
#include "job/admission.h"
#include "sim/refused_writes.h"

namespace nearjoin::sim {
namespace {

struct BriefFaultsTest : CoordinatorTest {
  ~BriefFaultsTest() override { world.CrashAll(); }  // The nodes point to the members.

  int calls = 0;
};

TEST_F(BriefFaultsTest, OneDeniedListingOfThePartsFailsNoJob) {
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  world.at("first").defects.on_store = [this](Process& /*process*/, const std::string& url) {
    if (url.starts_with("/out/data/") && ++calls == 1) throw Error(ErrorKind::kInput, "access denied");
  };
  EXPECT_TRUE(CommitsWithin(60));
  EXPECT_GT(calls, 1);
}

TEST_F(BriefFaultsTest, ARefusalByRecordsThatTakeWritesAgainIsNotStoredAsAFailure) {
  world.Crash("second");
  world.timeline.RunFor(5);
  world.around_write = [this](const Address& /*writer*/, const std::string& url) {
    if (url != JobFile(kStateUrl, job.id, "plan.json") || ++calls > 5) return;
    // The first draft has four tries, and then stays, since its plan may yet land.
    throw Error(calls < 5 ? ErrorKind::kUnavailable : ErrorKind::kInput, "cannot write " + url);
  };
  Submit();
  EXPECT_TRUE(CommitsWithin(60));
}

TEST_F(BriefFaultsTest, ARefusalDoesNotWaitForAHistoryThatCannotBeWritten) {
  Prepare(job, "/out", "/in/rows");
  world.read_only = kStateUrl;
  Request request;
  *request.mutable_submit()->mutable_spec() = job.spec;
  // The second meets a history whose write has already failed.
  for (const char* id : {"one", "two"}) {
    request.mutable_submit()->set_job_id(id);
    EXPECT_THAT(Ask("first", request, kWaitingAnswerSeconds).failure().message(),
                testing::HasSubstr("Read-only"));
  }
}

// The state folder is read-only for just the first write of the job's plan.
struct OneRefusedWriteTest : BriefFaultsTest {
  OneRefusedWriteTest() {
    Prepare(job, "/out", "/in/rows");
    request.mutable_submit()->set_job_id(job.id);
    *request.mutable_submit()->mutable_spec() = job.spec;
    world.read_only = JobFile(kStateUrl, job.id, "plan.json");
    world.on_read_only = [this, note = world.on_read_only](const auto&... write) {
      note(write...);
      world.read_only.clear();
    };
  }
  ~OneRefusedWriteTest() override { world.CrashAll(); }

  RefusedWrites writes{world};
  Request request;
};

TEST_F(OneRefusedWriteTest, TheRefusalComesAtOnceAndLeavesTheIdFree) {
  EXPECT_TRUE(writes.Excuse("first", job.id, Ask("first", request, kWaitingAnswerSeconds).failure()));
  Submit();
  EXPECT_TRUE(CommitsWithin(10));
}

TEST_F(OneRefusedWriteTest, ARefusalIsSoundThoughASlowStoreDelaysIt) {
  world.weather.store_seconds = 0.1;
  EXPECT_TRUE(writes.Excuse("first", job.id, Ask("first", request, 30).failure()));
  EXPECT_THAT(world.store.List("/out/_data"), testing::IsEmpty());
}

TEST_F(OneRefusedWriteTest, TheJudgeExcusesNoOtherRefusal) {
  const Failure refusal = Ask("first", request).failure();
  ASSERT_TRUE(writes.Excuse("first", job.id, refusal));
  EXPECT_FALSE(writes.Excuse("second", job.id, refusal));
  EXPECT_FALSE(writes.Excuse("first", later.id, refusal));
  Failure other;
  other.set_message("cannot PUT /state/jobs/job/ending.json: Read-only file system");
  EXPECT_FALSE(writes.Excuse("first", job.id, other));
  writes.NoteTold("first", refusal, world.timeline.now());
  EXPECT_FALSE(writes.Excuse("first", job.id, refusal));
}

TEST_F(BriefFaultsTest, ALeaderWithoutInputsStoresAFailureOnlyIfTheWorkersLackThemToo) {
  world.CrashAll();
  Prepare(job, "/out", "/in/rows");
  Pool pool;
  ASSERT_TRUE(Draft(
      world.store,
      {.job_id = job.id, .spec = job.spec, .state_url = kStateUrl, .machines = {{1, kWorkerBytes}}}, pool));
  world.at("first").defects.unmounted = kInputsUrl;
  world.Start("first");
  world.timeline.RunFor(10);
  Request request;
  request.mutable_submit()->set_job_id(job.id);
  *request.mutable_submit()->mutable_spec() = job.spec;
  request.mutable_submit()->set_min_workers(1);
  EXPECT_TRUE(Ask("first", request, 10).has_try_again());
  EXPECT_FALSE(Ledger(world.store, kStateUrl).ReadEnding(job.id));
  world.store.DeleteFolder(kInputsUrl);
  for (const Address& worker : workers) world.Start(worker);
  world.timeline.RunFor(5);
  auditor.NoteSubmit(job.id);
  EXPECT_EQ(Ask("first", request, 10).job().state(), JobStatus::FAILED);
}

}  // namespace
}  // namespace nearjoin::sim
