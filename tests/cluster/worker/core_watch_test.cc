#include "cluster/worker/core_watch.h"

#include <gmock/gmock.h>

#include "cluster/scripted_runtime.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

class CoreWatchTest : public testing::Test {
 protected:
  Slowness After(double seconds, double share_of_a_core, double tick_seconds = kTickSeconds) {
    runtime.cpu.busy_threads = 1;
    for (int tick = 0; tick < seconds / tick_seconds; ++tick) {
      runtime.Advance(tick_seconds);
      runtime.cpu.computing += share_of_a_core * tick_seconds;
      watch.Tick();
    }
    Heartbeat heartbeat;
    watch.Describe(heartbeat);
    return heartbeat.cores();
  }

  MemoryStore store;
  ScriptedRuntime runtime{"self", store};
  CoreWatch watch{runtime};
};

TEST_F(CoreWatchTest, APauseIsNoSlowness) {
  After(5, 1);
  EXPECT_EQ(After(30, 0, 30).complaint(), "");
  EXPECT_NEAR(After(1, 1).measure(), 1, 0.01);
}

TEST_F(CoreWatchTest, ComplainsOnlyWhileItIsBehindButRemembersHowFar) {
  const Slowness starved = After(5, 0.1);
  EXPECT_NE(starved.complaint(), "");
  EXPECT_NEAR(starved.measure(), 10, 0.1);
  const Slowness recovered = After(10, 1);
  EXPECT_EQ(recovered.complaint(), "");
  EXPECT_GT(recovered.measure(), 9);
}

}  // namespace
}  // namespace nearjoin
