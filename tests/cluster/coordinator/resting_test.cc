// An idle leader seldom writes its record, and is replaced as quickly as one that always does.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

class RestingLeader : public CoordinatorTest {
 protected:
  RestingLeader() {
    world.store.watchers.emplace_back([this](const std::string& url, WatchedStore::Change) {
      writes += url.ends_with("/leader.json") ? 1 : 0;
    });
  }

  // The slowest of takeovers at many points between two renewals.
  double SlowestTakeOver(World::Death death) {
    double slowest = 0;
    for (int round = 0; round < 20; ++round) {
      world.timeline.RunFor(70 + 0.27 * round);
      const Leadership before = Lease();
      const double began = world.timeline.now();
      world.Crash(before.address(), death);
      world.timeline.RunUntil(began + 60, [&] { return Lease().epoch() > before.epoch(); });
      slowest = std::max(slowest, world.timeline.now() - began);
      world.Start(before.address());
    }
    return slowest;
  }

  int writes = 0;
};

TEST_F(RestingLeader, WritesItsRecordEveryFiveSeconds) {
  world.weather.store_seconds = 0.03;
  world.timeline.RunFor(70);
  writes = 0;
  world.timeline.RunFor(300);
  EXPECT_THAT(writes, testing::AllOf(testing::Ge(50), testing::Le(61)));
}

TEST_F(RestingLeader, IsReplacedSoonAfterItDies) {
  for (const double store_seconds : {0.005, 0.03}) {
    world.weather.store_seconds = store_seconds;
    EXPECT_LT(SlowestTakeOver(World::Death::kKilled), 4.2);
    EXPECT_LT(SlowestTakeOver(World::Death::kSilent), 4.2);
  }
}

TEST_F(RestingLeader, DoesNotPassTheLeadToAndFroOverABrokenLink) {
  world.cuts.push_back({{"first"}, {"second"}});
  world.cuts.push_back({{"second"}, {"first"}});
  world.timeline.RunFor(1000);
  EXPECT_LE(Lease().epoch(), 3);
}

TEST_F(RestingLeader, IsWokenByAJobAndThenOutlastsABrokenLink) {
  world.timeline.RunFor(70);
  world.weather.compute_seconds = 1000;
  Submit();
  world.timeline.RunFor(1);
  world.cuts.push_back({{"first"}, {"second"}});
  ASSERT_FALSE(CommitsWithin(200));
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(RestingLeader, StaysThroughAShortPause) {
  for (int round = 0; round < 20; ++round) {
    world.timeline.RunFor(70 + 0.27 * round);
    world.at("first").process->Pause();
    world.timeline.RunFor(2);
    world.at("first").process->Resume();
  }
  EXPECT_EQ(Lease().epoch(), 1);
}

TEST_F(RestingLeader, GivesWayOnceAJobFindsThatItCannotWrite) {
  world.timeline.RunFor(70);
  const int before = writes;
  world.timeline.RunUntil(world.timeline.now() + 10, [&] { return writes > before; });
  Submit();
  RunUntilAccepted();
  world.at("first").defects.read_only = kStateUrl;
  EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 5, [&] { return Lease().epoch() == 2; }));
}

}  // namespace
}  // namespace nearjoin::sim
