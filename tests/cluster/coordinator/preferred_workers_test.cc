#include "cluster/coordinator/preferred_workers.h"

#include <gmock/gmock.h>

namespace nearjoin {
namespace {

using testing::ElementsAre;

class TaskHomesTest : public testing::Test {
 protected:
  static Step StepWithHomes() {
    Step step;
    step.set_tasks(3);
    step.set_tasks_per_worker(3);
    for (uint32_t task = 0; const char* worker : {"a", "b", "c"}) {
      Step::Preference& home = *step.add_homes();
      home.set_worker(worker);
      home.add_tasks(task++);
    }
    return step;
  }

  TaskHomesTest() {
    for (uint32_t task = 0; task < 3; ++task) leases_.Open(task);
  }
  bool Grant(const Address& worker, double now) {
    return homes_.Grant(worker, leases_, now, [&](const Address& home) { return home != lost_; });
  }

  const Step step_ = StepWithHomes();
  Leases leases_{step_};
  PreferredWorkers homes_{step_};
  Address lost_;
};

TEST_F(TaskHomesTest, AWorkerGetsItsOwnTasksAndThoseOfLostHomes) {
  EXPECT_TRUE(Grant("b", 0));
  EXPECT_FALSE(Grant("b", 0));
  lost_ = "c";
  EXPECT_TRUE(Grant("b", 1));
  EXPECT_THAT(leases_.TasksOf("b"), ElementsAre(1, 2));
}

TEST_F(TaskHomesTest, ASlowHomeKeepsItsTasksForAFewTimesWhatOthersTake) {
  Grant("b", 100);
  leases_.Finish(1, 110);
  EXPECT_TRUE(homes_.AreKept(leases_, 120));
  EXPECT_FALSE(homes_.AreKept(leases_, 130));
}

}  // namespace
}  // namespace nearjoin
