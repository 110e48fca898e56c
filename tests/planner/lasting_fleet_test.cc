#include <gtest/gtest.h>

#include "base/arithmetic.h"
#include "planner/planner.h"

namespace nearjoin {
namespace {

TEST(LastingFleetTest, AJobThatUnevenWorkersAcceptBearsTheLossOfTheLargestQuarter) {
  int accepted = 0;
  for (const auto& [large, small] :
       {std::pair(3, 4), std::pair(3, 1), std::pair(6, 2), std::pair(7, 4), std::pair(4, 1)}) {
    std::vector<Machine> machines(large, {1, 200 * kMiB});
    machines.resize(large + small, {1, 80 * kMiB});
    const auto left = std::span(machines).subspan(machines.size() / 4);
    for (uint64_t rows = 100'000; rows < 3'000'000; rows += rows / 8) {
      Plan plan;
      plan.mutable_spec()->set_k(10);
      for (Snapshot* table : {plan.mutable_queries(), plan.mutable_base()}) table->set_dims(64);
      plan.mutable_queries()->set_rows(5000);
      plan.mutable_base()->set_rows(rows);
      try {
        *plan.mutable_fleet() = ChooseLastingFleet(plan, machines);
        *plan.mutable_layout() = Predict(ShapeOf(plan), plan.fleet(), plan.spec().tuning()).layout;
        plan.set_worker_bytes(plan.fleet().memory_bytes());
      } catch (const Error& refusal) {
        EXPECT_EQ(refusal.kind(), ErrorKind::kUsage) << refusal.what();
        continue;
      }
      ++accepted;
      EXPECT_TRUE(CanRunOn(plan, left) || CanBePlannedFor(plan, left))
          << large << "+" << small << ", " << rows;
    }
  }
  EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace nearjoin
