// Writes a column of vectors at the speed of a copy. Arrow's writer works out two levels for every value.
#pragma once

#include <arrow/array.h>
#include <parquet/metadata.h>

#include <string>

#include "store/parquet/page_header.h"

namespace nearjoin::table {

// Whether `column` is a fixed-size list of floats with no nulls, and `stored` a list of the same floats.
bool IsDenseVectors(const arrow::Array& column, const arrow::DataType& stored);

// Appends such a column as one chunk of plain, uncompressed pages. All but the last are equally long.
void WriteDenseVectors(const arrow::Array& column, std::string& file,
                       parquet::ColumnChunkMetaDataBuilder& chunk);

// Whether the header has just the sizes that WriteDenseVectors gives a full page, at `width` bytes a value.
bool IsFullDensePage(const PageHeader& header, int64_t dims, int64_t width);

// Where each vector of such a chunk lies in its file.
class DenseVectorOffsets {
 public:
  DenseVectorOffsets(const parquet::ColumnChunkMetaData& chunk, uint32_t dims);
  uint64_t Of(int64_t row) const;

 private:
  int64_t start_;
  int64_t bytes_;
  int64_t rows_;
  int64_t row_bytes_;
  int64_t page_rows_;
  int64_t page_bytes_;
};

}  // namespace nearjoin::table
