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
  const int64_t page_rows = 1 + kPageBytes / (dims * width);
  const std::string row_repetitions = Run(1, 0) + Run(dims - 1, 1);
  std::string repetitions;
  for (int64_t row = 0; row < page_rows; ++row) repetitions += row_repetitions;

  const int64_t start = std::ssize(file);
  int32_t pages = 0;
  for (int64_t first = 0; first < vectors.length(); first += page_rows, ++pages) {
    const int64_t rows = std::min(page_rows, vectors.length() - first);
    const std::string levels = Levels(repetitions.substr(0, rows * row_repetitions.size())) +
                               Levels(Run(rows * dims, chunk.descr()->max_definition_level()));
    const std::string_view plain(
        values.GetValues<char>(1, (values.offset + vectors.value_offset(first)) * width),
        rows * dims * width);
    file += PlainPageHeader(rows * dims, levels.size() + plain.size(), Crc32(plain, Crc32(levels)));
    file.append(levels).append(plain);
  }
  const int64_t bytes = std::ssize(file) - start;
  chunk.Finish(vectors.length() * dims, 0, -1, start, bytes, bytes, /*has_dictionary=*/false,
               /*dictionary_fallback=*/false, {}, {{parquet::Encoding::PLAIN, pages}});
}

}  // namespace nearjoin::table
