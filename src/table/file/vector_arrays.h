// Vectors that Arrow has decoded: binary values, flat lists, lists of shape (1, d), and Spark ML's dense and
// sparse rows.
#pragma once

#include <arrow/array.h>

#include "table/file/file_reader.h"

namespace nearjoin::table {

// Writes or rejects each row of the array, whose first is `first_row` in the sink.
void WriteVectors(const arrow::Array& vectors, uint64_t first_row, VectorSink& sink);

// The values within the lists may be of the null type.
void AppendLengths(const arrow::Array& vectors, Lengths& lengths);

}  // namespace nearjoin::table
