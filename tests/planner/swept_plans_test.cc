// The steps of joins that probe and have an elevator, as the planner lays them out.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "join/many_matches.h"
#include "join/query_sample.h"
#include "plan/steps.h"
#include "planner/planner.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

struct Shape {
  uint64_t queries;
  uint64_t base_rows;
  uint32_t lists;
  uint32_t workers;
  uint64_t memory_mib;
  uint64_t scratch_mib;
};

Plan PlanOf(const Shape& shape) {
  constexpr uint64_t kFileRows = 65'536;
  Plan plan;
  plan.set_state_url("/state");
  plan.mutable_spec()->set_k(20);
  plan.mutable_spec()->set_recall(0.95);
  for (const auto& [table, rows] :
       {std::pair{plan.mutable_queries(), shape.queries}, {plan.mutable_base(), shape.base_rows}}) {
    table->set_dims(256);
    DataFile file;
    file.set_rows(kFileRows);
    while (table->rows() < rows) AppendFile(*table, file);
    table->set_attribute_bytes(8 * table->rows());
  }
  plan.mutable_approx()->set_lists(shape.lists);
  Fleet& fleet = *plan.mutable_fleet();
  fleet.set_workers(shape.workers);
  fleet.set_threads(1);
  fleet.set_memory_bytes(shape.memory_mib * kMiB);
  fleet.set_scratch_bytes(shape.scratch_mib * kMiB);
  LayOut(plan);
  EXPECT_TRUE(plan.layout().has_elevator());
  return plan;
}

bool QueriesAwaitTraining(const Plan& plan) {
  return std::ranges::count(StepAt(plan, *FindStep(plan, Step::READ_QUERIES)).after(),
                            *FindStep(plan, Step::TRAIN)) > 0;
}

TEST(SweptPlans, QueriesAreReadDuringTheTrainingUnlessTheyWouldCrowdIt) {
  EXPECT_FALSE(QueriesAwaitTraining(PlanOf({120'000'000, 1'500'000'000, 53'027, 356, 3187, 19'456})));
  EXPECT_TRUE(QueriesAwaitTraining(PlanOf({300'000'000, 1'500'000'000, 53'027, 356, 3187, 40'000})));
}

TEST(SweptPlans, EachBlockOfTheSampleIsOneSpanAndAllAreOpenAtOnce) {
  const Plan plan = PlanOf({1'000'000, 12'000'000, 8000, 24, 400, 4000});
  const Step& step = StepAt(plan, *FindStep(plan, Step::ANSWER_SAMPLE));
  EXPECT_LT(ExpectedSampleSize(plan) / step.tasks(), SpanRowsWithProbes(plan, Step::ANSWER_SAMPLE) * 7 / 8);
  EXPECT_LE(step.tasks(), plan.fleet().workers() * step.tasks_per_worker());
}

}  // namespace
}  // namespace nearjoin
