// Elections, and what the leader does about shares that fail.
#include <deque>
#include <ranges>

#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

TEST_F(CoordinatorTest, ABusyStoreDelaysAJobAndKeepsTheLeader) {
  world.weather.store_seconds = 10;
  world.weather.store_error = 0.05;
  Submit();
  EXPECT_TRUE(CommitsWithin(3000));
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(CoordinatorTest, AJobWithAnUnknownOptionIsRefused) {
  Prepare(job, "/out", "/in/rows");
  Request request;
  request.mutable_submit()->set_job_id(job.id);
  *request.mutable_submit()->mutable_spec() = job.spec;
  request.mutable_submit()->mutable_spec()->mutable_base()->mutable_unknown_fields()->AddVarint(9999, 1);
  EXPECT_THAT(Ask("first", request).failure().message(), testing::HasSubstr("does not know"));
  EXPECT_FALSE(auditor.Accepted(job.id));
}

TEST_F(CoordinatorTest, OfCoordinatorsThatStartTogetherOneLeadsEachEpoch) {
  std::map<uint64_t, std::set<const Machine*>> leaders;
  world.store.watchers.emplace_back([&](const std::string& url, WatchedStore::Change change) {
    if (url.ends_with("/leader.json") && change != WatchedStore::Change::kDeleted)
      leaders[Lease().epoch()].insert(world.store.writer);
  });
  world.weather.store_seconds = 0.3;
  for (const Address& coordinator : coordinators) world.Crash(coordinator);
  for (const ObjectInfo& record : world.store.List(kStateUrl)) world.store.Delete(record.url);
  for (const Address& coordinator : coordinators) world.Start(coordinator);
  world.timeline.RunFor(10);
  EXPECT_THAT(leaders, testing::ElementsAre(testing::Pair(1, testing::SizeIs(1))));
  world.CrashAll();
}

TEST_F(CoordinatorTest, ALeaderThatIsOftenHeldUpStaysAndNoticesALoss) {
  world.Crash("w0", World::Death::kSilent);
  Process& leader = *world.at("first").process;
  for (int pause = 0; pause < 8; ++pause) {
    leader.Pause();
    world.timeline.RunFor(0.55);
    leader.Resume();
    world.timeline.RunFor(0.05);
  }
  EXPECT_EQ(Lease().workers(), kWorkers - 1);
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(CoordinatorTest, OrdersAreSentOnlyWhenTheyChangeOrAreLost) {
  std::vector<Address> ordered;
  world.on_delivery = [&](const Machine& to, const Message& message) {
    if (message.has_orders()) ordered.push_back(to.address);
  };
  world.timeline.RunFor(10);
  EXPECT_THAT(ordered, testing::IsEmpty());
  world.Crash("w3");
  world.cuts.push_back({{"first"}, {"w3"}});
  world.Start("w3");
  world.timeline.RunFor(1);
  world.cuts.clear();
  world.timeline.RunFor(10);
  EXPECT_THAT(ordered, testing::ElementsAre("w3"));
  world.CrashAll();
}

TEST_F(CoordinatorTest, AWorkerThatIsBackInItsJobIsNotShownAsSittingOut) {
  Submit();
  RunUntilAccepted();
  for (const Address& worker : workers) ++world.at(worker).store_cuts;
  const auto causes = [&] {
    std::string all;
    for (const ClusterStatus status = Survey("first"); const auto& worker : status.workers())
      all += worker.sits_out();
    return all;
  };
  for (int life = 0; life < 2; ++life) {
    world.timeline.RunFor(1);
    world.Crash("w0");
    world.Start("w0");
  }
  world.timeline.RunFor(1);
  EXPECT_THAT(causes(), testing::HasSubstr("restarts"));
  for (const Address& worker : workers | std::views::drop(1)) world.Crash(worker);
  world.timeline.RunFor(20);
  EXPECT_EQ(causes(), "");
}

TEST_F(CoordinatorTest, ADeadLeaderIsReplacedWithinSeconds) {
  world.Crash("first");
  world.timeline.RunFor(4.5);
  EXPECT_EQ(Lease().address(), "second");
}

TEST_F(CoordinatorTest, ALeaderThatAloneIsCutOffFromTheStoreIsReplaced) {
  ++world.at("first").store_cuts;
  Submit();
  EXPECT_TRUE(CommitsWithin(15));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_F(CoordinatorTest, ProgressOfAnEarlierLeaderThatArrivesAfterTheJobsEndDoesNotStay) {
  Submit();
  RunUntilAccepted();
  ++world.at("first").store_cuts;
  ASSERT_TRUE(CommitsWithin(30));
  world.timeline.RunFor(60);
  const std::string late = JobFile(kStateUrl, job.id, "progress/late.json");
  world.store.Put(late, "{}");
  world.timeline.RunFor(70);
  EXPECT_FALSE(world.store.Stat(late));
}

TEST_F(CoordinatorTest, ALeaderThatIsCutOffFromTheStoreHearsOfItsSuccessor) {
  ++world.at("first").store_cuts;
  world.timeline.RunFor(15);
  EXPECT_TRUE(Survey("second").leading());
  EXPECT_FALSE(Survey("first").leading());
}

TEST_F(CoordinatorTest, ALeaderThatLosesItsStateDecidesNothingOnItsOwnDisk) {
  Submit();
  RunUntilAccepted();
  world.at("first").defects.unmounted = kStateUrl;
  EXPECT_TRUE(CommitsWithin(15));
  EXPECT_EQ(Lease().address(), "second");
  EXPECT_THAT(world.at("first").own_disk->List(std::string(kStateUrl) + "/jobs"), testing::IsEmpty());
  EXPECT_THAT(Survey("first").unfit().message(), testing::HasSubstr("no longer finds its records"));
}

TEST_F(CoordinatorTest, ALoneLeaderGoesOnOnceItsStateIsBack) {
  world.Crash("second");
  Submit();
  RunUntilAccepted();
  world.at("first").defects.unmounted = kStateUrl;
  EXPECT_FALSE(CommitsWithin(60));
  world.at("first").defects.unmounted.clear();
  EXPECT_TRUE(CommitsWithin(10));
}

TEST_F(CoordinatorTest, AStandbyThatLosesItsStateDoesNotLead) {
  world.at("second").defects.unmounted = kStateUrl;
  world.timeline.RunFor(10);
  EXPECT_FALSE(Survey("second").leading());
  EXPECT_THAT(world.at("second").own_disk->List(kStateUrl), testing::IsEmpty());
}

TEST_F(CoordinatorTest, ALeaderThatIsDeniedTheStoreRefusesNothingAndStepsDown) {
  world.Crash("second");
  world.at("first").defects.refusal = Error(ErrorKind::kInput, "access denied");
  Request request;
  request.mutable_watch()->set_job_id("job");
  EXPECT_TRUE(Ask("first", request).has_try_again());
  EXPECT_FALSE(Survey("first").leading());
}

TEST_F(CoordinatorTest, ALeaderThatHasYetToLearnOfItsSuccessorRefusesNothing) {
  Request request;
  request.mutable_watch()->set_job_id("unknown");
  ASSERT_TRUE(Ask("first", request).has_failure());
  // The claim lands just after the leader has renewed its record.
  const uint64_t beat = Lease().beat();
  world.timeline.RunUntil(world.timeline.now() + 1, [&] { return Lease().beat() != beat; });
  Leadership claim = Lease();
  claim.set_epoch(2);
  claim.set_address("second");
  world.store.Put(std::string(kStateUrl) + "/epochs/2.json", ToJson(claim));
  EXPECT_TRUE(Ask("first", request).has_not_leader());
}

TEST_F(CoordinatorTest, ALeaderWritesADamagedRecordAnew) {
  world.store.Put(std::string(kStateUrl) + "/leader.json", "{");
  world.timeline.RunFor(10);
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(CoordinatorTest, ALeaderThatLosesTheOutputYieldsAndBlamesNoWorker) {
  Submit();
  RunUntilAccepted();
  world.at("first").defects.unmounted = "/out";
  EXPECT_TRUE(CommitsWithin(10));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_F(CoordinatorTest, AJobWhoseProbeWentToTheBareMountPointIsDraftedAgain) {
  world.Crash("second");
  coordinators.pop_back();
  Defects& defects = world.at("first").defects;
  int probe_calls = 0;
  // The share is gone just while the probe is written, listed and written again.
  defects.on_store = [&](Process& /*process*/, const std::string& url) {
    if (!url.starts_with("/out/_data/job-")) {
      if (probe_calls >= 3) defects.unmounted.clear();
    } else if (probe_calls++ == 0) {
      defects.unmounted = "/out";
    }
  };
  Submit();
  EXPECT_TRUE(CommitsWithin(10));
  EXPECT_THAT(world.at("first").own_disk->List("/out"), testing::Not(testing::IsEmpty()));
  world.CrashAll();  // It points to `probe_calls`.
}

TEST_F(CoordinatorTest, ALeaderThatIsDeniedTheStoreForAMomentRefusesNoWaitingJob) {
  Defects& defects = world.at("first").defects;
  bool was_denied = false;
  defects.on_store = [&](Process& /*process*/, const std::string& url) {
    if (url.starts_with("/out") && !std::exchange(was_denied, true))
      throw Error(ErrorKind::kInput, "access denied");
  };
  Request request;
  request.mutable_submit()->set_job_id(job.id);
  request.mutable_submit()->set_min_workers(kWorkers + 1);
  Prepare(job, "/out", "/in/rows");
  *request.mutable_submit()->mutable_spec() = job.spec;
  EXPECT_TRUE(Ask("first", request, 2).has_job());
  EXPECT_TRUE(was_denied);
  world.CrashAll();  // It points to `was_denied`.
}

TEST_F(CoordinatorTest, ALeaderWhoseOutputHangsYields) {
  Submit();
  RunUntilAccepted();
  world.around_write = [this](const Address& writer, const std::string& url) {
    if (writer == "first" && url.starts_with("/out/")) world.at("first").process->Sleep(1e6);
  };
  EXPECT_TRUE(CommitsWithin(40));
  EXPECT_EQ(Lease().address(), "second");
}

class HungShareTest : public CoordinatorTest, public testing::WithParamInterface<std::string> {};

TEST_P(HungShareTest, OfTheLeaderAloneMakesItYieldAtASubmit) {
  world.at("first").defects.hung = GetParam();
  Submit();
  EXPECT_TRUE(CommitsWithin(20));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_P(HungShareTest, OrADeadOneOfTheLeaderAloneMakesItYieldAtASubmit) {
  world.at("first").defects.down = GetParam();
  Submit();
  EXPECT_TRUE(CommitsWithin(20));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_P(HungShareTest, OrADeadOneOfAllCoordinatorsKeepsTheLeader) {
  for (const Address& coordinator : coordinators) world.at(coordinator).defects.down = GetParam();
  Submit();
  EXPECT_FALSE(CommitsWithin(100));
  for (const Address& coordinator : coordinators) world.at(coordinator).defects.down.clear();
  EXPECT_TRUE(CommitsWithin(20));
  world.timeline.RunFor(60);
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(CoordinatorTest, ALeaderWhoseOutputDiesDuringAJobYields) {
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  world.at("first").defects.down = "/out";
  EXPECT_TRUE(CommitsWithin(60));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_F(CoordinatorTest, ALeaderWhoseDeadOutputStillAnswersAStatYields) {
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  world.at("first").defects.down = "/out";
  world.at("first").defects.caches_attributes = true;
  EXPECT_TRUE(CommitsWithin(60));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_P(HungShareTest, OfAllCoordinatorsKeepsTheLeader) {
  for (const Address& coordinator : coordinators) world.at(coordinator).defects.hung = GetParam();
  Submit();
  EXPECT_FALSE(CommitsWithin(100));
  for (const Address& coordinator : coordinators) world.at(coordinator).defects.hung.clear();
  EXPECT_TRUE(CommitsWithin(10));
  world.timeline.RunFor(10);
  EXPECT_EQ(Lease().epoch(), 1);
  auditor.CheckNothingIsLeft();
}

INSTANTIATE_TEST_SUITE_P(At, HungShareTest, testing::Values("/in", "/out"));

// Whether the leader restarts, so that the job is at its start and not running.
class SilentOutputTest : public CoordinatorTest, public testing::WithParamInterface<bool> {};

TEST_P(SilentOutputTest, HoldsUpNoJobForAnotherOutput) {
  world.Crash("second");
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  const auto hang = [&](const std::string& folder) {
    world.at("first").defects.hung = folder;
    for (const Address& worker : workers) world.at(worker).defects.hung = folder;
  };
  hang("/out");
  if (GetParam()) world.Crash("first");
  world.Start("first");
  world.timeline.RunFor(3);
  Submit(later, "/other");
  world.timeline.RunFor(60);
  EXPECT_TRUE(auditor.Published(later.id));
  Request request;
  request.mutable_watch()->set_job_id(job.id);
  EXPECT_THAT(Ask("first", request).job().store_fault(), testing::HasSubstr("about /out"));

  hang("");
  EXPECT_TRUE(CommitsWithin(30));
  world.timeline.RunFor(10);
  EXPECT_FALSE(Ledger(world.store, kStateUrl).ReadEnding(job.id).value().has_store_fault());
}

INSTANTIATE_TEST_SUITE_P(Restart, SilentOutputTest, testing::Bool());

TEST_F(CoordinatorTest, AJobWhosePartsCannotBeWrittenLetsOthersPass) {
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  // As on a full disk, the probe can be seen, and the parts cannot be written.
  const Plan plan = Ledger(world.store, kStateUrl).ReadPlan(job.id).value();
  for (const Address& worker : workers)
    world.at(worker).defects.down = PartRoot(plan) + "/" + PartFolder(plan);
  Submit(later, "/other");
  world.timeline.RunFor(90);
  EXPECT_TRUE(auditor.Published(later.id));
  EXPECT_FALSE(auditor.Published(job.id));
  for (const Address& worker : workers) world.at(worker).defects.down.clear();
  EXPECT_TRUE(CommitsWithin(40));
}

TEST_F(CoordinatorTest, SharesThatAreMountedAnewCostNoMoreTakeovers) {
  world.weather.compute_seconds = 1;
  for (Job* next : {&job, &later}) {
    Submit(*next, "/out");
    world.timeline.RunUntil(world.timeline.now() + 60, [&] { return auditor.Accepted(next->id); });
    auto& defects = world.at(Lease().address()).defects;
    defects.hung = "/out";
    defects.hangs_for_good = true;
    EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 120,
                                        [&] { return auditor.Published(next->id).has_value(); }));
    defects.hung.clear();
    world.timeline.RunFor(120);
  }
  const uint64_t epoch = Lease().epoch();
  world.timeline.RunFor(200);
  EXPECT_EQ(Lease().epoch(), epoch);
}

TEST_F(CoordinatorTest, CallsThatHungInAnEarlierEpochDoNotCountAgainstTheLeader) {
  for (Job* next : {&job, &later}) {
    Submit(*next, "/out");
    world.timeline.RunUntil(world.timeline.now() + 60, [&] { return auditor.Accepted(next->id); });
    auto& defects = world.at(Lease().address()).defects;
    defects.hung = "/out";
    defects.hangs_for_good = true;
    ASSERT_TRUE(world.timeline.RunUntil(world.timeline.now() + 120,
                                        [&] { return auditor.Published(next->id).has_value(); }));
    defects.hung.clear();
  }
  const uint64_t epoch = Lease().epoch();
  world.weather.compute_seconds = 1;
  std::deque<Job> others;
  for (int number = 0; number < 20; ++number) {
    others.push_back({.id = std::format("other{}", number)});
    Submit(others.back(), "/out");
    world.timeline.RunFor(15);
    EXPECT_TRUE(auditor.Published(others.back().id));
  }
  EXPECT_EQ(Lease().epoch(), epoch);
  world.CrashAll();
}

// The folder of the share, and whether there is a standby.
class RemountTest : public CoordinatorTest,
                    public testing::WithParamInterface<std::tuple<std::string, bool>> {};

TEST_P(RemountTest, JobsGoOnAfterAShareHasHungForAllCoordinators) {
  const auto& [share, has_standby] = GetParam();
  if (!has_standby) world.Crash("second");
  Submit();
  RunUntilAccepted();
  for (const Address& coordinator : coordinators) {
    world.at(coordinator).defects.hung = share;
    world.at(coordinator).defects.hangs_for_good = true;
  }
  ASSERT_FALSE(CommitsWithin(45));
  for (const Address& coordinator : coordinators) world.at(coordinator).defects.hung.clear();
  EXPECT_TRUE(CommitsWithin(90));

  // The calls that never return count against nobody any more.
  world.timeline.RunFor(120);
  const uint64_t epoch = Lease().epoch();
  world.weather.compute_seconds = 1;
  world.send_watchers.emplace_back([](const auto& /*from*/, const Message& message) {
    EXPECT_EQ(message.response().try_again().message(), "");
    EXPECT_FALSE(message.has_plea());
  });
  Submit(later, "/out");
  world.timeline.RunFor(60);
  EXPECT_TRUE(auditor.Published(later.id));
  EXPECT_EQ(Lease().epoch(), epoch);
  world.send_watchers.pop_back();
  Request survey;
  survey.mutable_survey();
  const ClusterStatus status = Ask(Lease().address(), survey).cluster();
  EXPECT_TRUE(status.leading() && !status.has_unfit());
  EXPECT_EQ(world.at(Lease().address()).process->store().UnansweredUrl(), "");
  auditor.CheckNothingIsLeft();

  if (!has_standby) return;
  world.Crash(Lease().address());
  world.timeline.RunFor(10);
  EXPECT_EQ(Lease().epoch(), epoch + 1);
}

INSTANTIATE_TEST_SUITE_P(At, RemountTest,
                         testing::Combine(testing::Values("/out", "/state", "/"), testing::Bool()));

TEST_F(CoordinatorTest, ALoneLeaderGivesUpOnACallWhoseShareWasMountedAnewAtOnce) {
  world.Crash("second");
  Submit();
  RunUntilAccepted();
  world.at("first").defects.hung = "/out";
  world.at("first").defects.hangs_for_good = true;
  ASSERT_FALSE(CommitsWithin(5));
  world.at("first").defects.hung.clear();
  EXPECT_TRUE(CommitsWithin(15));
  world.timeline.RunFor(1500);
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(CoordinatorTest, AStandbyWhoseLookNeverReturnedStillRelievesTheLeader) {
  Submit();
  RunUntilAccepted();
  for (const Address& coordinator : coordinators) {
    world.at(coordinator).defects.hung = "/out";
    world.at(coordinator).defects.hangs_for_good = true;
  }
  ASSERT_FALSE(CommitsWithin(45));
  world.at("second").defects.hung.clear();
  EXPECT_TRUE(CommitsWithin(90));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_F(CoordinatorTest, AStandbyEndsAJobThatIsInAnOutputWhichTheLeaderLacksThoughItsMarkerIsGone) {
  Submit();
  RunUntilAccepted();
  const Ledger ledger(world.store, kStateUrl);
  const Plan plan = ledger.ReadPlan(job.id).value();
  world.store.watchers.emplace_back(
      [&, is_cut = false](const std::string& url, WatchedStore::Change) mutable {
        if (url.ends_with("/_delta_log/00000000000000000000.json") && !std::exchange(is_cut, true))
          ++world.at("first").store_cuts;
      });
  world.at("second").defects.unmounted = "/out";
  world.timeline.RunFor(30);
  ASSERT_TRUE(auditor.Published(job.id));
  ASSERT_EQ(Lease().address(), "second");
  ASSERT_FALSE(ledger.ReadEnding(plan));
  world.store.Delete(JobMarkerUrl(plan));  // As `clean` does.
  --world.at("first").store_cuts;
  world.timeline.RunFor(30);
  EXPECT_EQ(ledger.ReadEnding(plan).value_or(JobStatus()).state(), JobStatus::COMMITTED);
}

TEST_F(CoordinatorTest, TwoJobsOnASlowStoreDoNotGiveWayToEachOtherForEver) {
  world.around_write = [this](const Address& writer, const std::string& url) {
    if (workers.contains(writer) && url.ends_with(".pq")) world.at(writer).process->Sleep(100);
  };
  Submit();
  Submit(later, "/other");
  world.timeline.RunFor(900);
  EXPECT_TRUE(auditor.Published(job.id));
  EXPECT_TRUE(auditor.Published(later.id));
}

TEST_F(CoordinatorTest, AJobThatGaveWayGetsItsTurnAgainBeforeTheQueueIsEmpty) {
  world.weather.compute_seconds = 5;
  Submit();
  RunUntilAccepted();
  const Plan plan = Ledger(world.store, kStateUrl).ReadPlan(job.id).value();
  for (const Address& worker : workers)
    world.at(worker).defects.down = PartRoot(plan) + "/" + PartFolder(plan);
  std::deque<Job> others;
  for (int number = 0; number < 40; ++number) {
    others.push_back({.id = std::format("other{}", number)});
    Submit(others.back(), "/" + others.back().id);
  }
  const auto published = [&] {
    return std::ranges::count_if(others,
                                 [&](const Job& other) { return auditor.Published(other.id).has_value(); });
  };
  EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 200, [&] { return published() > 0; }));
  for (const Address& worker : workers) world.at(worker).defects.down.clear();
  EXPECT_TRUE(CommitsWithin(3000));
  EXPECT_LT(published(), std::ssize(others));
  world.CrashAll();  // They point to `others`.
}

TEST_F(CoordinatorTest, AJobWhosePartsCannotBeListedLetsOthersPass) {
  world.Crash("second");
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  const Plan plan = Ledger(world.store, kStateUrl).ReadPlan(job.id).value();
  world.at("first").defects.down = PartRoot(plan) + "/" + PartFolder(plan);
  Submit(later, "/other");
  world.timeline.RunFor(90);
  EXPECT_TRUE(auditor.Published(later.id));
  world.at("first").defects.down.clear();
  EXPECT_TRUE(CommitsWithin(40));
}

TEST_F(CoordinatorTest, AJobKeepsItsTurnWhenOnlyItsFirstWorkerHangs) {
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  const std::string folder = PartFolder(Ledger(world.store, kStateUrl).ReadPlan(job.id).value());
  Address bad;
  world.around_write = [&](const Address& writer, const std::string& url) {
    if (bad.empty() && workers.contains(writer) && url.find(folder) != std::string::npos)
      world.at(bad = writer).defects.hung = "/out";
  };
  Submit(later, "/other");
  EXPECT_TRUE(CommitsWithin(90));
  EXPECT_NE(bad, "");
  EXPECT_FALSE(auditor.Published(later.id));
  world.CrashAll();  // They point to `bad`.
}

TEST_F(CoordinatorTest, AnEndedJobFreesItsRoomWhileTheHistoryCannotBeSaved) {
  world.read_only = std::string(kStateUrl) + "/history.json";
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  const Plan plan = Ledger(world.store, kStateUrl).ReadPlan(job.id).value();
  const std::string unused_part =
      std::format("{}/{}/0000009-0123456789abcdef.pq", PartRoot(plan), PartFolder(plan));
  const std::string working_file = WorkingFolder(plan) + "/rows";
  for (const std::string& url : {unused_part, working_file}) world.store.Put(url, "rows");
  ASSERT_TRUE(CommitsWithin(20));
  world.timeline.RunFor(5);
  EXPECT_FALSE(world.store.Stat(unused_part));
  EXPECT_FALSE(world.store.Stat(working_file));
  world.read_only.clear();
  world.timeline.RunFor(5);
  auditor.CheckNothingIsLeft();
}

TEST_F(CoordinatorTest, AnEndedJobIsListedAfterALeaderIsLostBeforeItSavesTheHistory) {
  world.at("first").defects.hung = std::string(kStateUrl) + "/history.json";
  Submit();
  ASSERT_TRUE(CommitsWithin(10));
  world.timeline.RunFor(5);
  world.Crash("first");
  world.timeline.RunFor(10);
  const ClusterStatus status = Survey("second");
  ASSERT_EQ(status.jobs_size(), 1);
  EXPECT_EQ(status.jobs(0).state(), JobStatus::COMMITTED);
  auditor.CheckNothingIsLeft();
}

// The record with which the first job's output goes down, and whether the leader then restarts.
class OutputOutageTest : public CoordinatorTest,
                         public testing::WithParamInterface<std::pair<std::string, bool>> {};

TEST_P(OutputOutageTest, HoldsUpNoJobForAnotherOutput) {
  const auto& [record, restarts] = GetParam();
  world.Crash("second");
  world.store.watchers.emplace_back([this, record](const std::string& url, WatchedStore::Change change) {
    if (url.ends_with(record) && change == WatchedStore::Change::kCreated)
      world.at("first").defects.down = "/out";
  });
  Submit();
  world.timeline.RunFor(5);
  ASSERT_EQ(world.at("first").defects.down, "/out");
  if (restarts) world.Crash("first");
  world.Start("first");
  world.timeline.RunFor(3);
  Submit(later, "/other");
  world.timeline.RunFor(15);
  EXPECT_TRUE(auditor.Published(later.id));

  world.at("first").defects.down.clear();
  world.timeline.RunFor(10);
  EXPECT_TRUE(auditor.Published(job.id));
  EXPECT_FALSE(Ledger(world.store, kStateUrl).ReadEnding(job.id).value().has_store_fault());
  auditor.CheckNothingIsLeft();
}

INSTANTIATE_TEST_SUITE_P(At, OutputOutageTest,
                         testing::Values(std::pair("/queue/job", true), std::pair("/job/outcome.json", false),
                                         std::pair("/job/ending.json", false)));

TEST_F(CoordinatorTest, AJobWhoseOutputIsDownCanBeCancelled) {
  world.Crash("second");
  world.weather.compute_seconds = 5;
  Submit();
  RunUntilAccepted();
  world.at("first").defects.down = "/out";
  auditor.NoteCancel(job.id);
  Request request;
  request.mutable_cancel()->set_job_id(job.id);
  Ask("first", request, 20);
  EXPECT_EQ(Ask("first", request).job().state(), JobStatus::CANCELLED);
}

class CancelTest : public CoordinatorTest {
 protected:
  // As a client does, it asks until the job has ended.
  JobStatus::State Cancel(const Address& leader) {
    auditor.NoteCancel(job.id);
    Request request;
    request.mutable_cancel()->set_job_id(job.id);
    Ask(leader, request, 30);
    return Ask(leader, request, 2).job().state();
  }
};

class CancelAfterTakeoverTest : public CancelTest,
                                public testing::WithParamInterface<std::string Defects::*> {};

TEST_P(CancelAfterTakeoverTest, NeedsNoOutput) {
  world.weather.compute_seconds = 5;
  Submit();
  RunUntilAccepted();
  world.timeline.RunFor(1);
  world.at("second").defects.*GetParam() = "/out";
  world.Crash("first");
  world.timeline.RunFor(5);
  EXPECT_EQ(Cancel("second"), JobStatus::CANCELLED);
}

INSTANTIATE_TEST_SUITE_P(DownOrHung, CancelAfterTakeoverTest,
                         testing::Values(&Defects::down, &Defects::hung));

TEST_F(CancelTest, IsInTimeIfTheOutputHangsBeforeTheOutcome) {
  world.Crash("second");
  world.weather.compute_seconds = 1;
  Submit();
  RunUntilAccepted();
  world.timeline.RunFor(0.2);
  world.at("first").defects.hung = JobMarkerUrl(Ledger(world.store, kStateUrl).ReadPlan(job.id).value());
  world.timeline.RunFor(20);
  Request request;
  request.mutable_watch()->set_job_id(job.id);
  ASSERT_THAT(Ask("first", request).job().store_fault(), testing::HasSubstr("does not answer about /out"));
  ASSERT_EQ(Ask("first", request).job().progress(), 1);
  EXPECT_EQ(Cancel("first"), JobStatus::CANCELLED);
  world.at("first").defects.hung.clear();
  EXPECT_FALSE(CommitsWithin(30));
  auditor.CheckNothingIsLeft();
}

TEST_F(CancelTest, EndsAJobThatIsBeingPlanned) {
  world.at("first").defects.hung = "/in";
  Submit();
  world.timeline.RunFor(2);
  world.Crash("second");
  EXPECT_EQ(Cancel("first"), JobStatus::CANCELLED);
  world.at("first").defects.hung.clear();
  EXPECT_FALSE(CommitsWithin(30));
  auditor.CheckNothingIsLeft();
}

TEST_F(CancelTest, MayReachANewLeaderBeforeTheRepeatedSubmit) {
  world.Crash("first");
  ASSERT_TRUE(
      world.timeline.RunUntil(world.timeline.now() + 5, [&] { return Lease().address() == "second"; }));
  world.at("second").defects.hung = "/in";
  world.timeline.RunFor(0.2);
  Request request;
  request.mutable_cancel()->set_job_id(job.id);
  EXPECT_FALSE(Ask("second", request, 1).has_failure());
  Submit();
  auditor.NoteCancel(job.id);
  world.timeline.RunFor(5);
  world.at("second").defects.hung.clear();
  EXPECT_FALSE(CommitsWithin(30));
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadEnding(job.id).value().state(), JobStatus::CANCELLED);
}

TEST_F(CoordinatorTest, AQueuedJobWhoseOutputIsDownAtItsTurnLetsOthersPass) {
  world.weather.compute_seconds = 1;
  Job ahead{.id = "ahead"};
  for (const auto& [each, out] : {std::pair(&ahead, "/ahead"), {&job, "/out"}, {&later, "/other"}}) {
    Submit(*each, out);
    ASSERT_TRUE(
        world.timeline.RunUntil(world.timeline.now() + 5, [&] { return auditor.Accepted(each->id); }));
  }
  ASSERT_FALSE(auditor.Published(ahead.id));
  for (const Address& node : coordinators) world.at(node).defects.down = "/out";
  for (const Address& node : workers) world.at(node).defects.down = "/out";
  world.timeline.RunFor(30);
  EXPECT_TRUE(auditor.Published(later.id));
  world.CrashAll();  // They point to `ahead`.
}

TEST_F(CoordinatorTest, ALeaderThatIsCutOffLeavesNoCountOfLosses) {
  world.weather.compute_seconds = 5;
  Submit();
  RunUntilAccepted();
  world.timeline.RunFor(1);
  world.cuts.push_back({workers, {"first"}});
  ASSERT_TRUE(CommitsWithin(300));
  world.timeline.RunFor(1);
  ASSERT_EQ(Lease().address(), "second");
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadEnding(job.id).value().report().counters().workers_lost(), 0);
}

TEST_F(CoordinatorTest, ProgressAndTheHistoryAreSavedAfterRefusedWrites) {
  world.weather.compute_seconds = 500;  // Even the shortest task that can be drawn outlasts the test.
  Submit();
  RunUntilAccepted();
  world.read_only = kStateUrl;
  Request request;
  request.mutable_submit()->set_job_id("without-options");
  ASSERT_TRUE(Ask("first", request, 2).has_failure());
  world.read_only.clear();
  world.timeline.RunFor(3);
  ASSERT_FALSE(auditor.Published(job.id));
  EXPECT_THAT(world.store.List(std::string(kStateUrl) + "/jobs/job/progress"),
              testing::Not(testing::IsEmpty()));
  EXPECT_EQ(Ledger(world.store, kStateUrl).ReadHistory().jobs_size(), 1);
}

TEST_F(CoordinatorTest, TheAnswerToAPingListsNothing) {
  Submit();
  RunUntilAccepted();
  Request request;
  request.mutable_survey()->set_is_ping(true);
  ClusterStatus leading;
  leading.set_leading(true);
  EXPECT_EQ(Ask("first", request).cluster().SerializeAsString(), leading.SerializeAsString());
}

TEST_F(CoordinatorTest, ALeaderThatIsPausedAsItWritesOneFilePutsNothingBack) {
  const Table rows{.url = "/in/rows", .files = {{{.id = 1, .vector = {1, 2}}, {.id = 2, .vector = {2, 1}}}}};
  rows.Write(world.store);
  Job newer{.id = "newer"};
  for (uint32_t k = 1; Job* each : {&job, &newer}) {
    each->queries = each->base = rows;
    each->spec.mutable_queries()->set_url(rows.url);
    each->spec.mutable_base()->set_url(rows.url);
    each->spec.set_out("/out/file.parquet");
    each->spec.set_single_file(true);
    each->spec.set_k(k++);
    auditor.Expect(*each, RightAnswer(*each));
    const auto make_user = [this, each](Runtime& runtime) {
      return std::make_unique<User>(runtime, auditor, *each, coordinators, User::Habits());
    };
    world.Add({each->id, make_user}, each == &job ? 0 : 10);
  }
  Process& leader = *world.at("first").process;
  world.around_write = [&](const Address& writer, const std::string& url) {
    if (writer == "first" && url == job.spec.out() && !auditor.Published(job.id))
      world.timeline.After(0, [&] { leader.Pause(); });
  };
  world.timeline.RunFor(30);
  ASSERT_EQ(Lease().address(), "second");
  ASSERT_TRUE(auditor.Published(newer.id));
  leader.Resume();
  world.timeline.RunFor(30);
  EXPECT_EQ(ReadMatches(world.store.Get(job.spec.out()).value()).size(), 4);
  world.CrashAll();  // They point to `newer`.
}

TEST_F(CoordinatorTest, AFastClockDoesNotPutAWaitingJobBeforeOneThatWasAccepted) {
  world.Crash("second");
  world.at("first").clock_rate = 1.05;
  Submit();
  RunUntilAccepted();
  world.at("first").defects.hung = "/in";
  Submit(later, "/out");
  world.timeline.RunFor(20);
  world.at("first").defects.hung.clear();
  world.timeline.RunFor(10);
  EXPECT_TRUE(auditor.Published(job.id));
  EXPECT_TRUE(auditor.Published(later.id));
}

TEST_F(CoordinatorTest, AJobWaitsForTheWorkersThatHaveYetToReconnect) {
  for (const Address& coordinator : coordinators) world.Crash(coordinator);
  world.cuts.push_back({{std::next(workers.begin(), 2), workers.end()}, {"first"}});
  world.Start("first");
  Submit();
  world.timeline.RunFor(1.5);
  EXPECT_FALSE(auditor.Accepted(job.id));
  world.cuts.clear();
  EXPECT_TRUE(CommitsWithin(10));
}

}  // namespace
}  // namespace nearjoin::sim
