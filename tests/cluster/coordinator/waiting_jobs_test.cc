// Jobs that are accepted before their workers are up.
#include "cluster/coordinator/small_cluster.h"
#include "job/replanning.h"
#include "store/url.h"

namespace nearjoin::sim {
namespace {

class WaitingJobsTest : public CoordinatorTest {
 protected:
  WaitingJobsTest() {
    world.Crash("second");
    world.Crash("w0");
    world.timeline.RunFor(5);
  }

  // Its client asks once, and is then gone.
  void LeaveWaiting(Job& job, int priority = 0, int min_workers = kWorkers) {
    Prepare(job, "/out", "/in-" + job.id);
    ASSERT_TRUE(Ask("first", SubmitOf(job, priority, min_workers), 3).has_job());
  }

  Request SubmitOf(const Job& job, int priority = 0, int min_workers = 0) {
    auditor.NoteSubmit(job.id);
    Request request;
    request.mutable_submit()->set_job_id(job.id);
    *request.mutable_submit()->mutable_spec() = job.spec;
    request.mutable_submit()->set_min_workers(min_workers);
    request.mutable_submit()->mutable_schedule()->set_priority(priority);
    return request;
  }

  int64_t Probes() {
    return std::ranges::count_if(world.store.List(job.spec.out()),
                                 [](const ObjectInfo& file) { return file.url.ends_with(kJobMarkerName); });
  }

  JobStatus EndingOf(const Job& job) { return Ledger(world.store, kStateUrl).ReadEnding(job.id).value(); }

  void ChangeLeaderAsTheWorkersCome() {
    world.Crash("first");
    world.Start("w0");
    world.Start("first");
    world.timeline.RunFor(10);
  }

  Defects& leader = world.at("first").defects;
};

class WaitingOrderTest : public WaitingJobsTest, public testing::WithParamInterface<bool> {
 protected:
  void RunBoth() {
    GetParam() ? ChangeLeaderAsTheWorkersCome() : world.Start("w0");
    world.timeline.RunFor(10);
  }
};

TEST_P(WaitingOrderTest, TheHigherPriorityStartsFirst) {
  LeaveWaiting(job);
  LeaveWaiting(later, 1);
  RunBoth();
  EXPECT_EQ(EndingOf(job).state(), JobStatus::SUPERSEDED);
}

TEST_P(WaitingOrderTest, OfEqualPrioritiesTheOlderStartsFirst) {
  LeaveWaiting(later);
  LeaveWaiting(job);
  RunBoth();
  EXPECT_EQ(EndingOf(job).report().version(), 1);
}

INSTANTIATE_TEST_SUITE_P(UnderTheNextLeader, WaitingOrderTest, testing::Bool());

TEST_F(WaitingJobsTest, AJobIsNotShownUntilItIsStored) {
  leader.hung = "/in";
  Submit();
  world.timeline.RunFor(1);
  Request watch;
  watch.mutable_watch()->set_job_id(job.id);
  EXPECT_TRUE(Ask("first", watch).has_try_again());
  EXPECT_EQ(Survey("first").jobs_size(), 0);
}

// Whether workers open its files. A filter keeps the leader from guessing its size.
class SmallWorkerFirstTest : public WaitingJobsTest, public testing::WithParamInterface<bool> {
 protected:
  void SubmitAndStartSmallWorkers(int count) {
    for (const Address& worker : workers) world.Crash(worker);
    world.timeline.RunFor(5);
    job.spec.mutable_tuning()->set_opens_on_workers(GetParam());
    job.spec.mutable_base()->set_where("id = id");
    LeaveWaiting(job, 0, 1);
    for (int number = 0; number < count; ++number) AddWorker(std::format("small{}", number), 16 << 20);
    world.timeline.RunFor(30);
    const JobStatus status = Survey("first").jobs(0);
    EXPECT_EQ(status.waits_for(), "workers");
    EXPECT_THAT(status.activity(), testing::HasSubstr("it needs"));
  }
};

TEST_P(SmallWorkerFirstTest, TheJobWaitsForALargerOne) {
  SubmitAndStartSmallWorkers(kWorkers);
  for (const Address& worker : workers) world.Start(worker);
  EXPECT_TRUE(CommitsWithin(10));
}

TEST_P(SmallWorkerFirstTest, TheJobWaitsForAsLongAsMostWorkersAreAway) {
  SubmitAndStartSmallWorkers(1);
  world.timeline.RunFor(300);
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(10));
}

TEST_P(SmallWorkerFirstTest, TheJobFailsIfNoOtherComes) {
  SubmitAndStartSmallWorkers(kWorkers);
  world.timeline.RunFor(30);
  EXPECT_THAT(EndingOf(job).failure().message(), testing::StartsWith("the job does not fit"));
}

INSTANTIATE_TEST_SUITE_P(Opening, SmallWorkerFirstTest, testing::Bool());

// The coordinator, and the folder that it lacks.
class NoWorkerYetTest : public CoordinatorTest,
                        public testing::WithParamInterface<std::pair<Address, std::string>> {};

TEST_P(NoWorkerYetTest, NoJobIsAcceptedOnABareMountPoint) {
  for (const Address& worker : workers) world.Crash(worker);
  world.at(GetParam().first).defects.unmounted = GetParam().second;
  world.timeline.RunFor(5);
  Prepare(job, "/share/out", "/share/in");
  auditor.NoteSubmit(job.id);
  Request request;
  request.mutable_submit()->set_job_id(job.id);
  *request.mutable_submit()->mutable_spec() = job.spec;
  request.mutable_submit()->set_min_workers(kWorkers);
  request.mutable_submit()->set_has_standbys(true);
  const auto keep_asking = [&] {
    for (int tries = 0; tries < 10; ++tries) Ask(Lease().address(), request);
  };
  keep_asking();
  // Without the inputs, it is plain which of the two is amiss.
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadPlan(job.id).has_value(), GetParam().second == "/share");
  for (const Address& worker : workers) world.Start(worker);
  keep_asking();
  EXPECT_TRUE(CommitsWithin(10));
  EXPECT_EQ(Lease().epoch(), GetParam().first == "first" ? 2 : 1);
}

