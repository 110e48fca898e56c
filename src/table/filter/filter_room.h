// The memory of a long filter. What its terms take depends on their columns' types, so binding counts that
// as it goes.
#pragma once

#include <arrow/compute/expression.h>

#include <cstdint>

#include "table/filter/syntax.h"

namespace nearjoin::table {

// For a comparison of a column with a value of its type, while it is bound.
inline constexpr uint64_t kComparisonBytes = 3072;

// For a value in a set, while that is built.
inline uint64_t BytesToLookUp(const Operand& value) { return 160 + 4 * value.text.size(); }

class FilterRoom {
 public:
  // Both throw kUsage, with what is needed and what there is, unless the process has so much free.
  void Take(uint64_t bytes);
  // For a copy of the expression, such as binding makes.
  void TakeFor(const arrow::compute::Expression& expression);

 private:
  uint64_t taken_bytes_ = 0;
};

}  // namespace nearjoin::table
