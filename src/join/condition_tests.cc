#include "join/condition_tests.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "base/shared_by_key.h"
#include "plan/condition.h"

namespace nearjoin {
namespace {

using table::PairClause;

constexpr size_t kBytesAtOnce = 4 * kMiB;
// So little is small beside what any search holds of a query.
constexpr size_t kUsualQueryBytes = 96;
constexpr size_t kTermBytes = 16;
constexpr size_t kElementBytes = 64;  // Of a list that becomes a RankSet.

}  // namespace

std::shared_ptr<const ConditionTests> ConditionTests::Of(const Plan& plan) {
  const auto bound = ConditionOf(plan.spec(), plan.queries(), plan.base());
  if (!bound) return nullptr;
  // The tests hold their filter, so no other gets its address while they last.
  return SharedByKey<ConditionTests>(std::format("{}", static_cast<const void*>(bound.get())),
                                     [&] { return std::make_shared<ConditionTests>(bound); });
}

ConditionTests::ConditionTests(std::shared_ptr<const table::PairFilter> bound) : filter(std::move(bound)) {
  const table::PairClauses clauses = ClausesOf(filter->parsed());
  test = Translate(clauses.of_rows);
  for (const table::PairComparison& term : clauses.of_score) {
    const auto aligned = filter->Align(term, room_);
    of_score.push_back({term.outcomes, aligned ? std::optional(aligned->second) : std::nullopt});
  }
}

size_t ConditionTests::QueriesAtOnce(size_t queries, const arrow::RecordBatch& columns) const {
  size_t list_bytes = 0;
  for (const OfList& each : of_lists) {
    if (!each.query_lists) continue;
    const auto column = static_cast<int>(filter->parsed().terms[*each.query_lists].column);
    list_bytes += table::Lists(*columns.column(column)).elements()->length() * kElementBytes;
  }
  const size_t each = sizeof(double) + ranges * sizeof(RankRange) + of_score.size() * sizeof(MeritRange) +
                      filter->parsed().CountComputed(table::Term::kQuery) * kTermBytes +
                      list_bytes / (queries + 1);
  return SizeOf("queries of a condition at once", queries / 4 + 1,
                DivideUp(std::max(kBytesAtOnce, queries * kUsualQueryBytes + list_bytes / 8), each));
}

PairTest ConditionTests::Translate(const PairClause& clause) {
  switch (clause.kind) {
    case PairClause::kOfQuery:
      of_query.push_back({filter->PartOf(clause.condition, room_), ranges});
      return NewTest(0);
    case PairClause::kOfBase:
      columns.push_back({filter->PartOf(clause.condition, room_)});
      of_base.push_back(ranges);
      return NewTest(columns.size() - 1);
    case PairClause::kOfBoth:
      return Translate(clause.comparison);
    default:
      PairTest series{clause.kind == PairClause::kAll ? PairTest::kAll : PairTest::kAny};
      for (const PairClause& part : clause.parts) series.parts.push_back(Translate(part));
      return series;
  }
}

// It takes a test for each run of outcomes.
PairTest ConditionTests::Translate(const table::PairComparison& comparison) {
  const auto aligned = filter->Align(comparison, room_);
  if (!aligned) return NewTest(0);
  const auto& [subject, other] = *aligned;
  const bool has_lists = comparison.lists == table::PairComparison::kSubject;
  const auto lists = has_lists ? std::optional(comparison.subject.column) : std::nullopt;
  const auto is_it = [&](const Column& known) {
    return !known.verdict && known.values == subject && known.lists == lists;
  };
  const size_t column = std::ranges::find_if(columns, is_it) - columns.begin();
  if (column == columns.size())
    columns.resize(column + (has_lists ? 3 : 1), {.values = subject, .lists = lists});
  if (comparison.lists != table::PairComparison::kNeither) return TranslateIn(comparison, column, other);
  const size_t possible = arrow::is_floating(subject.type()->id()) ? table::kOutcomes : table::kUnordered;
  PairTest any{PairTest::kAny};
  for (size_t first = 0, end = 0; first < possible; first = ++end) {
    while (end < possible && comparison.outcomes[end]) ++end;
    if (end == first) continue;
    of_both.push_back({column, other, first, end, ranges});
    any.parts.push_back(NewTest(column));
  }
  return any.parts.size() == 1 ? any.parts[0] : any;
}

PairTest ConditionTests::TranslateIn(const table::PairComparison& comparison, size_t column,
                                     const arrow::compute::Expression& of_query) {
  const bool is_of_query = comparison.lists == table::PairComparison::kOther;
  const bool is_negated = !comparison.outcomes[table::kEqual];
  of_lists.push_back({column, of_query, is_of_query ? std::optional(comparison.other.column) : std::nullopt,
                      is_negated, ranges});
  PairTest search = NewTest(column);
  search.kind = is_of_query ? PairTest::kAmong : PairTest::kInList;
  search.is_negated = is_negated;
  return is_negated ? PairTest{PairTest::kAll, {NewTest(is_of_query ? column : column + 2), search}} : search;
}

}  // namespace nearjoin
