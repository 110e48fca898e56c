// What --where asks of a stripe's rows, as ranks for the kernel's tests.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "join/condition_tests.h"
#include "join/sorted_column.h"

namespace nearjoin {

class RankedCondition {
 public:
  // `rows` are the base's columns that the condition names.
  RankedCondition(std::shared_ptr<const ConditionTests> tests, const arrow::RecordBatch& rows);

  const ConditionTests& tests() const { return *tests_; }
  const std::vector<std::span<const uint32_t>>& ranks() const { return ranks_; }
  std::span<const uint32_t> rank_lists() const { return rank_lists_; }

  // Query by query, and then the sets of PairTest::kAmong.
  std::vector<RankRange> RangesOf(const table::PairFilter::Values& queries) const;

 private:
  void RankLists(const ConditionTests::Column& column, size_t term, const table::PairFilter::Values& rows);
  void AddRanges(const ConditionTests::OfList& test, const table::PairFilter::Values& queries,
                 std::vector<RankRange>& ranges) const;

  std::shared_ptr<const ConditionTests> tests_;
  std::map<size_t, SortedColumn> sorted_;  // By column.
  std::deque<std::vector<uint32_t>> verdicts_;
  std::vector<std::span<const uint32_t>> ranks_;
  std::vector<uint32_t> rank_lists_;
};

}  // namespace nearjoin
