// The part of SQL in which filters are written. docs/joins.md describes it.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace nearjoin::table {

struct Operand {
  enum Kind { kColumn, kNumber, kText, kTime, kBoolean, kNull };

  Kind kind = kNull;
  std::string text;   // A column's name or a literal's value, without quotes.
  size_t column = 0;  // Its place in ParsedFilter::columns.
};

struct Condition {
  enum Kind { kAnd, kOr, kNot, kCompare, kIn, kInList, kIsNull };

  Kind kind = kAnd;
  std::vector<Condition> parts;   // Of kAnd, kOr and kNot.
  std::vector<Operand> operands;  // Of the others. Under kIn, the first is looked for among the rest.
                                  // Under kInList, it is looked for in the second, a column of lists.
  std::string comparison;         // Arrow's name for it, such as less_equal.
};

// A dot beside a quoted step, as in "a"."b". It is no part of a column's name, and so must lead into a
// struct.
struct QuotedDot {
  std::string name;
  size_t place = 0;  // In that.
};

struct ParsedFilter {
  Condition condition;
  std::vector<std::string> columns;  // Each spelling once.
  std::vector<QuotedDot> quoted_dots;
};

struct Arithmetic {
  std::string function;  // Arrow's name for it: add, subtract or multiply.
  std::string number;
  int64_t unit_seconds = 0;  // Of an interval.
};

// What a condition on pairs has where a filter has a column.
struct Term {
  enum Side { kQuery, kBase, kScore };

  Side side = kScore;
  size_t column = 0;  // Its place among the side's ParsedPairFilter::columns.
  std::vector<Arithmetic> steps;
};

// A condition on a query, a base row and their score.
struct ParsedPairFilter {
  // How many of the side's terms have arithmetic.
  size_t CountComputed(Term::Side side) const;

  ParsedFilter filter;  // Its columns are the terms' spellings.
  std::vector<Term> terms;
  std::array<std::vector<std::string>, 2> columns;  // Of the queries and of the base, each once.
  std::array<std::vector<QuotedDot>, 2> quoted_dots;
};

// These throw kUsage, saying where the text goes wrong.
ParsedFilter ParseFilter(const std::string& text);
// All who hold the result for one text share it.
std::shared_ptr<const ParsedFilter> SharedFilter(const std::string& text);
std::shared_ptr<const ParsedPairFilter> ParsePairFilter(const std::string& text);

// Whether it looks at the elements of that column's lists.
bool LooksIn(const Condition& condition, size_t column);

// A part of a filter as one of its own, with only the columns that it names.
ParsedFilter FilterOf(Condition part);

}  // namespace nearjoin::table
