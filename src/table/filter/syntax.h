// The part of SQL in which filters are written. docs/filters.md describes it.
#pragma once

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
  enum Kind { kAnd, kOr, kNot, kCompare, kIn, kIsNull };

  Kind kind = kAnd;
  std::vector<Condition> parts;   // Of kAnd, kOr and kNot.
  std::vector<Operand> operands;  // Of the others. Under kIn, the first is looked for among the rest.
  std::string comparison;         // Arrow's name for it, such as less_equal.
};

struct ParsedFilter {
  Condition condition;
  std::vector<std::string> columns;  // Each spelling once.
};

// Throws kUsage, saying where the text goes wrong.
ParsedFilter ParseFilter(const std::string& text);

}  // namespace nearjoin::table
