#include "table/parquet_writer.h"

#include <arrow/compute/cast.h>
#include <arrow/io/memory.h>
#include <arrow/record_batch.h>
#include <arrow/util/byte_size.h>
#include <parquet/arrow/writer.h>
#include <parquet/file_reader.h>
#include <parquet/file_writer.h>
#include <parquet/statistics.h>

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "table/file_errors.h"
#include "table/parquet/column_chunk.h"
#include "table/parquet/parquet_file.h"

namespace nearjoin {
namespace {

constexpr std::string_view kMagic = "PAR1";
constexpr uint64_t kRowGroupBytes = 16 * kMiB;

std::shared_ptr<parquet::WriterProperties> Properties() {
  return parquet::WriterProperties::Builder().disable_dictionary()->disable_write_page_index()->build();
}

// Describes a row group of another file, whose bytes have moved by `shift`.
void AppendRowGroup(const parquet::RowGroupMetaData& group, int64_t shift,
                    parquet::FileMetaDataBuilder& footer) {
  parquet::RowGroupMetaDataBuilder& moved = *footer.AppendRowGroup();
  moved.set_num_rows(group.num_rows());
  for (int leaf = 0; leaf < group.num_columns(); ++leaf) {
    const auto chunk = group.ColumnChunk(leaf);
    std::map<parquet::Encoding::type, int32_t> dictionary_pages;
    std::map<parquet::Encoding::type, int32_t> data_pages;
    for (const parquet::PageEncodingStats& pages : chunk->encoding_stats()) {
      (pages.page_type == parquet::PageType::DICTIONARY_PAGE ? dictionary_pages
                                                             : data_pages)[pages.encoding] = pages.count;
    }
    parquet::ColumnChunkMetaDataBuilder& column = *moved.NextColumnChunk();
    if (const auto statistics = chunk->statistics()) column.SetStatistics(statistics->Encode());
    const bool has_dictionary = chunk->has_dictionary_page();
    column.Finish(chunk->num_values(), has_dictionary ? chunk->dictionary_page_offset() + shift : 0, -1,
                  chunk->data_page_offset() + shift, chunk->total_compressed_size(),
                  chunk->total_uncompressed_size(), has_dictionary, false, dictionary_pages, data_pages);
  }
  moved.Finish(group.total_byte_size());
}

}  // namespace

std::string EncodeParquet(const arrow::RecordBatch& batch, const std::shared_ptr<arrow::Schema>& schema) {
  arrow::ArrayVector columns;
  for (int i = 0; i < schema->num_fields(); ++i) {
    columns.push_back(Unwrap(arrow::compute::Cast(*batch.column(i), schema->field(i)->type())));
  }
  const uint64_t bytes = Unwrap(arrow::util::ReferencedBufferSize(batch));
  const auto out = Unwrap(arrow::io::BufferOutputStream::Create(bytes + 4096));
  const auto writer = Unwrap(
      parquet::arrow::FileWriter::Open(*schema, arrow::default_memory_pool(), out, Properties(),
                                       parquet::ArrowWriterProperties::Builder().store_schema()->build()));
  const int64_t group_rows = DivideUp(batch.num_rows(), 1 + bytes / kRowGroupBytes);
  for (int64_t first = 0; first < batch.num_rows(); first += group_rows) {
    Check(writer->NewRowGroup());
    for (const auto& column : columns) Check(writer->WriteColumnChunk(*column->Slice(first, group_rows)));
  }
  Check(writer->Close());
  return Unwrap(out->Finish())->ToString();
}

void ConcatenateParquet(Store& store, const std::vector<std::string>& parts,
                        const std::shared_ptr<arrow::Schema>& schema, const std::string& url,
                        Pool& /*pool*/) {
  const auto empty =
      arrow::Buffer::FromString(EncodeParquet(*Unwrap(arrow::RecordBatch::MakeEmpty(schema)), schema));
  const auto blank = parquet::ReadMetaData(std::make_shared<arrow::io::BufferReader>(empty));
  const auto footer = parquet::FileMetaDataBuilder::Make(blank->schema(), Properties());
  const auto upload = store.StartUpload(url);
  upload->Append(kMagic);
  uint64_t written = kMagic.size();
  for (const std::string& part : parts) {
    const auto object = store.Stat(part);
    if (!object) throw Error(ErrorKind::kInput, std::format("{}, a part of the result, is missing", part));
    table::FileBytes bytes(store, *object);
    table::NamingFile(part, [&] {
      bytes.KeepEnd(16 << 10);
      const auto metadata = table::ReadFooter(bytes);
      for (int group = 0; group < metadata->num_row_groups(); ++group) {
        AppendRowGroup(*metadata->RowGroup(group), written - kMagic.size(), *footer);
      }
      const uint64_t end = bytes.size() - table::FooterBytes(bytes);
      for (uint64_t at = kMagic.size(); at < end; at += bytes.best_read_bytes()) {
        upload->Append(std::string_view(*bytes.Read(at, std::min(bytes.best_read_bytes(), end - at))));
      }
      written += end - kMagic.size();
    });
  }
  const auto tail = Unwrap(arrow::io::BufferOutputStream::Create());
  parquet::WriteFileMetaData(*footer->Finish(blank->key_value_metadata()), tail.get());
  upload->Append(std::string_view(*Unwrap(tail->Finish())));
  upload->Finish();
}

}  // namespace nearjoin
