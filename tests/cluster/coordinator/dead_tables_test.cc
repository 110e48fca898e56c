// A table that some nodes cannot reach holds up only the jobs that nobody could run.
#include <deque>

#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

class BacklogTest : public CoordinatorTest {
 protected:
  BacklogTest() {
    world.Crash("second");
    world.Crash("w0");
    world.timeline.RunFor(5);
    world.weather.compute_seconds = 1;
  }

  // The job waits for the worker that is down.
  void Queue(Job& each, const std::string& out, const std::string& in) {
    Prepare(each, out, in);
    if (opens_on_workers) each.spec.mutable_tuning()->set_opens_on_workers(true);
    auditor.NoteSubmit(each.id);
    Request request;
    request.mutable_submit()->set_job_id(each.id);
    *request.mutable_submit()->mutable_spec() = each.spec;
    request.mutable_submit()->set_min_workers(kWorkers);
    ASSERT_TRUE(Ask("first", request).has_job());
  }

  // Each job takes one worker, so all are taken ten times over. A sound job comes last.
  void QueueAll() {
    for (int number = 0; number < 10 * kWorkers; ++number) {
      backlog.push_back({.id = std::format("night{}", number)});
      Queue(backlog.back(), "/nights/" + backlog.back().id, "/lake/rows");
    }
    Queue(job, "/out", "/in/rows");
  }

  void Break(std::string Defects::* defect, const std::string& folder) {
    world.at("first").defects.*defect = folder;
    for (const Address& worker : workers) world.at(worker).defects.*defect = folder;
  }

  std::deque<Job> backlog;
  bool opens_on_workers = false;
};

class DeadBacklogTest : public BacklogTest,
                        public testing::WithParamInterface<std::tuple<std::string, bool>> {};

TEST_P(DeadBacklogTest, HoldsUpASoundJobNoLongerThanOneJobWould) {
  const auto& [share, hangs] = GetParam();
  const auto defect = hangs ? &Defects::hung : &Defects::down;
  QueueAll();
  Break(defect, share);
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(60));

  Break(defect, "");
  world.timeline.RunFor(120);
  for (const Job& each : backlog) EXPECT_TRUE(auditor.Published(each.id)) << each.id;
}

INSTANTIATE_TEST_SUITE_P(ShareAndHang, DeadBacklogTest,
                         testing::Combine(testing::Values("/nights", "/lake"), testing::Bool()));

TEST_F(BacklogTest, KnownIssueEachJobForAFullDiskHoldsTheWorkersInTurn) {
  QueueAll();
  for (const Address& worker : workers) {
    world.at(worker).defects.on_store = [](Process& /*process*/, const std::string& url) {
      if (url.starts_with("/nights/") && url.find("/data/") != std::string::npos)
        throw Error(ErrorKind::kUnavailable, "No space left on device");
    };
  }
  world.Start("w0");
  EXPECT_FALSE(CommitsWithin(120));
  for (const Address& worker : workers) world.at(worker).defects = {};
  EXPECT_TRUE(CommitsWithin(200));
}

class UnreadableBacklogTest : public BacklogTest, public testing::WithParamInterface<bool> {};

TEST_P(UnreadableBacklogTest, HoldsUpASoundJobNoLongerThanOneJobWould) {
  opens_on_workers = GetParam();
  QueueAll();
  const auto fail_files = [](Process& /*process*/, const std::string& url) {
    if (url.starts_with("/lake/") && url.ends_with(".parquet"))
      throw Error(ErrorKind::kUnavailable, "Input/output error");
  };
  world.at("first").defects.on_store = fail_files;
  for (const Address& worker : workers) world.at(worker).defects.on_store = fail_files;
  world.Start("w0");
  EXPECT_TRUE(CommitsWithin(60));

  world.at("first").defects = {};
  for (const Address& worker : workers) world.at(worker).defects = {};
  world.timeline.RunFor(120);
  for (const Job& each : backlog) EXPECT_TRUE(auditor.Published(each.id)) << each.id;
}

INSTANTIATE_TEST_SUITE_P(OpensOnWorkers, UnreadableBacklogTest, testing::Bool());

