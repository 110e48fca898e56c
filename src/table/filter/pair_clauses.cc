#include "table/filter/pair_clauses.h"

#include <map>
#include <utility>

#include "base/error.h"

namespace nearjoin::table {
namespace {

// A set of Term::Side.
enum Sides : unsigned {
  kNone = 0,
  kQuery = 1 << Term::kQuery,
  kBase = 1 << Term::kBase,
  kScore = 1 << Term::kScore
};

Outcomes OutcomesOf(std::string_view comparison, bool is_mirrored) {
  if (comparison == "not_equal") return ~Outcomes().set(kEqual);
  return Outcomes()
      .set(is_mirrored ? kGreater : kLess, comparison.starts_with("less"))
      .set(is_mirrored ? kLess : kGreater, comparison.starts_with("greater"))
      .set(kEqual, comparison.ends_with("equal"));
}

class Sorter {
 public:
  explicit Sorter(const ParsedPairFilter& parsed) : parsed_(parsed) {}

  PairClauses Sort() && {
    PairClause of_rows = ClauseOf(parsed_.filter.condition, /*is_negated=*/false, /*must_hold=*/true);
    return {std::move(of_rows), std::move(of_score_)};
  }

 private:
  unsigned SidesOf(const Operand& operand) const {
    return operand.kind == Operand::kColumn ? 1U << parsed_.terms[operand.column].side : kNone;
  }

  unsigned SidesOf(const Condition& condition) const {
    unsigned sides = kNone;
    for (const Condition& part : condition.parts) sides |= SidesOf(part);
    for (const Operand& operand : condition.operands) sides |= SidesOf(operand);
    return sides;
  }

  // `must_hold` is true if only ANDs lie above the condition.
  PairClause ClauseOf(const Condition& condition, bool is_negated, bool must_hold) {
    const unsigned sides = SidesOf(condition);
    if (sides <= kBase) {
      return {.kind = sides == kBase ? PairClause::kOfBase : PairClause::kOfQuery,
              .condition = is_negated ? Condition{Condition::kNot, {condition}} : condition};
    }
    if (condition.kind == Condition::kNot) return ClauseOf(condition.parts[0], !is_negated, must_hold);
    if (condition.kind == Condition::kIn) return SeriesOf(AlternativesIn(condition), is_negated, must_hold);
    if (!condition.parts.empty()) return SeriesOf(condition, is_negated, must_hold);

    const std::vector<Operand>& operands = condition.operands;
    const bool has_lists = condition.kind == Condition::kInList;
    if (sides >= kScore && (!must_hold || has_lists || sides > (kScore | kQuery) ||
                            SidesOf(operands.front()) == SidesOf(operands.back()))) {
      throw Error(ErrorKind::kUsage,
                  "--where may compare the score only with a constant or a query's column, in terms that are "
                  "joined to the rest by AND",
                  "as in: score < query.positive * 0.95 AND (base.lang = 'en' OR base.lang = query.lang)");
    }
    const bool is_mirrored = SidesOf(operands[0]) < SidesOf(operands[1]);
    const Outcomes outcomes = OutcomesOf(has_lists ? "equal" : condition.comparison, is_mirrored);
    PairComparison comparison{operands[is_mirrored ? 1 : 0], operands[is_mirrored ? 0 : 1],
                              is_negated ? ~outcomes : outcomes};
    if (has_lists) comparison.lists = is_mirrored ? PairComparison::kSubject : PairComparison::kOther;
    if (sides < kScore) return {.kind = PairClause::kOfBoth, .comparison = std::move(comparison)};
    of_score_.push_back(std::move(comparison));
    return {};
  }

  // The items that need no more tables than the subject does stay in a list.
  Condition AlternativesIn(const Condition& in) const {
    const Operand& subject = in.operands[0];
    Condition any{Condition::kOr};
    std::map<unsigned, std::vector<Operand>> lists;
    for (const Operand& item : std::span(in.operands).subspan(1)) {
      if (const unsigned sides = SidesOf(subject) | SidesOf(item); sides <= kBase) {
        lists.try_emplace(sides, 1, subject).first->second.push_back(item);
      } else {
        any.parts.push_back(
            {.kind = Condition::kCompare, .operands = {subject, item}, .comparison = "equal"});
      }
    }
    for (auto& [sides, list] : lists)
      any.parts.push_back({.kind = Condition::kIn, .operands = std::move(list)});
    return any;
  }

  // The parts that need only one table become one part for each.
  PairClause SeriesOf(const Condition& series, bool is_negated, bool must_hold) {
    if (series.parts.size() == 1) return ClauseOf(series.parts[0], is_negated, must_hold);
    PairClause clause{(series.kind == Condition::kAnd) != is_negated ? PairClause::kAll : PairClause::kAny};
    const auto add = [&](const Condition& part) {
      PairClause more = ClauseOf(part, is_negated, must_hold && clause.kind == PairClause::kAll);
      if (more.kind != clause.kind) return clause.parts.push_back(std::move(more));
      std::ranges::move(more.parts, std::back_inserter(clause.parts));
    };
    std::map<unsigned, Condition> of_one_table;
    for (const Condition& part : series.parts) {
      if (SidesOf(part) <= kBase)
        of_one_table.try_emplace(SidesOf(part), Condition{series.kind}).first->second.parts.push_back(part);
    }
    for (const auto& [sides, part] : of_one_table) add(part);
    for (const Condition& part : series.parts) {
      if (SidesOf(part) > kBase) add(part);
    }
    return clause;
  }

  const ParsedPairFilter& parsed_;
  std::vector<PairComparison> of_score_;
};

}  // namespace

size_t PairClause::CountBaseTests(size_t of_list) const {
  if (comparison.lists == PairComparison::kSubject) return of_list;
  size_t count = kind == kOfBase || kind == kOfBoth ? 1 : 0;
  for (const PairClause& part : parts) count += part.CountBaseTests(of_list);
  return count;
}

PairClauses ClausesOf(const ParsedPairFilter& parsed) { return Sorter(parsed).Sort(); }

}  // namespace nearjoin::table
