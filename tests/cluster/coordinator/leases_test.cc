#include "cluster/coordinator/leases.h"

#include <gmock/gmock.h>

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Leases TwoAtATime(const std::set<uint32_t>& tasks) {
  Step step;
  step.set_tasks_per_worker(2);
  step.set_task_seconds(0.1);
  Leases leases(step);
  for (const uint32_t task : tasks) leases.Open(task);
  return leases;
}

TEST(Leases, AWorkerGetsNoMoreThanItsShare) {
  Leases leases = TwoAtATime({0, 1, 2});
  while (leases.Grant("a", 0)) {
  }
  EXPECT_THAT(leases.TasksOf("a"), ElementsAre(0, 1));
  EXPECT_THAT(leases.Finish(0, 1), ElementsAre("a"));
  EXPECT_TRUE(leases.Grant("a", 1));
  EXPECT_THAT(leases.TasksOf("a"), ElementsAre(1, 2));
}

TEST(Leases, ALostWorkersTaskIsFreshAgain) {
  Leases leases = TwoAtATime({7});
  leases.Grant("a", 0);
  EXPECT_FALSE(leases.Grant("b", 0));
  EXPECT_THAT(leases.Release("a"), ElementsAre(7));
  EXPECT_FALSE(leases.done());
  EXPECT_TRUE(leases.Grant("b", 0));
  EXPECT_EQ(leases.repeats(), 1);
}

TEST(Leases, AnAbsentWorkersTaskGoesToJustOneOther) {
  Leases leases = TwoAtATime({7});
  leases.Grant("a", 0);
  leases.SetAbsent("a", true);
  leases.SetAbsent("a", false);
  EXPECT_FALSE(leases.Grant("b", 0));
  leases.SetAbsent("a", true);
  EXPECT_TRUE(leases.Grant("b", 0));
  EXPECT_THAT(leases.Release("a"), ElementsAre(7));
  EXPECT_FALSE(leases.Grant("c", 0));
}

TEST(Leases, APostponedTaskIsLateThatMuchLater) {
  Leases leases = TwoAtATime({0});
  leases.Grant("a", 0);
  leases.Postpone(95, 100);
  EXPECT_FALSE(leases.Grant("b", 100));
  EXPECT_TRUE(leases.Grant("b", 110));
}

TEST(Leases, ABlocksFirstOwnerGetsItBackOnceIfItIsStillAhead) {
  Step step;
  step.set_kind(Step::SCORE);
  step.set_tasks_per_worker(2);
  Leases leases(step);
  for (const uint32_t block : {0, 1}) {
    leases.Open(block);
    leases.Grant("a", 50 * block);
  }
  const auto leave_and_return = [&](double now) {
    leases.Release("a");
    while (leases.Grant("b", now, /*may_hedge=*/false)) {
    }
    for (const uint32_t block : {0, 1}) leases.Adopt("a", block, now + 20);
  };
  leave_and_return(60);
  EXPECT_THAT(leases.TasksOf("a"), ElementsAre(0));
  EXPECT_THAT(leases.TasksOf("b"), ElementsAre(1));
  leave_and_return(100);
  EXPECT_THAT(leases.TasksOf("b"), ElementsAre(0, 1));
}

TEST(Leases, ALateTaskGoesToASecondWorkerAndTheFirstReceiptEndsBoth) {
  Leases leases = TwoAtATime({0});
  leases.Grant("a", 0);
  EXPECT_FALSE(leases.Grant("b", 1));
  EXPECT_FALSE(leases.Grant("a", 100));
  EXPECT_TRUE(leases.Grant("b", 100));
  EXPECT_FALSE(leases.Grant("c", 101));
  EXPECT_THAT(leases.Finish(0, 101), ElementsAre("a", "b"));
  EXPECT_THAT(leases.Finish(0, 102), IsEmpty());
  EXPECT_TRUE(leases.done());
}