INSTANTIATE_TEST_SUITE_P(Lacking, NoWorkerYetTest,
                         testing::Values(std::pair("first", "/share/out"), std::pair("second", "/share/out"),
                                         std::pair("first", "/share"), std::pair("second", "/share")));

TEST_F(WaitingJobsTest, WorkersThatDoNotAnswerLetNoLeaderAcceptAJobOnItsOwnDisk) {
  world.Start("second");
  leader.unmounted = "/out";
  for (const Address& worker : workers) world.at(worker).defects.down = "/out";
  Prepare(job, "/out", "/in-job");
  Request request = SubmitOf(job);
  request.mutable_submit()->set_has_standbys(true);
  ASSERT_TRUE(Ask("first", request, 30).has_try_again());
  for (const Address& worker : workers) world.at(worker).defects.down.clear();
  for (int tries = 0; tries < 10; ++tries) Ask(Lease().address(), request);
  EXPECT_TRUE(CommitsWithin(10));
}

// The coordinator that lacks the output.
class WorkersLostInAdmissionTest : public CoordinatorTest, public testing::WithParamInterface<Address> {};

TEST_P(WorkersLostInAdmissionTest, TheOtherCoordinatorAcceptsTheJob) {
  if (GetParam() == "first") Submit(later, "/out");  // Its result shows who is right.
  world.timeline.RunFor(5);
  world.at(GetParam()).defects.unmounted = "/out";
  world.cuts.push_back({{workers.begin(), workers.end()}, {"first", "second"}});
  Prepare(job, "/out", "/in/rows");
  auditor.NoteSubmit(job.id);
  Request request;
  request.mutable_submit()->set_job_id(job.id);
  *request.mutable_submit()->mutable_spec() = job.spec;
  request.mutable_submit()->set_min_workers(1);
  request.mutable_submit()->set_has_standbys(true);
  if (!Ask("first", request, 15).has_job()) {
    ASSERT_TRUE(Ask("second", request, 5).has_job());
  }
  world.cuts.clear();
  EXPECT_TRUE(CommitsWithin(30));
}

INSTANTIATE_TEST_SUITE_P(Lacking, WorkersLostInAdmissionTest, testing::Values("first", "second"));

// All nodes but the leader have just been killed.
class OthersRestartTest : public WaitingJobsTest, public testing::WithParamInterface<double> {
 protected:
  OthersRestartTest() {
    world.Start("second");
    world.timeline.RunFor(15);
    world.Crash("second");
    for (const Address& worker : workers) world.Crash(worker);
    world.timeline.RunFor(5);
    Prepare(job, "/out", "/in-job");
    request = SubmitOf(job, 0, 1);
    request.mutable_submit()->set_has_standbys(true);
  }

  Request request;
};

