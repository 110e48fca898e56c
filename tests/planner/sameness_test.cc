#include "planner/sameness.h"

#include <gtest/gtest.h>

#include <functional>

namespace nearjoin {
namespace {

bool Renames(const std::function<void(Plan&)>& change) {
  Plan plan;
  plan.mutable_layout()->set_exchanges_base(true);
  plan.mutable_layout()->set_deals_early(true);
  const uint64_t name = NameOfStripes(plan);
  change(plan);
  return NameOfStripes(plan) != name;
}

TEST(Sameness, AFieldCountsUnlessItIsExcepted) {
  EXPECT_TRUE(Renames([](Plan& plan) { plan.mutable_layout()->set_most_stripe_rows(1); }));
  EXPECT_TRUE(Renames([](Plan& plan) { plan.mutable_spec()->mutable_tuning()->set_branches(2); }));
  EXPECT_TRUE(
      Renames([](Plan& plan) { plan.mutable_layout()->mutable_unknown_fields()->AddVarint(999, 1); }));
  EXPECT_FALSE(Renames([](Plan& plan) { plan.mutable_fleet()->set_workers(3); }));
  EXPECT_FALSE(Renames([](Plan& plan) { plan.mutable_spec()->set_out("/other"); }));
}

}  // namespace
}  // namespace nearjoin
