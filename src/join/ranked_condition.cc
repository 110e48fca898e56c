#include "join/ranked_condition.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "kernel/prepare/rank_set.h"

namespace nearjoin {

using Values = table::PairFilter::Values;

namespace {

// For each value, the ranks of the rows that equal it.
std::vector<RankRange> RanksEqualTo(const SortedColumn& sorted, const arrow::Array& values) {
  constexpr int64_t kAtOnce = 1 << 14;
  std::vector<RankRange> ranges;
  ranges.reserve(values.length());
  for (int64_t first = 0; first < values.length(); first += kAtOnce) {
    for (const SortedColumn::Borders& borders : sorted.Locate(values.Slice(first, kAtOnce)))
      ranges.push_back({borders[table::kEqual], borders[table::kGreater] - borders[table::kEqual]});
  }
  return ranges;
}

// Those of a row's elements that some row equals, in ascending order.
std::vector<RankRange> SetOf(const table::Lists& lists, int64_t row, std::span<const RankRange> of_elements) {
  std::vector<RankRange> set;
  for (const int64_t place : lists.PlacesOf(row)) {
    if (of_elements[place].count > 0) set.push_back(of_elements[place]);
  }
  std::ranges::sort(set, {}, &RankRange::first);
  return set;
}

void RequireFewElements(size_t count) {
  if (count <= INT32_MAX) return;
  throw Error(ErrorKind::kUsage, "the lists that --where looks IN have too many elements",
              "raise --stripes, or lower --block-rows");
}

}  // namespace

RankedCondition::RankedCondition(std::shared_ptr<const ConditionTests> tests, const arrow::RecordBatch& rows)
    : tests_(std::move(tests)) {
  const Values values = tests_->filter->ValuesOf(table::Term::kBase, rows);
  while (ranks_.size() < tests_->columns.size()) {
    const ConditionTests::Column& column = tests_->columns[ranks_.size()];
    if (column.lists) {
      RankLists(column, *column.lists, values);
      continue;
    }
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

// Equal elements all take the first of their ranks.
void RankedCondition::RankLists(const ConditionTests::Column& column, size_t term, const Values& rows) {
  const table::Lists lists(*rows.of_terms[term]);
  const auto elements = rows.Of(column.values, term, lists);
  const size_t most = rank_lists_.size() + rows.rows + elements->length();
  RequireFewElements(most);
  const auto equal = RanksEqualTo(sorted_.try_emplace(ranks_.size(), elements).first->second, *elements);
  rank_lists_.reserve(most);
  std::vector<uint32_t>& bits = verdicts_.emplace_back(rows.rows);
  std::vector<uint32_t>& starts = verdicts_.emplace_back(rows.rows);
  std::vector<uint32_t>& states = verdicts_.emplace_back(rows.rows, ConditionTests::kWithoutNulls);
  for (int64_t row = 0; row < rows.rows; ++row) {
    const std::vector<RankRange> set = SetOf(lists, row, equal);
    starts[row] = rank_lists_.size();
    rank_lists_.push_back(set.size());
    for (const RankRange range : set) {
      rank_lists_.push_back(range.first);
      bits[row] |= RankBit(range.first);
    }
    if (lists.IsEmpty(row)) states[row] = ConditionTests::kEmpty;
    if (lists.HasNull(row)) states[row] = ConditionTests::kNullOrWithNulls;
  }
  ranks_.insert(ranks_.end(), {bits, starts, states});
}

void RankedCondition::AddRanges(const ConditionTests::OfList& test, const Values& queries,
                                std::vector<RankRange>& ranges) const {
  const SortedColumn& sorted = sorted_.at(test.column);
  const auto place_of = [&](int64_t query) { return query * tests_->ranges + test.range; };
  if (!test.query_lists) {
    const auto values = queries.Of(test.of_query);
    const std::vector<RankRange> equal = RanksEqualTo(sorted, *values);
    for (int64_t query = 0; query < queries.rows; ++query) {
      ranges[place_of(query)] = equal[query];
      const uint32_t last = values->IsNull(query) ? ConditionTests::kEmpty : ConditionTests::kWithoutNulls;
      if (test.is_negated) ranges[place_of(query) + 1] = {0, last + 1};
    }
    return;
  }
  const table::Lists lists(*queries.of_terms[*test.query_lists]);
  const auto equal = RanksEqualTo(sorted, *queries.Of(test.of_query, *test.query_lists, lists));
  RequireFewElements(ranges.size() + (kernel::RankSet::kEntriesPerRange + 1) * equal.size());
  for (int64_t query = 0; query < queries.rows; ++query) {
    kernel::RankSet::Append(SetOf(lists, query, equal), sorted.null_rank(), place_of(query), ranges);
    if (test.is_negated && !lists.HasNull(query))
      ranges[place_of(query) + 1] = {0, lists.IsEmpty(query) ? RankRange::kEvery : sorted.null_rank()};
  }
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
  for (const ConditionTests::OfList& test : tests_->of_lists) AddRanges(test, queries, ranges);
  return ranges;
}

}  // namespace nearjoin