TEST_P(OthersRestartTest, ALeaderWithoutTheOutputAcceptsNoJobMeanwhile) {
  leader.unmounted = "/out";
  Ask("first", request, GetParam());
  world.Start("second");
  for (const Address& worker : workers) world.Start(worker);
  for (int tries = 0; tries < 20; ++tries) Ask(Lease().address(), request);
  EXPECT_TRUE(CommitsWithin(10));
}

INSTANTIATE_TEST_SUITE_P(SecondsAway, OthersRestartTest, testing::Values(1.0, 6.0));

TEST_F(OthersRestartTest, ASoundLeaderAcceptsTheJobThoughNobodyReturns) {
  EXPECT_TRUE(Ask("first", request, 10).has_job());
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(30));
}

TEST_F(WaitingJobsTest, KnownIssueALoneLeaderAcceptsAJobOnItsOwnDiskBeforeWorkersAreUp) {
  for (const Address& worker : workers) world.Crash(worker);
  world.timeline.RunFor(5);
  leader.unmounted = "/out";
  LeaveWaiting(job);
  for (const Address& worker : workers) world.Start(worker);
  world.timeline.RunFor(60);
  EXPECT_THAT(EndingOf(job).failure().message(), testing::HasSubstr("does not see the job's folder"));
}

class QueuedBehindTest : public WaitingJobsTest {
 protected:
  QueuedBehindTest() {
    world.weather.compute_seconds = 20;
    LeaveWaiting(later, 0, 0);
  }
};

TEST_F(QueuedBehindTest, AJobIsPlannedForTheWorkersThatItGets) {
  LeaveWaiting(job, 0, 0);
  ASSERT_FALSE(auditor.Published(later.id));
  world.Start("w0");
  world.timeline.RunFor(300);
  EXPECT_EQ(EndingOf(job).report().workers(), kWorkers);
}

TEST_F(WaitingJobsTest, AJobIsPlannedForTheWorkersThatItHasOnceItsFilesAreOpened) {
  job.spec.mutable_tuning()->set_opens_on_workers(true);
  for (const Address& worker : workers) world.at(worker).defects.hung = "/in-job";
  LeaveWaiting(job, 0, 0);
  // On fewer, it might turn out not to fit, and fail.
  EXPECT_FALSE(
      PlanFor(world.store, Ledger(world.store, kStateUrl).ReadPlan(job.id).value(), {{{1, 1 << 30}}}, false));
  world.Start("w0");
  world.timeline.RunFor(1);
  for (const Address& worker : workers) world.at(worker).defects.hung.clear();
  world.timeline.RunFor(30);
  EXPECT_EQ(EndingOf(job).report().workers(), kWorkers);
}

TEST_F(QueuedBehindTest, AJobThatHasHadItsWorkersOutlastsTheLossOfSomeAndOfTheLeader) {
  LeaveWaiting(job);
  world.Start("w0");
  world.timeline.RunFor(1);
  ASSERT_FALSE(auditor.Published(later.id));
  world.Crash("w0");
  world.Crash("first");
  world.Start("first");
  EXPECT_TRUE(CommitsWithin(300));
}

TEST_F(WaitingJobsTest, AHigherPriorityThatStillLacksWorkersHoldsUpNoOther) {
  LeaveWaiting(job);
  LeaveWaiting(later, 1, kWorkers + 1);
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(5));
}

TEST_F(WaitingJobsTest, OneWithoutItsClientOutlastsAnOutageOfTheStore) {
  LeaveWaiting(job);
  leader.down = "/out";
  world.Start("w0");
  world.timeline.RunFor(300);
  const ClusterStatus status = Survey("first");
  ASSERT_EQ(status.jobs_size(), 1);
  EXPECT_THAT(status.jobs(0).activity(), testing::StartsWith("waiting for the store"));
  leader.down.clear();
  EXPECT_TRUE(CommitsWithin(10));
}

TEST_F(WaitingJobsTest, TheProbesOfFailedTriesGoWhenTheJobEnds) {
  const auto sound = std::exchange(world.around_write, [this](const Address&, const std::string& url) {
    if (IsWithin(url, JobFile(kStateUrl, job.id, "plan.json")))
      throw Error(ErrorKind::kUnavailable, "HTTP 500");
  });
  Submit();
  world.timeline.RunFor(10);
  ASSERT_GT(Probes(), 1);
  world.around_write = sound;
  world.timeline.RunFor(10);
  EXPECT_TRUE(auditor.Published(job.id));
  EXPECT_EQ(Probes(), 0);
}

