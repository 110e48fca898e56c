#include "table/parquet/attribute_pages.h"

#include <arrow/array.h>
#include <arrow/chunked_array.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>
#include <parquet/size_statistics.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/arithmetic.h"
#include "base/reading_room.h"
#include "table/file/file_errors.h"
#include "table/parquet/text_page.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kMostBatchRows = 1 << 16;
// Rows before the wanted ones are decoded only to be dropped, so few of them are held at once.
constexpr uint64_t kMostSkippedRows = 1024;

struct Chunks {
  std::map<int, ColumnChunk> of_leaf;
  uint64_t first_row;
  uint64_t end_row;
};

// Hands Arrow a chunk's pages from the cursor on, and the dictionary only if one of them needs it.
class CursorPages : public parquet::PageReader {
 public:
  // If it `stops`, it gives a column that is not in a list no page that begins at or after `end_row`. Values
  // outside the rows may be emptied.
  CursorPages(ColumnChunk& chunk, uint64_t first_row, uint64_t end_row, bool stops = true)
      : chunk_(chunk), first_row_(first_row), end_row_(end_row), stops_(stops) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    if (gave_page_ && !at_end_) {
      const bool may_stop = stops_ && chunk_.column().max_repetition_level() == 0;
      at_end_ = (may_stop && chunk_.before() + chunk_.header().values >= end_row_) || !chunk_.Next();
    }
    if (at_end_) return nullptr;
    const PageHeader& header = chunk_.header();
    gave_page_ = gave_dictionary_ || !header.uses_dictionary();
    if (!gave_page_) {
      gave_dictionary_ = true;
      const ColumnChunk::Dictionary page = chunk_.ReadDictionary();
      Expect(page.values <= page.body->size() * 8, "a dictionary is cut short");
      return std::make_shared<parquet::DictionaryPage>(page.body, page.values, parquet::Encoding::PLAIN);
    }
    const BufferPtr body = BodyForRows(chunk_, first_row_, end_row_);
    if (header.is_v2()) {
      return std::make_shared<parquet::DataPageV2>(body, header.values, header.nulls, header.rows,
                                                   header.encoding, header.definition_bytes,
                                                   header.repetition_bytes, header.plain_bytes);
    }
    return std::make_shared<parquet::DataPageV1>(body, header.values, header.encoding,
                                                 header.definition_encoding, header.repetition_encoding,
                                                 header.plain_bytes);
  }

  void set_max_page_header_size(uint32_t /*size*/) override {}

 private:
  ColumnChunk& chunk_;
  uint64_t first_row_;
  uint64_t end_row_;
  bool stops_;
  bool gave_page_ = false;
  bool gave_dictionary_ = false;
  bool at_end_ = false;
};

class CursorRowGroup : public parquet::RowGroupReader::Contents {
 public:
  CursorRowGroup(std::unique_ptr<parquet::RowGroupMetaData> metadata, Chunks& chunks)
      : metadata_(std::move(metadata)), chunks_(chunks) {}

