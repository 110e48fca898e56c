// What --where asks, as the kernel's tests and bounds on the score. It knows no rows, so all of a worker's
// stripes and blocks share it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kernel/pair_condition.h"
#include "plan/plan.pb.h"
#include "table/filter/pair_filter.h"

namespace nearjoin {

class ConditionTests {
 public:
  // What gives each base row a rank: a verdict, which is 1 or 0, or else the order of some values.
  // A term's lists take three columns: the two of PairTest::kInList, and one of ListStates.
  struct Column {
    std::optional<table::PairFilter::Part> verdict;
    arrow::compute::Expression values;
    std::optional<size_t> lists;  // The term whose elements the values are.
  };
  enum ListState : uint32_t { kEmpty, kWithoutNulls, kNullOrWithNulls };
  struct OfQuery {
    table::PairFilter::Part part;
    uint32_t range;
  };
  struct OfBoth {
    size_t column;
    arrow::compute::Expression of_query;
    // The outcomes that it covers.
    size_t first;
    size_t end;
    uint32_t range;
  };
  // NOT IN has a second range, of the rows for which it is not null.
  struct OfList {
    size_t column;
    arrow::compute::Expression of_query;
    std::optional<size_t> query_lists;  // That term, unless the base has the lists.
    bool is_negated;
    uint32_t range;
  };
  struct OfScore {
    table::Outcomes outcomes;
    std::optional<arrow::compute::Expression> bound;  // Empty if it is always null.
  };

  // Null without --where.
  static std::shared_ptr<const ConditionTests> Of(const Plan& plan);
  explicit ConditionTests(std::shared_ptr<const table::PairFilter> bound);

  // Each query has values and ranges of its own. So many of these may have them at once. `columns` are
  // those that the condition names.
  size_t QueriesAtOnce(size_t queries, const arrow::RecordBatch& columns) const;

  std::shared_ptr<const table::PairFilter> filter;
  std::vector<Column> columns;
  // The ranges of each kind of clause. Any other is empty for all queries.
  std::vector<OfQuery> of_query;
  std::vector<uint32_t> of_base;
  std::vector<OfBoth> of_both;
  std::vector<OfList> of_lists;
  uint32_t ranges = 0;  // Of each query. It is 0 if the condition is only on the score.
  PairTest test;
  std::vector<OfScore> of_score;

 private:
  PairTest Translate(const table::PairClause& clause);
  PairTest Translate(const table::PairComparison& comparison);
  PairTest TranslateIn(const table::PairComparison& comparison, size_t column,
                       const arrow::compute::Expression& of_query);
  PairTest NewTest(size_t column) { return {PairTest::kRank, {}, static_cast<uint32_t>(column), ranges++}; }

  table::FilterRoom room_;
};

}  // namespace nearjoin
