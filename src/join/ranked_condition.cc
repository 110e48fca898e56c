#include "join/ranked_condition.h"

#include <algorithm>
#include <utility>

namespace nearjoin {

using table::PairClause;
using table::Term;
using Values = table::PairFilter::Values;

RankedCondition::RankedCondition(table::PairFilter filter, const arrow::RecordBatch& rows)
    : filter_(std::move(filter)),
      test_(Translate(ClausesOf(filter_.parsed()).of_rows, filter_.ValuesOf(Term::kBase, rows))) {
  // Tests that need no row still name the first column.
  if (ranks_.empty() && ranges_ > 0) ranks_.emplace_back(verdicts_.emplace_back(rows.num_rows()));
}

PairTest RankedCondition::Translate(const PairClause& clause, const Values& rows) {
  switch (clause.kind) {
    case PairClause::kOfQuery:
      of_query_.push_back({filter_.Part(clause.condition, Term::kQuery), ranges_});
      return NewTest(0);
    case PairClause::kOfBase: {
      const auto passes = filter_.Part(clause.condition, Term::kBase).Evaluate(rows.of_terms, rows.rows);
      std::vector<uint32_t>& verdicts = verdicts_.emplace_back(rows.rows);
      of_base_.push_back(ranges_);
      for (int64_t row = 0; row < rows.rows; ++row) verdicts[row] = passes->Value(row) ? 1 : 0;
      ranks_.emplace_back(verdicts);
      return NewTest(ranks_.size() - 1);
    }
    case PairClause::kOfBoth:
      return Translate(clause.comparison, rows);
    default:
      PairTest series{clause.kind == PairClause::kAll ? PairTest::kAll : PairTest::kAny};
      for (const PairClause& part : clause.parts) series.parts.push_back(Translate(part, rows));
      return series;
  }
}

// It takes a test for each run of outcomes.
PairTest RankedCondition::Translate(const table::PairComparison& comparison, const Values& rows) {
  const auto aligned = filter_.Align(comparison);
  if (!aligned) return NewTest(0);
  const auto& [of_base, of_query] = *aligned;
  auto column = std::ranges::find(columns_, of_base, &Column::values);
  if (column == columns_.end()) {
    column = columns_.insert(column, {of_base, SortedColumn(filter_.Evaluate(of_base, rows)),
                                      static_cast<uint32_t>(ranks_.size())});
    ranks_.emplace_back(column->sorted.ranks());
  }
  const size_t possible = arrow::is_floating(of_base.type()->id()) ? table::kOutcomes : table::kUnordered;
  PairTest any{PairTest::kAny};
  for (size_t first = 0, end = 0; first < possible; first = ++end) {
    while (end < possible && comparison.outcomes[end]) ++end;
    if (end == first) continue;
    of_both_.push_back({&column->sorted, of_query, first, end, ranges_});
    any.parts.push_back(NewTest(column->number));
  }
  return any.parts.size() == 1 ? any.parts[0] : any;
}

std::vector<RankRange> RankedCondition::RangesOf(const Values& queries) const {
  std::vector<RankRange> ranges(queries.rows * ranges_);
  const auto fill = [&](uint32_t range, const auto& range_of) {
    for (int64_t query = 0; query < queries.rows; ++query) ranges[query * ranges_ + range] = range_of(query);
  };
  for (const auto& [filter, range] : of_query_) {
    const auto passes = filter.Evaluate(queries.of_terms, queries.rows);
    fill(range, [&](int64_t query) { return RankRange{0, passes->Value(query) ? RankRange::kEvery : 0}; });
  }
  for (const uint32_t range : of_base_) fill(range, [](int64_t) { return RankRange{1, 1}; });
  for (const OfBoth& test : of_both_) {
    const auto borders = test.column->Locate(filter_.Evaluate(test.of_query, queries));
    fill(test.range, [&](int64_t query) {
      return RankRange{borders[query][test.first], borders[query][test.end] - borders[query][test.first]};
    });
  }
  return ranges;
}

}  // namespace nearjoin