void FailToQueue(const Address& /*writer*/, const std::string& url) {
  if (url.ends_with("/queue/job")) throw Error(ErrorKind::kUnavailable, "HTTP 500");
}

TEST_F(WaitingJobsTest, TheProbesOfFailedTriesGoAtACtrlC) {
  Prepare(job, "/out", "/in-job");
  world.around_write = FailToQueue;
  ASSERT_TRUE(Ask("first", SubmitOf(job)).has_try_again());
  world.store.Delete(JobFile(kStateUrl, job.id, "plan.json"));
  ASSERT_EQ(Probes(), 1);
  auditor.NoteCancel(job.id);
  Request request;
  request.mutable_cancel()->set_job_id(job.id);
  *request.mutable_cancel()->mutable_spec() = job.spec;
  EXPECT_EQ(Ask("first", request).job().state(), JobStatus::CANCELLED);
  EXPECT_EQ(Probes(), 0);
}

TEST_F(WaitingJobsTest, OneWhosePlanLandedDespiteAFaultIsListedOnce) {
  Prepare(job, "/out", "/in-job");
  const auto sound = std::exchange(world.around_write, FailToQueue);
  ASSERT_TRUE(Ask("first", SubmitOf(job, 0, kWorkers)).has_try_again());
  world.around_write = sound;
  Request watch;
  watch.mutable_watch()->set_job_id(job.id);
  ASSERT_TRUE(Ask("first", watch, 3).has_job());
  EXPECT_EQ(Survey("first").jobs_size(), 1);
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(10));
  EXPECT_EQ(Survey("first").jobs_size(), 1);
}

TEST_F(WaitingJobsTest, ANewLeaderNeverLeavesOneOutOfItsStatus) {
  LeaveWaiting(job, 0, kWorkers + 1);
  leader.down = std::string(kStateUrl) + "/queue";
  ChangeLeaderAsTheWorkersCome();
  EXPECT_FALSE(Survey("first").leading());
  leader.down.clear();
  world.timeline.RunFor(3);
  const ClusterStatus status = Survey("first");
  EXPECT_TRUE(status.leading());
  EXPECT_EQ(status.jobs_size(), 1);
}

TEST_F(WaitingJobsTest, ItKeepsItsIdUnderTheNextLeader) {
  LeaveWaiting(job, 0, kWorkers + 1);
  ChangeLeaderAsTheWorkersCome();
  Request other = SubmitOf(job);
  other.mutable_submit()->mutable_spec()->set_k(2);
  EXPECT_THAT(Ask("first", other).failure().message(), testing::HasSubstr("used before"));
  EXPECT_TRUE(Ask("first", SubmitOf(job, 0, kWorkers)).has_job());
}

TEST_F(WaitingJobsTest, TheCtrlCOfAnotherCommandWithItsIdLeavesItAlone) {
  LeaveWaiting(job);
  Request other;
  other.mutable_cancel()->set_job_id(job.id);
  *other.mutable_cancel()->mutable_spec() = job.spec;
  other.mutable_cancel()->mutable_spec()->set_k(2);
  EXPECT_THAT(Ask("first", other).failure().message(), testing::HasSubstr("used before"));
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(10));
}

TEST_F(WaitingJobsTest, OneThatWaitsForTheStoreCanBeCancelled) {
  LeaveWaiting(job);
  leader.down = "/out";
  world.Start("w0");
  world.timeline.RunFor(60);
  auditor.NoteCancel(job.id);
  Request request;
  request.mutable_cancel()->set_job_id(job.id);
  EXPECT_EQ(Ask("first", request, 3).job().state(), JobStatus::CANCELLED);
  leader.down.clear();
  EXPECT_FALSE(CommitsWithin(30));
}

TEST_F(WaitingJobsTest, ARetryKeepsTheFirstPriority) {
  LeaveWaiting(job, 1);
  const Response response = Ask("first", SubmitOf(job, 2));
  ASSERT_TRUE(response.has_job());
  EXPECT_EQ(response.job().priority(), 1);
}

TEST_F(WaitingJobsTest, AJobIsNotCalledUnknownBetweenTwoTriesOfItsClient) {
  Prepare(job, "/out", "/in-job");
  leader.down = "/in-job";
  ASSERT_TRUE(Ask("first", SubmitOf(job)).has_try_again());
  Request watch;
  watch.mutable_watch()->set_job_id(job.id);
  EXPECT_TRUE(Ask("first", watch, 10).has_try_again());
  EXPECT_THAT(Ask("first", watch).failure().message(), testing::StartsWith("there is no job"));
}