  std::unique_ptr<parquet::PageReader> GetColumnPageReader(int leaf) override {
    // The last batch may reach past the rows, and the leaves of one field must all give it as many.
    return std::make_unique<CursorPages>(chunks_.of_leaf.at(leaf), chunks_.first_row, chunks_.end_row,
                                         /*stops=*/chunks_.of_leaf.size() == 1);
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

// Only damaged levels give values to a null list, and the values after them would be out of place.
void CheckNullLists(const arrow::Array& column) {
  if (column.type_id() != arrow::Type::LARGE_LIST || column.null_count() == 0) return;
  const auto& lists = static_cast<const arrow::LargeListArray&>(column);
  for (int64_t row = 0; row < lists.length(); ++row) {
    Expect(lists.IsValid(row) || lists.value_length(row) == 0, "a null list has values");
  }
}

template <typename Physical, typename LengthOf>
void VisitValues(ColumnChunk& chunk, uint64_t first, uint64_t end, const LengthOf& length_of,
                 const BinaryVisitor& visit) {
  const auto reader =
      std::static_pointer_cast<parquet::TypedColumnReader<Physical>>(parquet::ColumnReader::Make(
          &chunk.column(), std::make_unique<CursorPages>(chunk, first, end), CountedPool()));
  std::array<typename Physical::c_type, 256> values;
  std::array<int16_t, values.size()> definitions{};
  for (uint64_t row = chunk.before(); row < end;) {
    int64_t found = 0;
    const int64_t rows = reader->ReadBatch(std::min(values.size(), end - row), definitions.data(), nullptr,
                                           values.data(), &found);
    const auto levels = std::span(definitions).first(rows);
    const int16_t present = chunk.column().max_definition_level();
    Expect(rows > 0 && std::ranges::count(levels, present) == found, "a page has too few values");
    for (const auto* value = values.data(); const int16_t level : levels) {
      std::optional<std::string_view> bytes;
      if (level == present) {
        bytes.emplace(reinterpret_cast<const char*>(value->ptr), length_of(*value));
        ++value;
      }
      if (row >= first) visit(row, bytes);
      ++row;
    }
  }
}

}  // namespace

void ForEachBinary(ColumnChunk& chunk, uint64_t first, uint64_t count, const BinaryVisitor& visit) {
  if (chunk.column().physical_type() == parquet::Type::BYTE_ARRAY) {
    VisitValues<parquet::ByteArrayType>(
        chunk, first, first + count, [](const auto& value) { return value.len; }, visit);
  } else {
    Expect(chunk.column().physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY,
           "its vectors are not stored as bytes");
    VisitValues<parquet::FLBAType>(
        chunk, first, first + count, [&](const auto&) { return chunk.column().type_length(); }, visit);
  }
  chunk.CheckCount();
}

std::vector<int> LeavesOf(const parquet::arrow::SchemaField& field) {
  if (field.is_leaf()) return {field.column_index};
  std::vector<int> leaves;
  for (const auto& child : field.children) std::ranges::copy(LeavesOf(child), std::back_inserter(leaves));
  return leaves;
}

parquet::ArrowReaderProperties TypeProperties() {
  parquet::ArrowReaderProperties properties(/*use_threads=*/false);
  // Nanoseconds reach only from 1677 to 2262, and Spark writes microseconds.
  properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
  properties.set_arrow_extensions_enabled(true);
  return properties;
}

arrow::ArrayVector ReadField(const FileBytes& file, const std::shared_ptr<parquet::FileMetaData>& metadata,
                             int row_group, const std::vector<int>& leaves, const SeekPoints* points,
                             uint64_t first, uint64_t count, KeptPages* kept) {
  const uint64_t end = first + count;
  Chunks chunks{.first_row = first, .end_row = end};
  uint64_t row = 0;
  for (const int leaf : leaves) {
    ColumnChunk& chunk =
        chunks.of_leaf.try_emplace(leaf, file, *metadata->RowGroup(row_group), leaf, false).first->second;
    chunk.ShareReadAhead(leaves.size());
    chunk.KeepPagesIn(kept);
    if (leaves.size() == 1) chunk.Seek(first, count, points);
    if (leaves.size() > 1 || !chunk.BeginsWithRow()) chunk.Seek(0, end, nullptr);
    if (leaves.size() > 1 && chunk.body_bytes() > kLargeTextPageBytes) chunk.Unload();
    row = chunk.before();
  }

  parquet::ArrowReaderProperties properties = TypeProperties();
  properties.set_pre_buffer(false);
  properties.set_binary_type(arrow::Type::LARGE_BINARY);
  properties.set_list_type(arrow::Type::LARGE_LIST);
  const ColumnChunk& chunk = chunks.of_leaf.begin()->second;
  const bool is_text = chunk.column().physical_type() == parquet::Type::BYTE_ARRAY;
  const bool is_wide = is_text || leaves.size() > 1 || chunk.column().max_repetition_level() > 0;
  uint64_t most_rows = is_wide && row < first ? kMostSkippedRows : kMostBatchRows;
  // Under a null struct, Arrow gives a required field the index 0, even if the dictionary is empty.
  const parquet::schema::Node& node = *chunk.column().schema_node();
  const bool is_filled_in =
      node.is_required() && chunk.column().max_definition_level() > 0 && !node.parent()->is_repeated();
  // A small page of dictionary indices can stand for gigabytes of text, so it is cut before it is decoded.
  if (is_text && leaves.size() == 1 && !is_filled_in && chunk.header().uses_dictionary() &&
      first - row > count) {
    properties.set_read_dictionary(leaves[0], true);
    properties.set_binary_type(arrow::Type::BINARY);  // Arrow keeps no other dictionary.
    most_rows = end - row;
  }
  properties.set_batch_size(DivideUp(end - row, DivideUp(end - row, most_rows)));

  auto pages = std::make_unique<parquet::ParquetFileReader>();
  pages->Open(std::make_unique<CursorFile>(metadata, chunks));
  const auto reader = Expect(parquet::arrow::FileReader::Make(CountedPool(), std::move(pages), properties));
  const auto batches = Expect(reader->GetRecordBatchReader({row_group}, leaves));
  arrow::ArrayVector pieces;
  while (row < end) {
    const auto batch = Expect(batches->Next());
    Expect(batch != nullptr && batch->num_rows() > 0, "a column has fewer rows than the footer says");
    CheckNullLists(*batch->column(0));
    const uint64_t from = std::max(row, first);
    const uint64_t to = std::min(row + batch->num_rows(), end);
    if (from < to) pieces.push_back(batch->column(0)->Slice(from - row, to - from));
    row += batch->num_rows();
  }
  for (auto& [leaf, read] : chunks.of_leaf) read.CheckCount();
  return pieces;
}

uint64_t TextBytes(const FileBytes& file, const parquet::RowGroupMetaData& group, int leaf) {
  const auto metadata = group.ColumnChunk(leaf);
  if (const auto sizes = metadata->size_statistics(); sizes && sizes->unencoded_byte_array_data_bytes) {
    return *sizes->unencoded_byte_array_data_bytes;
  }
  const auto hides_size = [](parquet::Encoding::type encoding) {
    return encoding == parquet::Encoding::RLE_DICTIONARY || encoding == parquet::Encoding::PLAIN_DICTIONARY ||
           encoding == parquet::Encoding::DELTA_BYTE_ARRAY;
  };
  const uint64_t bytes = metadata->total_uncompressed_size();
  if (std::ranges::none_of(metadata->encodings(), hides_size)) return bytes;

  // The lengths are added up without copying any text. A writer that gives up its dictionary stays so.
  ColumnChunk chunk(file, group, leaf, false);
  chunk.Seek(0, chunk.rows(), nullptr);
  const auto reader = std::static_pointer_cast<parquet::ByteArrayReader>(parquet::ColumnReader::Make(
      &chunk.column(), std::make_unique<CursorPages>(chunk, 0, chunk.rows()), CountedPool()));
  std::array<parquet::ByteArray, 1024> values;
  std::array<int16_t, values.size()> definitions;
  std::array<int16_t, values.size()> repetitions;
  uint64_t measured = 0;
  while (hides_size(chunk.header().encoding) && reader->HasNext()) {
    int64_t found = 0;
    Expect(
        reader->ReadBatch(values.size(), definitions.data(), repetitions.data(), values.data(), &found) > 0,
        "a page has too few values");
    for (const parquet::ByteArray& value : std::span(values).first(found)) measured += value.len;
  }
  return hides_size(chunk.header().encoding) ? measured : measured + bytes;
}

}  // namespace nearjoin::table
