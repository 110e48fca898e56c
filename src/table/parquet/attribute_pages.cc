#include "table/parquet/attribute_pages.h"

#include <arrow/array.h>
#include <arrow/chunked_array.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <map>

#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kMostBatchRows = 1 << 16;

using Chunks = std::map<int, ColumnChunk>;

// Hands Arrow a chunk's pages from the cursor on, and the dictionary only if one of them needs it.
class CursorPages : public parquet::PageReader {
 public:
  explicit CursorPages(ColumnChunk& chunk) : chunk_(chunk) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    if (gave_page_) at_end_ = at_end_ || !chunk_.Next();
    if (at_end_) return nullptr;
    const PageHeader& header = chunk_.header();
    gave_page_ = gave_dictionary_ || !header.uses_dictionary();
    if (!gave_page_) {
      gave_dictionary_ = true;
      const ColumnChunk::Dictionary page = chunk_.ReadDictionary();
      Expect(page.values <= page.body->size() * 8, "a dictionary is cut short");
      return std::make_shared<parquet::DictionaryPage>(page.body, page.values, parquet::Encoding::PLAIN);
    }
    if (header.is_v2()) {
      return std::make_shared<parquet::DataPageV2>(chunk_.Body(), header.values, header.nulls, header.rows,
                                                   header.encoding, header.definition_bytes,
                                                   header.repetition_bytes, header.plain_bytes);
    }
    return std::make_shared<parquet::DataPageV1>(chunk_.Body(), header.values, header.encoding,
                                                 header.definition_encoding, header.repetition_encoding,
                                                 header.plain_bytes);
  }

  void set_max_page_header_size(uint32_t /*size*/) override {}

 private:
  ColumnChunk& chunk_;
  bool gave_page_ = false;
  bool gave_dictionary_ = false;
  bool at_end_ = false;
};

class CursorRowGroup : public parquet::RowGroupReader::Contents {
 public:
  CursorRowGroup(std::unique_ptr<parquet::RowGroupMetaData> metadata, Chunks& chunks)
      : metadata_(std::move(metadata)), chunks_(chunks) {}

  std::unique_ptr<parquet::PageReader> GetColumnPageReader(int leaf) override {
    return std::make_unique<CursorPages>(chunks_.at(leaf));
  }
  const parquet::RowGroupMetaData* metadata() const override { return metadata_.get(); }
  const parquet::ReaderProperties* properties() const override { return &properties_; }

 private:
  std::unique_ptr<parquet::RowGroupMetaData> metadata_;
  Chunks& chunks_;
  parquet::ReaderProperties properties_;
};

class CursorFile : public parquet::ParquetFileReader::Contents {
 public:
  CursorFile(std::shared_ptr<parquet::FileMetaData> metadata, Chunks& chunks)
      : metadata_(std::move(metadata)), chunks_(chunks) {}

  std::shared_ptr<parquet::RowGroupReader> GetRowGroup(int index) override {
    return std::make_shared<parquet::RowGroupReader>(
        std::make_unique<CursorRowGroup>(metadata_->RowGroup(index), chunks_));
  }
  std::shared_ptr<parquet::FileMetaData> metadata() const override { return metadata_; }
  void Close() override {}
  std::shared_ptr<parquet::PageIndexReader> GetPageIndexReader() override { return nullptr; }
  parquet::BloomFilterReader& GetBloomFilterReader() override {
    throw Error(ErrorKind::kInternal, "reading a column needs no Bloom filter");
  }

 private:
  std::shared_ptr<parquet::FileMetaData> metadata_;
  Chunks& chunks_;
};

}  // namespace

std::vector<int> LeavesOf(const parquet::arrow::SchemaField& field) {
  if (field.is_leaf()) return {field.column_index};
  std::vector<int> leaves;
  for (const auto& child : field.children) std::ranges::copy(LeavesOf(child), std::back_inserter(leaves));
  return leaves;
}

void ReadField(const FileBytes& file, const std::shared_ptr<parquet::FileMetaData>& metadata, int row_group,
               const std::vector<int>& leaves, const SeekPoints* points, uint64_t first, uint64_t count,
               arrow::ArrayVector& out) {
  Chunks chunks;
  uint64_t row = 0;
  for (const int leaf : leaves) {
    ColumnChunk& chunk =
        chunks.try_emplace(leaf, file, *metadata->RowGroup(row_group), leaf, false).first->second;
    if (leaves.size() == 1) chunk.Seek(first, count, points);
    if (leaves.size() > 1 || !chunk.BeginsWithRow()) chunk.Seek(0, first + count, nullptr);
    row = chunk.before();
  }

  auto pages = std::make_unique<parquet::ParquetFileReader>();
  pages->Open(std::make_unique<CursorFile>(metadata, chunks));
  parquet::ArrowReaderProperties properties(/*use_threads=*/false);
  properties.set_pre_buffer(false);
  properties.set_batch_size(std::min(first + count - row, kMostBatchRows));
  const auto reader =
      Expect(parquet::arrow::FileReader::Make(arrow::default_memory_pool(), std::move(pages), properties));
  const auto batches = Expect(reader->GetRecordBatchReader({row_group}, leaves));
  while (row < first + count) {
    const auto batch = Expect(batches->Next());
    Expect(batch != nullptr && batch->num_rows() > 0, "a column has fewer rows than the footer says");
    const uint64_t from = std::max(row, first);
    const uint64_t to = std::min(row + batch->num_rows(), first + count);
    if (from < to) out.push_back(batch->column(0)->Slice(from - row, to - from));
    row += batch->num_rows();
  }
}

}  // namespace nearjoin::table
