// A leader whose state folder is a bare mount point.
#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

using BareStateTest = CoordinatorTest;

TEST_F(BareStateTest, AJobThatWaitedForWorkersEndsOnlyOnceTheShareIsThere) {
  world.CrashAll();
  world.store.DeleteFolder(kStateUrl);
  world.at("first").defects.unmounted = kStateUrl;
  world.Start("first");
  Prepare(job, "/out", "/in/rows");
  world.Add({"user",
             [this](Runtime& runtime) {
               return std::make_unique<User>(runtime, auditor, job, coordinators,
                                             User::Habits{.min_workers = 4});
             }},
            0);
  world.timeline.RunFor(10);
  for (const Address& worker : workers) world.Start(worker);
  world.timeline.RunFor(60);
  EXPECT_FALSE(auditor.Accepted(job.id));
  world.at("first").defects.unmounted.clear();
  EXPECT_TRUE(CommitsWithin(30));
}

}  // namespace
}  // namespace nearjoin::sim