Step StepOf(uint32_t tasks, Step::Keeping keeping) {
  Step step;
  step.set_tasks(tasks);
  step.set_tasks_per_worker(tasks);
  step.set_keeping(keeping);
  return step;
}

TEST(Leases, ALargeFleetMakesABroadcastOnTwoWorkersFromTheStart) {
  for (const uint32_t fleet : {8, 64}) {
    Leases leases(StepOf(1, Step::FINDING), fleet);
    leases.Open(0);
    EXPECT_TRUE(leases.Grant("a", 0));
    EXPECT_EQ(leases.Grant("b", 0), fleet == 64);
    EXPECT_FALSE(leases.Grant("c", 0));
    EXPECT_EQ(leases.repeats(), 0);
  }
}

TEST(Leases, TheLastOfTheAwaitedTasksIsHedgedAheadOfFreshOnes) {
  Leases leases(StepOf(64, Step::IN_MEMORY), 64, /*awaited=*/8);
  for (uint32_t task = 0; task < 64; ++task) leases.Open(task);
  for (uint32_t task = 0; task < 16; ++task) leases.Grant("a", 0);
  for (uint32_t task = 0; task < 4; ++task) leases.Finish(task, 0.1);
  EXPECT_FALSE(leases.GrantStraggler("b", 0.8));
  for (uint32_t task = 4; task < 7; ++task) leases.Finish(task, 0.8);
  EXPECT_FALSE(leases.GrantStraggler("b", 0.9));
  EXPECT_TRUE(leases.GrantStraggler("b", 1.5));
  EXPECT_THAT(leases.TasksOf("b"), ElementsAre(7));
  EXPECT_FALSE(leases.GrantStraggler("c", 5));
}

// Most reads are done, and forty are late, each on a worker of its own.
class LateReads : public testing::Test {
 protected:
  LateReads() {
    for (uint32_t task = 0; task < 1000; ++task) {
      leases.Open(task);
      leases.Grant(std::to_string(task), 0);
      if (task >= 40) leases.Finish(task, 1);
    }
  }

  static Step Reading() {
    Step step = StepOf(1000, Step::IN_MEMORY);
    step.set_reads_input(true);
    step.set_tasks_per_worker(2);
    return step;
  }

  std::map<uint32_t, Address> Hedges(double now) {
    std::map<uint32_t, Address> hedges;
    for (int number = 40; number < 128; ++number) {
      const Address idle = std::to_string(number);
      if (!leases.GrantStraggler(idle, now)) leases.GrantLate(idle, now);
      for (const uint32_t task : leases.TasksOf(idle)) hedges[task] = idle;
    }
    return hedges;
  }

  Leases leases{Reading(), 128};
};

TEST_F(LateReads, FewAreHedgedWhileThatDoesNotHelp) {
  for (int now = 10; now < 100; ++now) Hedges(now);
  EXPECT_THAT(leases.repeats(), testing::AllOf(testing::Gt(4), testing::Lt(12)));
  for (const auto& [task, hedger] : Hedges(100)) leases.Finish(task, 100, std::to_string(task));
  EXPECT_THAT(Hedges(100.5), IsEmpty());
}

TEST_F(LateReads, AllAreHedgedWhileThatHelps) {
  for (int round = 0; round < 10; ++round) {
    for (const auto& [task, hedger] : Hedges(10 + round)) leases.Finish(task, 11 + round, hedger);
  }
  EXPECT_TRUE(leases.done());
}

TEST(Leases, OnlyAnUnclaimedTaskIsAdopted) {
  Leases leases = TwoAtATime({0});
  leases.Adopt("a", 0, 0);
  leases.Adopt("b", 0, 0);
  leases.Adopt("b", 1, 0);
  EXPECT_THAT(leases.TasksOf("a"), ElementsAre(0));
  EXPECT_THAT(leases.TasksOf("b"), IsEmpty());
}

}  // namespace
}  // namespace nearjoin
