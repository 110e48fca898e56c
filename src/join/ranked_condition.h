// What --where asks of a stripe's rows, as the kernel's tests of ranks.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "join/sorted_column.h"
#include "kernel/pair_condition.h"
#include "table/filter/pair_filter.h"

namespace nearjoin {

class RankedCondition {
 public:
  // `rows` are the base's columns that the condition names.
  RankedCondition(table::PairFilter filter, const arrow::RecordBatch& rows);

  const table::PairFilter& filter() const { return filter_; }
  const std::vector<std::span<const uint32_t>>& ranks() const { return ranks_; }
  // Null if the condition is only on the score.
  const PairTest* test() const { return ranges_ > 0 ? &test_ : nullptr; }

  uint32_t ranges_per_query() const { return ranges_; }
  // Query by query.
  std::vector<RankRange> RangesOf(const table::PairFilter::Values& queries) const;

 private:
  struct Column {
    arrow::compute::Expression values;
    SortedColumn sorted;
    uint32_t number;
  };

  struct OfQuery {
    table::Filter filter;
    uint32_t range;
  };
  struct OfBoth {
    const SortedColumn* column;
    arrow::compute::Expression of_query;
    // The outcomes that it covers.
    size_t first;
    size_t end;
    uint32_t range;
  };

  PairTest Translate(const table::PairClause& clause, const table::PairFilter::Values& rows);
  PairTest Translate(const table::PairComparison& comparison, const table::PairFilter::Values& rows);
  PairTest NewTest(size_t column) { return {PairTest::kRank, {}, static_cast<uint32_t>(column), ranges_++}; }

  table::PairFilter filter_;
  std::deque<Column> columns_;
  std::deque<std::vector<uint32_t>> verdicts_;  // Of the parts that need only the base, as ranks: 1 or 0.
  // The ranges of each kind of clause. Any other is empty for all queries.
  std::vector<OfQuery> of_query_;
  std::vector<uint32_t> of_base_;
  std::vector<OfBoth> of_both_;
  std::vector<std::span<const uint32_t>> ranks_;
  uint32_t ranges_ = 0;
  PairTest test_;
};

}  // namespace nearjoin
