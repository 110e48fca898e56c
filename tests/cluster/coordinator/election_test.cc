// The leader's record, and the claims of epochs.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

class ElectionTest : public CoordinatorTest {
 protected:
  void Overwrite(const std::string& name, const std::string& bytes) {
    world.store.Put(std::format("{}/{}", kStateUrl, name), bytes);
  }

  // Both are then down, and the second has led in epoch 2.
  void LoseBothInTurn() {
    world.Crash("first");
    world.timeline.RunFor(10);
    world.Crash("second");
    world.timeline.RunFor(1);
  }
};

TEST_F(ElectionTest, AStandbyTakesOverFromADeadLeaderWhoseRecordIsDamaged) {
  Submit();
  RunUntilAccepted();
  world.Crash("first");
  world.timeline.RunFor(0.1);
  Overwrite("leader.json", "{");
  EXPECT_TRUE(CommitsWithin(10));
  EXPECT_EQ(Lease().epoch(), 2);
}

TEST_F(ElectionTest, ThrottledWritesLeadToNoClaim) {
  int claims = 0;
  world.around_write = [&](const Address& /*writer*/, const std::string& url) {
    claims += url.find("/epochs/") != std::string::npos;
  };
  world.weather.throttles_writes = true;
  world.timeline.RunFor(200);
  world.weather.throttles_writes = false;
  world.timeline.RunFor(60);
  EXPECT_EQ(claims, 0);
  world.CrashAll();  // They point to `claims`.
}

TEST_F(ElectionTest, NoEpochIsUsedAgainAfterDamage) {
  LoseBothInTurn();
  Overwrite("leader.json", "");
  Overwrite("epochs/2.json", "");
  world.store.Delete(std::format("{}/epochs/1.json", kStateUrl));
  world.Start("first");
  world.timeline.RunFor(6);
  EXPECT_EQ(Lease().epoch(), 3);
}

TEST_F(ElectionTest, DamageDoesNotHideALeaderOfALaterVersion) {
  LoseBothInTurn();
  Leadership claim = Lease();
  claim.set_format_version(claim.format_version() + 1);
  Overwrite("epochs/2.json", ToJson(claim));
  Overwrite("leader.json", "{");
  world.Start("first");
  world.timeline.RunFor(60);
  EXPECT_THAT(Survey("first").unfit().message(), testing::HasSubstr("has format version"));
}

}  // namespace
}  // namespace nearjoin::sim
