#include "table/parquet/vector_writer.h"

#include <algorithm>

#include "base/checksum.h"
#include "store/parquet/page_header.h"
#include "store/parquet/varint.h"

namespace nearjoin::table {
namespace {

constexpr int64_t kPageBytes = 256 << 10;

std::string Run(uint64_t count, int level) {
  return count == 0 ? "" : Varint(count * 2) + static_cast<char>(level);
}

std::string Levels(const std::string& runs) { return Word(runs.size()) + runs; }

int64_t RowsPerPage(int64_t row_bytes) { return 1 + kPageBytes / row_bytes; }

std::string Repetitions(int64_t rows, int64_t dims) {
  const std::string of_row = Run(1, 0) + Run(dims - 1, 1);
  std::string runs;
  for (int64_t row = 0; row < rows; ++row) runs += of_row;
  return Levels(runs);
}

// Wherever the run is cut, the levels are the same.
std::string Definitions(int64_t values, int level, int64_t cut) {
  return Levels(Run(cut, level) + Run(values - cut, level));
}

// A checksum takes most room in a header if it is far from 0.
uint64_t LongestHeader(int64_t values, uint64_t body_bytes) {
  return PlainPageHeader(values, body_bytes, INT32_MAX).size();
}

int64_t FullBodyBytes(int64_t dims, int64_t width) {
  const int64_t rows = RowsPerPage(dims * width);
  return std::ssize(Repetitions(rows, dims) + Definitions(rows * dims, 1, 1)) + rows * dims * width;
}

}  // namespace

bool IsDenseVectors(const arrow::Array& column, const arrow::DataType& stored) {
  if (column.type_id() != arrow::Type::FIXED_SIZE_LIST || !arrow::is_list(stored.id())) return false;
  const auto& vectors = static_cast<const arrow::FixedSizeListArray&>(column);
  const arrow::Type::type element = vectors.value_type()->id();
  return (element == arrow::Type::FLOAT || element == arrow::Type::DOUBLE) &&
         stored.field(0)->type()->id() == element && vectors.value_length() > 0 &&
         vectors.null_count() == 0 && vectors.values()->null_count() == 0;
}

void WriteDenseVectors(const arrow::Array& column, std::string& file,
                       parquet::ColumnChunkMetaDataBuilder& chunk) {
  const auto& vectors = static_cast<const arrow::FixedSizeListArray&>(column);
  const arrow::ArrayData& values = *vectors.values()->data();
  const int64_t dims = vectors.value_length();
  const int64_t width = values.type->byte_width();
  const int64_t page_rows = RowsPerPage(dims * width);
  const std::string of_full_page = Repetitions(page_rows, dims);

  const int64_t start = std::ssize(file);
  int32_t pages = 0;
  for (int64_t first = 0; first < vectors.length(); first += page_rows, ++pages) {
    const int64_t rows = std::min(page_rows, vectors.length() - first);
    const bool is_full = rows == page_rows;
    const std::string_view plain(
        values.GetValues<char>(1, (values.offset + vectors.value_offset(first)) * width),
        rows * dims * width);
    // One cut in 16 gives a checksum that would make a full page shorter than the others.
    for (int64_t cut = is_full ? 1 : 0;; ++cut) {
      const std::string levels = (is_full ? of_full_page : Repetitions(rows, dims)) +
                                 Definitions(rows * dims, chunk.descr()->max_definition_level(), cut);
      const uint64_t body_bytes = levels.size() + plain.size();
      const std::string header = PlainPageHeader(rows * dims, body_bytes, Crc32(plain, Crc32(levels)));
      if (is_full && header.size() < LongestHeader(rows * dims, body_bytes)) continue;
      file.append(header).append(levels).append(plain);
      break;
    }
  }
  const int64_t bytes = std::ssize(file) - start;
  chunk.Finish(vectors.length() * dims, 0, -1, start, bytes, bytes, /*has_dictionary=*/false,
               /*dictionary_fallback=*/false, {}, {{parquet::Encoding::PLAIN, pages}});
}

bool IsFullDensePage(const PageHeader& header, int64_t dims, int64_t width) {
  return header.values == RowsPerPage(dims * width) * dims &&
         header.stored_bytes == FullBodyBytes(dims, width) &&
         header.header_bytes == LongestHeader(header.values, header.stored_bytes);
}

DenseVectorOffsets::DenseVectorOffsets(const parquet::ColumnChunkMetaData& chunk, uint32_t dims)
    : start_(chunk.data_page_offset()),
      bytes_(chunk.total_compressed_size()),
      rows_(chunk.num_values() / dims),
      row_bytes_(int64_t{dims} * parquet::GetTypeByteSize(chunk.type())),
      page_rows_(RowsPerPage(row_bytes_)) {
  const int64_t body_bytes = FullBodyBytes(dims, row_bytes_ / dims);
  page_bytes_ = static_cast<int64_t>(LongestHeader(page_rows_ * dims, body_bytes)) + body_bytes;
}

// A page ends with its vectors.
uint64_t DenseVectorOffsets::Of(int64_t row) const {
  const int64_t pages = row / page_rows_ + 1;
  return start_ + std::min(pages * page_bytes_, bytes_) -
         (std::min(pages * page_rows_, rows_) - row) * row_bytes_;
}

}  // namespace nearjoin::table
