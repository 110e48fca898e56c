#include "partition/assignment.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

TEST(Sieves, NotUnderAThresholdThatIsTightForTheLists) {
  Plan plan;
  plan.mutable_approx()->set_lists(1000);
  plan.mutable_queries()->set_rows(100'000);
  plan.mutable_base()->set_rows(1'000'000);
  plan.mutable_base()->set_dims(384);
  Lists lists;
  lists.mutable_spreads()->resize(1000, 0.7);
  lists.set_rivals(100);
  const auto sieves = [&](JobSpec::Metric metric, double threshold) {
    plan.clear_spec();
    JobSpec& spec = *plan.mutable_spec();
    spec.set_metric(metric);
    metric == JobSpec::L2 ? spec.set_max_distance(threshold) : spec.set_min_score(threshold);
    return Sieves(plan, lists);
  };
  EXPECT_TRUE(Sieves(plan, lists));
  EXPECT_TRUE(sieves(JobSpec::COSINE, 0.7));
  EXPECT_FALSE(sieves(JobSpec::COSINE, 0.95));
  EXPECT_TRUE(sieves(JobSpec::L2, 0.8));
  EXPECT_FALSE(sieves(JobSpec::L2, 0.3));
  EXPECT_TRUE(sieves(JobSpec::DOT, 0.95));
}

}  // namespace
}  // namespace nearjoin
