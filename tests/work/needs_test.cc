#include "work/needs.h"

#include <gtest/gtest.h>

#include "table/snapshot.h"

namespace nearjoin {
namespace {

TEST(Needs, ConsecutiveBlocksCoverEachQueryOnce) {
  constexpr uint32_t kBlockRows = 40;
  Plan plan;
  plan.mutable_layout()->set_block_rows(kBlockRows);
  // The gap stands for rows that a filter has ruled out.
  for (const RowRange& range : {RangeOf(0, 100), RangeOf(100, 1), RangeOf(500, 80)})
    *plan.add_query_ranges() = range;
  plan.add_steps()->set_kind(Step::READ_QUERIES);
  Step& scoring = *plan.add_steps();
  scoring.set_kind(Step::SCORE);
  scoring.set_pass(0);
  scoring.set_writes_result(true);
  scoring.set_tasks(BlocksOf(plan));
  ASSERT_EQ(scoring.tasks(), 3 + 1 + 2);

  const Needs needs(plan);
  std::vector<std::pair<uint32_t, uint64_t>> selected;  // A reading task, and a position from its product.
  for (uint32_t block = 0; block < scoring.tasks(); ++block) {
    Task task;
    task.set_step(1);
    task.set_index(block);
    const Need need = needs.Of(task, {}).at(0);
    const Selection::Range& keys = need.selection.ranges(0);
    EXPECT_LT(keys.last() - keys.first(), kBlockRows);
    for (uint64_t key = keys.first(); key <= keys.last(); ++key) selected.emplace_back(need.tasks.at(0), key);
  }

  std::vector<std::pair<uint32_t, uint64_t>> all;
  for (uint32_t task = 0; const RowRange& range : plan.query_ranges()) {
    for (uint64_t row = 0; row < range.count(); ++row) all.emplace_back(task, range.first() + row);
    ++task;
  }
  EXPECT_EQ(selected, all);
}

TEST(Needs, EachBlockFindsAllItsQueriesInOneBundle) {
  constexpr uint32_t kBlocks = 23;
  Plan plan;
  plan.mutable_layout()->set_block_rows(1);
  plan.mutable_layout()->set_groups_queries(true);
  plan.mutable_layout()->set_query_bundles(5);
  for (const auto& [kind, tasks] :
       {std::pair{Step::READ_QUERIES, 3U}, {Step::BUNDLE_QUERIES, 5U}, {Step::SCORE, kBlocks}}) {
    plan.add_steps()->set_kind(kind);
    plan.mutable_steps()->rbegin()->set_tasks(tasks);
  }
  plan.mutable_steps(2)->set_pass(0);
  plan.mutable_steps(2)->set_writes_result(true);
  Broadcasts broadcasts;
  broadcasts.query_deal =
      std::make_shared<const Deal>(Deal::Make({{500, 3, 0, 70, 900, 41}, {0, 0, 0, 0, 0, 0}}, kBlocks, 1));

  const Needs needs(plan);
  const auto need_of = [&](uint32_t step, uint32_t index) {
    Task task;
    task.set_step(step);
    task.set_index(index);
    return needs.Of(task, broadcasts).at(0);
  };
  for (uint32_t block = 0; block < kBlocks; ++block) {
    const Need queries = need_of(2, block);
    ASSERT_EQ(queries.step, 1);
    ASSERT_EQ(queries.tasks.size(), 1);
    const Need bundle = need_of(1, queries.tasks[0]);
    EXPECT_EQ(bundle.tasks.size(), 3);
    EXPECT_LE(bundle.selection.ranges(0).first(), queries.selection.ranges(0).first());
    EXPECT_GE(bundle.selection.ranges(0).last(), queries.selection.ranges(0).last());
  }
}

}  // namespace
}  // namespace nearjoin
