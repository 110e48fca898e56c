// A job whose ending is unknown holds up nobody.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

TEST_F(CoordinatorTest, AJobThatFindsItsOutputGoneAfterAnOutageKeepsNoOtherFromIt) {
  Submit();
  RunUntilAccepted();
  world.CrashAll();
  world.store.MemoryStore::DeleteFolder("/out");
  for (const Address& node : coordinators) world.at(node).defects.down = "/out";
  for (const Address& node : coordinators) world.Start(node);
  for (const Address& node : workers) world.Start(node);
  world.timeline.RunFor(30);
  for (const Address& node : coordinators) world.at(node).defects.down.clear();

  Submit(later, "/out");
  EXPECT_TRUE(world.Await(30, [&] { return auditor.Published(later.id).has_value(); }));
}

}  // namespace
}  // namespace nearjoin::sim
