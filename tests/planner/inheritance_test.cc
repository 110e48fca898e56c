#include "planner/inheritance.h"

#include <gmock/gmock.h>

#include <functional>
#include <set>

#include "plan/heritage.h"
#include "plan/steps.h"
#include "planner/planner.h"
#include "planner/step_list.h"

namespace nearjoin {
namespace {

constexpr uint32_t kStripes = 24;

// An exact join with one block.
Plan PlanWith(uint32_t passes, bool carries_columns, const Heritage& outline = {}) {
  Plan plan;
  for (Snapshot* table : {plan.mutable_queries(), plan.mutable_base()}) {
    table->set_rows(100);
    table->set_dims(2);
    table->add_files()->set_rows(100);
  }
  if (carries_columns) plan.mutable_spec()->mutable_base()->add_columns("tag");
  *plan.mutable_heritage() = outline;
  plan.mutable_fleet()->set_workers(2);
  plan.mutable_fleet()->set_threads(1);
  Layout& layout = *plan.mutable_layout();
  layout.set_exchanges_base(true);
  layout.set_groups_queries(true);
  layout.set_arranging_lists(8);
  layout.set_passes(passes);
  layout.set_stripes(kStripes / passes);
  layout.set_regions(2);
  layout.set_fewest_workers(1);
  layout.set_chunk_rows(100);
  layout.set_range_rows(100);
  layout.set_block_rows(100);
  ListJoinSteps(plan);
  return plan;
}

Progress ScoredUpTo(const Plan& plan, uint32_t last) {
  Progress progress;
  for (uint32_t step = *FindStep(plan, Step::SCORE); step <= last; ++step) {
    Receipt& receipt = *progress.add_receipts();
    receipt.mutable_task()->set_step(step);
    if (StepAt(plan, step).writes_result()) receipt.add_parts()->set_path(std::to_string(step));
  }
  return progress;
}

std::set<std::pair<Step::Kind, uint32_t>> StripesMet(const Plan& plan, const auto& receipts) {
  std::set<std::pair<Step::Kind, uint32_t>> met;
  for (const Receipt& receipt : receipts) {
    const Step& step = StepAt(plan, receipt.task().step());
    for (uint32_t index = 0; !step.writes_result() && index < plan.layout().stripes(); ++index)
      met.emplace(step.kind(), step.pass() * plan.layout().stripes() + index);
  }
  return met;
}

TEST(Inheritance, ABlockSkipsOnlyStripesThatItHasMetAndAllOfThemIfPassesAreSplit) {
  for (const bool carries_columns : {false, true}) {
    for (const uint32_t before : {1, 2, 3, 4, 8}) {
      const Plan plan = PlanWith(before, carries_columns);
      for (int last = static_cast<int>(*FindStep(plan, Step::SCORE)); last + 1 < plan.steps_size(); ++last) {
        const Progress progress = ScoredUpTo(plan, last);
        const Inheritance inheritance(plan, progress);
        for (const uint32_t after : {1, 2, 3, 4, 6, 8, 12, 24}) {
          SCOPED_TRACE(testing::Message() << before << " to " << after << " passes, at step " << last);
          Plan next = PlanWith(after, carries_columns, inheritance.Outline(inheritance.LikenessWith(after)));
          inheritance.HandTo(next);
          const auto met = StripesMet(plan, progress.receipts());
          const auto skipped = StripesMet(next, InheritedReceipts(next));
          EXPECT_TRUE(after % before == 0 ? met == skipped : std::ranges::includes(met, skipped));
          for (const Receipt& receipt : InheritedReceipts(next))
            EXPECT_FALSE(StepAt(next, receipt.task().step()).writes_result() || receipt.parts_size() > 0);
        }
      }
    }
  }
}

TEST(Inheritance, AFinishedBlockHandsOnThePartsOfAllItsPassesThroughEveryRevision) {
  const Plan first = PlanWith(3, true);
  const Progress all = ScoredUpTo(first, first.steps_size() - 1);
  Plan second = PlanWith(2, true);
  Inheritance(first, all).HandTo(second);
  // A late worker has done the block again, but for its last pass.
  const Progress some = ScoredUpTo(second, second.steps_size() - 2);
  Plan third = PlanWith(1, true);
  Inheritance(second, some).HandTo(third);
  ASSERT_EQ(third.heritage().finished_size(), 1);
  EXPECT_EQ(third.heritage().finished(0).parts_size(), 3);
}

TEST(Inheritance, AJobWithAnEmptyBaseHasNoStripesToKeep) {
  Plan plan = PlanWith(1, false);
  plan.mutable_spec()->set_k(1);
  plan.clear_base();
  plan.clear_steps();
  ListJoinSteps(plan);
  ASSERT_EQ(plan.layout().stripes(), 0);
  int revisions = 0;
  const Machine machine{.threads = 1, .memory_bytes = 1 << 30};
  ListRevisions(plan, ScoredUpTo(plan, plan.steps_size() - 1), {&machine, 1},
                [&](const Plan& /*next*/) { ++revisions; });
  EXPECT_GT(revisions, 0);
}

TEST(Inheritance, NothingIsInheritedAcrossOtherListsAndNoAnswersAcrossOtherStripes) {
  const Plan plan = PlanWith(2, false);
  const auto inherited = [&](int steps_left, const std::function<void(Layout&)>& change) {
    const Progress progress = ScoredUpTo(plan, plan.steps_size() - 1 - steps_left);
    Plan next = plan;
    change(*next.mutable_layout());
    Inheritance(plan, progress).HandTo(next);
    return InheritedReceipts(next).size();
  };
  EXPECT_EQ(inherited(0, [](Layout& layout) { layout.set_arranging_lists(9); }), 0);
  EXPECT_EQ(inherited(0, [](Layout& layout) { layout.set_regions(3); }), 4);
  EXPECT_EQ(inherited(1, [](Layout& layout) { layout.set_regions(3); }), 0);
  EXPECT_EQ(inherited(1, [](Layout& layout) { layout.set_copies(2); }), 3);
}

}  // namespace
}  // namespace nearjoin
