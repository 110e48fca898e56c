#include "table/parquet/vector_writer.h"

#include <arrow/buffer_builder.h>
#include <parquet/column_page.h>
#include <parquet/column_writer.h>

#include <algorithm>

#include "base/arrow_status.h"
#include "store/parquet/varint.h"

namespace nearjoin::table {
namespace {

constexpr int64_t kPageBytes = 256 << 10;

std::string Run(uint64_t count, int level) {
  return count == 0 ? "" : Varint(count * 2) + static_cast<char>(level);
}

void AppendLevels(const std::string& runs, arrow::BufferBuilder& page) {
  const uint32_t length = runs.size();
  Check(page.Append(&length, sizeof length));
  Check(page.Append(runs));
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

void WriteDenseVectors(const arrow::Array& column, const std::shared_ptr<arrow::io::OutputStream>& out,
                       parquet::ColumnChunkMetaDataBuilder& chunk) {
  const auto& vectors = static_cast<const arrow::FixedSizeListArray&>(column);
  const arrow::ArrayData& values = *vectors.values()->data();
  const int64_t dims = vectors.value_length();
  const int64_t width = values.type->byte_width();
  const int64_t page_rows = 1 + kPageBytes / (dims * width);
  const std::string row_repetitions = Run(1, 0) + Run(dims - 1, 1);
  std::string repetitions;
  for (int64_t row = 0; row < page_rows; ++row) repetitions += row_repetitions;

  const auto pages = parquet::PageWriter::Open(out, parquet::Compression::UNCOMPRESSED, &chunk);
  arrow::BufferBuilder page;
  for (int64_t first = 0; first < vectors.length(); first += page_rows) {
    const int64_t rows = std::min(page_rows, vectors.length() - first);
    page.Rewind(0);
    AppendLevels(repetitions.substr(0, rows * row_repetitions.size()), page);
    AppendLevels(Run(rows * dims, chunk.descr()->max_definition_level()), page);
    Check(page.Append(values.GetValues<uint8_t>(1, (values.offset + vectors.value_offset(first)) * width),
                      rows * dims * width));
    pages->WriteDataPage(parquet::DataPageV1(arrow::Buffer::Wrap(page.data(), page.length()), rows * dims,
                                             parquet::Encoding::PLAIN, parquet::Encoding::RLE,
                                             parquet::Encoding::RLE, page.length()));
  }
  pages->Close(/*has_dictionary=*/false, /*fallback=*/false);
}

}  // namespace nearjoin::table
