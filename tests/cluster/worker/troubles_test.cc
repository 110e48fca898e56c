#include "cluster/worker/troubles.h"

#include <gtest/gtest.h>

#include "cluster/scripted_runtime.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

TEST(Troubles, AMissingFileIsReportedOnlyWhileItsTaskRuns) {
  MemoryStore store;
  ScriptedRuntime runtime("worker", store);
  Troubles troubles(runtime, [] {});
  const auto wants = [&] {
    Heartbeat heartbeat;
    troubles.Describe(heartbeat);
    return heartbeat.wants_size();
  };
  std::optional<Scope> task(std::in_place, runtime);
  troubles.Want(3, 0, task->life());
  EXPECT_EQ(wants(), 1);
  task.reset();
  EXPECT_EQ(wants(), 0);
}

}  // namespace
}  // namespace nearjoin