TEST_F(BacklogTest, AfterARestartTheEndingOfAJobWhoseOutputIsGoneIsUnknown) {
  Queue(job, "/out", "/in/rows");
  world.Crash("first");
  world.at("w3").defects.down = "/out";
  world.store.DeleteFolder("/out");
  for (const Address node : {"first", "w0"}) world.Start(node);
  world.timeline.RunFor(60);
  EXPECT_TRUE(Survey(Lease().address()).jobs().at(0).ending_is_unknown());
  EXPECT_FALSE(Ledger(world.store, kStateUrl).ReadOutcome(job.id));
}

TEST_F(CoordinatorTest, AStuckJobDoesNotGiveWayToOneThatIsStuckBesideIt) {
  for (const Address& worker : workers) world.at(worker).defects.down = "/in";
  Submit();
  Submit(later, "/other");
  world.timeline.RunFor(100);
  const ClusterStatus status = Survey("first");
  std::vector<std::string> events;
  for (const Event& event : status.events()) events.push_back(event.text());
  EXPECT_THAT(events, testing::IsSupersetOf({"job job starts", "job later starts"}));
  EXPECT_THAT(events, testing::Not(testing::Contains(testing::HasSubstr("gives its workers"))));
}

class BucketTest : public CoordinatorTest {
 protected:
  BucketTest() {
    world.weather.compute_seconds = 1;
    Submit(job, "s3://bucket/out");
    RunUntilAccepted();
  }

  void LoseWrites(const Address& node) {
    world.at(node).defects.down = "s3://bucket";
    world.at(node).defects.still_reads = true;
  }
};

class LostBucketTest : public BucketTest, public testing::WithParamInterface<bool> {
 protected:
  std::string& LostBy(const Address& node) {
    return GetParam() ? world.at(node).defects.hung : world.at(node).defects.down;
  }
};

TEST_P(LostBucketTest, OfTheLeaderAloneMakesItYield) {
  LostBy("first") = "s3://bucket";
  EXPECT_TRUE(CommitsWithin(60));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_P(LostBucketTest, OfAllCoordinatorsKeepsTheLeader) {
  LostBy("first") = LostBy("second") = "s3://bucket";
  EXPECT_FALSE(CommitsWithin(100));
  LostBy("first") = LostBy("second") = "";
  EXPECT_TRUE(CommitsWithin(20));
  world.timeline.RunFor(60);
  EXPECT_EQ(Lease().epoch(), 1);
}

INSTANTIATE_TEST_SUITE_P(Hangs, LostBucketTest, testing::Bool());

TEST_F(BucketTest, ThatIsBusyForTheLeaderAloneMakesItYield) {
  world.at("first").defects.busy = "s3://bucket";
  EXPECT_TRUE(CommitsWithin(180));
  EXPECT_EQ(Lease().address(), "second");
}

TEST_F(BucketTest, ThatIsBusyForAllCoordinatorsKeepsTheLeader) {
  for (const double share : {1.0, 0.95, 0.8, 0.0}) {
    for (const Address node : {"first", "second"}) {
      world.at(node).defects.busy = "s3://bucket";
      world.at(node).defects.busy_share = share;
    }
    world.timeline.RunFor(600);
  }
  EXPECT_TRUE(auditor.Published(job.id));
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(BucketTest, ThatRecoversWhileAnotherStaysBusyKeepsTheLeader) {
  Submit(later, "s3://bucket/spare");
  world.timeline.RunFor(1);
  for (const std::string folder : {"s3://bucket", "s3://bucket/spare"}) {
    world.at("first").defects.busy = world.at("second").defects.busy = folder;
    world.timeline.RunFor(200);
  }
  EXPECT_TRUE(auditor.Published(job.id));
  EXPECT_FALSE(auditor.Published(later.id));
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(BucketTest, ThatNoCoordinatorCanWriteKeepsTheLeader) {
  LoseWrites("first");
  LoseWrites("second");
  EXPECT_FALSE(CommitsWithin(300));
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(BucketTest, KnownIssueALeaderThatAloneCannotWriteItDoesNotYield) {
  LoseWrites("first");
  EXPECT_FALSE(CommitsWithin(300));
  world.Crash("first");
  EXPECT_TRUE(CommitsWithin(60));
}

}  // namespace
}  // namespace nearjoin::sim