TEST_F(WaitingJobsTest, ASecondCommandUnderTheNextLeaderGivesItNoNewTurn) {
  LeaveWaiting(job, 0, kWorkers + 1);
  LeaveWaiting(later, 0, 0);
  ChangeLeaderAsTheWorkersCome();
  ASSERT_TRUE(Ask("first", SubmitOf(job), 10).has_job());
  EXPECT_EQ(EndingOf(job).state(), JobStatus::SUPERSEDED);
}

// The job will wait for workers, or not.
class TwoCommandsTest : public WaitingJobsTest, public testing::WithParamInterface<int> {};

TEST_P(TwoCommandsTest, TheEarlierGivesTheJobItsPlaceThoughItArrivesSecond) {
  Prepare(job, "/out", "/in-job");
  Request request = SubmitOf(job, 0, GetParam());
  world.timeline.RunFor(4);
  Submit(later, "/out");
  world.timeline.RunFor(5);
  ASSERT_TRUE(auditor.Published(later.id));
  leader.hung = "/in-job";
  Ask("first", request);
  request.set_age_us(10'000'000);
  Ask("first", request);
  leader.hung.clear();
  world.Start("w0");
  world.timeline.RunFor(10);
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadEnding(job.id).value().state(), JobStatus::SUPERSEDED);
}

TEST_P(TwoCommandsTest, TheEarlierGivesTheJobItsPriorityThoughItArrivesSecond) {
  Prepare(job, "/out", "/in-job");
  Request earlier = SubmitOf(job, 1, GetParam());
  world.timeline.RunFor(4);
  LeaveWaiting(later, 0, 0);
  leader.hung = "/in-job";
  Ask("first", SubmitOf(job, 2, GetParam()));
  earlier.set_age_us(8'000'000);
  Ask("first", earlier);
  leader.hung.clear();
  world.Start("w0");
  world.timeline.RunFor(10);
  EXPECT_EQ(EndingOf(job).state(), JobStatus::SUPERSEDED);
  EXPECT_EQ(EndingOf(job).priority(), 1);
  EXPECT_EQ(Probes(), 0);
}

INSTANTIATE_TEST_SUITE_P(MinWorkers, TwoCommandsTest, testing::Values(kWorkers, 0));

// The command began before the lead did, or just after.
class DeniedOutputTest : public WaitingJobsTest, public testing::WithParamInterface<bool> {};

TEST_P(DeniedOutputTest, TakesTheIdOnlyOfACommandThatAnEarlierLeaderMayHaveHeard) {
  Prepare(job, "/out", "/in-job");
  world.Crash("first");
  leader.on_store = [](Process& /*process*/, const std::string& url) {
    if (url.starts_with("/out")) throw Error(ErrorKind::kUsage, "the output is not served");
  };
  world.Start("first");
  const uint64_t epoch = Lease().epoch();
  ASSERT_TRUE(world.timeline.RunUntil(world.timeline.now() + 30, [&] { return Lease().epoch() > epoch; }));
  world.timeline.RunFor(0.1);
  Request request = SubmitOf(job);
  request.set_age_us(GetParam() ? 1'000'000 : 0);
  const Response response = Ask("first", request, 10);
  EXPECT_EQ((GetParam() ? response.job().failure() : response.failure()).message(),
            "the output is not served");
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadPlan(job.id).has_value(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(IsOlder, DeniedOutputTest, testing::Bool());

class WholeRestartTest : public WaitingJobsTest, public testing::WithParamInterface<int> {};

TEST_P(WholeRestartTest, AJobIsPlannedForAWorkerThatWasDownBeforeIt) {
  for (int restart = 0; restart < GetParam(); ++restart) {
    world.Crash("first");
    world.Start("first");
    world.timeline.RunFor(10);
  }
  world.CrashAll();
  world.Start("first");
  for (const Address& worker : workers) {
    if (worker != "w0") world.Start(worker);
  }
  Submit();
  world.timeline.RunFor(1.5);
  world.Start("w0");
  RunUntilAccepted();
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadPlan(job.id).value().fleet().workers(), kWorkers);
}

INSTANTIATE_TEST_SUITE_P(AfterLeadersThatNeverSawIt, WholeRestartTest, testing::Values(0, 2));

}  // namespace
}  // namespace nearjoin::sim
