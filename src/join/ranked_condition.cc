#include "join/ranked_condition.h"

#include <utility>

namespace nearjoin {

using Values = table::PairFilter::Values;

RankedCondition::RankedCondition(std::shared_ptr<const ConditionTests> tests, const arrow::RecordBatch& rows)
    : tests_(std::move(tests)) {
  const Values values = tests_->filter->ValuesOf(table::Term::kBase, rows);
  for (const ConditionTests::Column& column : tests_->columns) {
    if (!column.verdict) {
      ranks_.emplace_back(sorted_.try_emplace(ranks_.size(), values.Of(column.values)).first->second.ranks());
      continue;
    }
    const auto passes = column.verdict->Evaluate(values);
    std::vector<uint32_t>& verdicts = verdicts_.emplace_back(values.rows);
    for (int64_t row = 0; row < values.rows; ++row) verdicts[row] = passes->Value(row) ? 1 : 0;
    ranks_.emplace_back(verdicts);
  }
  // Tests that need no row still name the first column.
  if (ranks_.empty() && tests_->ranges > 0) ranks_.emplace_back(verdicts_.emplace_back(values.rows));
}

std::vector<RankRange> RankedCondition::RangesOf(const Values& queries) const {
  const uint32_t each = tests_->ranges;
  std::vector<RankRange> ranges(queries.rows * each);
  const auto fill = [&](uint32_t range, const auto& range_of) {
    for (int64_t query = 0; query < queries.rows; ++query) ranges[query * each + range] = range_of(query);
  };
  for (const auto& [part, range] : tests_->of_query) {
    const auto passes = part.Evaluate(queries);
    fill(range, [&](int64_t query) { return RankRange{0, passes->Value(query) ? RankRange::kEvery : 0}; });
  }
  for (const uint32_t range : tests_->of_base) fill(range, [](int64_t) { return RankRange{1, 1}; });
  for (const ConditionTests::OfBoth& test : tests_->of_both) {
    const auto borders = sorted_.at(test.column).Locate(queries.Of(test.of_query));
    fill(test.range, [&](int64_t query) {
      return RankRange{borders[query][test.first], borders[query][test.end] - borders[query][test.first]};
    });
  }
  return ranges;
}

}  // namespace nearjoin
