// Writes a column of vectors at the speed of a copy. Arrow's writer works out two levels for every value.
#pragma once

#include <arrow/array.h>
#include <arrow/io/interfaces.h>
#include <parquet/metadata.h>

#include <memory>

namespace nearjoin::table {

// Whether `column` is a fixed-size list of floats with no nulls, and `stored` a list of the same floats.
bool IsDenseVectors(const arrow::Array& column, const arrow::DataType& stored);

// Writes such a column as one chunk of plain, uncompressed pages.
void WriteDenseVectors(const arrow::Array& column, const std::shared_ptr<arrow::io::OutputStream>& out,
                       parquet::ColumnChunkMetaDataBuilder& chunk);

}  // namespace nearjoin::table
