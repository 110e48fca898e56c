// Orders decimals for which no one type has enough digits, both before the point and after it.
#pragma once

#include <arrow/compute/expression.h>

namespace nearjoin::table {

// Bytes that compare as the values of a decimal256 do, whatever its scale from 0 to 76.
arrow::compute::Expression DecimalKey(const arrow::compute::Expression& decimal);

}  // namespace nearjoin::table
