// A condition on pairs, sorted by what each part needs: one table, both, or the score. No NOT is left above a
// part that needs more than one table.
#pragma once

#include <bitset>
#include <vector>

#include "table/filter/syntax.h"

namespace nearjoin::table {

// How one value may stand to another, if neither is null. Only a NaN is unordered.
enum Outcome { kLess, kEqual, kGreater, kUnordered, kOutcomes };
using Outcomes = std::bitset<kOutcomes>;

// It is true if the subject stands to the other in one of these ways.
// Where one of them has lists, the outcomes are those of = for IN, and those of != for NOT IN.
struct PairComparison {
  enum Lists { kNeither, kSubject, kOther };

  Operand subject;
  Operand other;
  Outcomes outcomes;
  Lists lists = kNeither;
};

struct PairClause {
  enum Kind { kAll, kAny, kOfQuery, kOfBase, kOfBoth };

  // How many of its leaves look at a base row. One that looks IN its list counts as `of_list`.
  size_t CountBaseTests(size_t of_list) const;

  Kind kind = kAll;
  std::vector<PairClause> parts;  // Of kAll and kAny.
  Condition condition;            // Of kOfQuery and kOfBase.
  PairComparison comparison;      // Of kOfBoth. Its subject is of the base.
};

// All of them must be true.
struct PairClauses {
  PairClause of_rows;
  std::vector<PairComparison> of_score;  // It is their subject.
};

// Throws kUsage where the score is not merely bounded.
PairClauses ClausesOf(const ParsedPairFilter& parsed);

}  // namespace nearjoin::table
