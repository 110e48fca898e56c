// Writes a column of vectors at the speed of a copy. Arrow's writer works out two levels for every value.
#pragma once

#include <arrow/array.h>
#include <parquet/metadata.h>

#include <string>

namespace nearjoin::table {

// Whether `column` is a fixed-size list of floats with no nulls, and `stored` a list of the same floats.
bool IsDenseVectors(const arrow::Array& column, const arrow::DataType& stored);

// Appends such a column as one chunk of plain, uncompressed pages.
void WriteDenseVectors(const arrow::Array& column, std::string& file,
                       parquet::ColumnChunkMetaDataBuilder& chunk);

}  // namespace nearjoin::table
