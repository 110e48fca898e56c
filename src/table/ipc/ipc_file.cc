#include "table/ipc/ipc_file.h"

#include <arrow/array.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/message.h>
#include <arrow/ipc/reader.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <deque>

#include "base/arithmetic.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/ipc/batch_body.h"

namespace nearjoin::table {
namespace {

using arrow::ipc::Message;
using arrow::ipc::MessageType;

constexpr std::string_view kMagic = "ARROW1";
constexpr uint64_t kPrefixBytes = 8;  // Of the file: its magic, padded. Of a message: a marker and a length.
constexpr uint32_t kMarker = 0xFFFFFFFF;
constexpr uint64_t kUsualMetadataBytes = 4096;
constexpr uint64_t kSampledRows = 4096;

// The places of a file's SeekPoints. The batches' last point is the end of the file.
enum PointList { kBatches, kDictionaries };
// The places of fields in the RecordBatch and Footer tables of Arrow's flatbuffers.
enum Field { kBatchLength = 0, kBatchCompression = 3, kFooterDictionaries = 2, kFooterBatches = 3 };

template <typename T>
T At(const arrow::Buffer& bytes, int64_t place) {
  Expect(place >= 0 && place + static_cast<int64_t>(sizeof(T)) <= bytes.size(), "its metadata is damaged");
  return LoadUnaligned<T>(bytes.data() + place);
}

// Where a field of a flatbuffer's table is, if it is present. Arrow does not expose these few.
std::optional<int64_t> FindField(const arrow::Buffer& bytes, int64_t table, Field field) {
  const int64_t offsets = table - At<int32_t>(bytes, table);
  const int slot = 4 + 2 * field;
  const uint16_t offset = slot < At<uint16_t>(bytes, offsets) ? At<uint16_t>(bytes, offsets + slot) : 0;
  return offset == 0 ? std::nullopt : std::optional(table + offset);
}

std::optional<int64_t> FindField(const Message& batch, Field field) {
  Expect(batch.header() != nullptr, "a record batch has no header");
  return FindField(*batch.metadata(), static_cast<const uint8_t*>(batch.header()) - batch.metadata()->data(),
                   field);
}

// A message without its body.
struct Entry {
  std::unique_ptr<Message> message;
  uint64_t offset = 0;
  uint64_t body_offset = 0;
  uint64_t rows = 0;

  uint64_t end() const { return body_offset + message->body_length(); }
};

class MessageQueue : public arrow::ipc::MessageReader {
 public:
  void Push(const Message& message, BufferPtr body) {
    messages_.push_back(Expect(Message::Open(message.metadata(), std::move(body))));
  }

  arrow::Result<std::unique_ptr<Message>> ReadNextMessage() override {
    if (messages_.empty()) return nullptr;
    auto message = std::move(messages_.front());
    messages_.pop_front();
    return message;
  }

 private:
  std::deque<std::unique_ptr<Message>> messages_;
};

// A file holds a stream, so both are read by going from message to message.
class IpcFile : public FileReader {
 public:
  IpcFile(FileBytes bytes, const DataFile& file) : bytes_(std::move(bytes)) {
    is_stream_ = bytes_.Read(0, kMagic.size())->ToString() != kMagic;
    const uint64_t start = is_stream_ ? 0 : kPrefixBytes;
    end_ = bytes_.size();
    points_.assign(file.seek_points().begin(), file.seek_points().end());
    if (points_.empty()) FindMessages(is_stream_ ? 0 : ReadFooter());

    uint64_t schema_end = points_[kBatches].offsets(0);
    for (const uint64_t offset : points_[kDictionaries].offsets()) schema_end = std::min(schema_end, offset);
    const BufferPtr stored = bytes_.Read(start, schema_end - start);
    // polars leaves out the prefix of a file's first message.
    const int64_t prefix = At<uint32_t>(*stored, 0) == kMarker ? kPrefixBytes : 0;
    schema_message_ = Expect(Message::Open(Expect(arrow::SliceBufferSafe(stored, prefix)), nullptr));
    Expect(schema_message_->type() == MessageType::SCHEMA, "it has no schema");
    arrow::ipc::DictionaryMemo dictionaries;
    schema_ = Expect(arrow::ipc::ReadSchema(*schema_message_, &dictionaries));
    Expect(schema_->is_native_endian(), "it is big-endian");
  }

  const std::shared_ptr<arrow::Schema>& schema() const override { return schema_; }
  uint64_t rows() const override { return *points_[kBatches].before().rbegin(); }

  Survey TakeSurvey(const SurveyRequest& request) override {
    Survey survey{.seek_points = {{}, points_[kDictionaries]}};
    const SeekPoints& all = points_[kBatches];
    SeekPoints& kept = survey.seek_points[kBatches];
    for (int i = 0; i < all.offsets_size(); ++i) {
      const bool is_inner = i > 0 && i + 1 < all.offsets_size();
      if (is_inner && all.offsets(i) < *kept.offsets().rbegin() + request.spacing_bytes) continue;
      if (is_inner) survey.cuts.push_back(all.before(i));
      kept.add_offsets(all.offsets(i));
      kept.add_before(all.before(i));
    }
    if (request.vector_column >= 0) {
      survey.lengths = CountLengths(request.vector_column);
      survey.decoding_bytes = DecodingBytes(request.vector_column, survey.lengths);
    }
    for (const int column : request.attribute_columns) survey.attribute_bytes += MemoryOf(column);
    return survey;
  }

  void ReadVectors(int column, VectorSink& sink) override {
    ForEachBatch(column, sink.first(), sink.end(), [&](const Piece& piece) {
      piece.body.WriteVectors(piece.array, piece.first, piece.count, piece.first_in_file, sink);
    });
  }

  arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) override {
    arrow::ArrayVector arrays;
    ForEachBatch(column, first, first + count, [&](const Piece& piece) {
      arrays.push_back(arrow::MakeArray(piece.body.Cut(piece.array, piece.first, piece.count)));
    });
    return arrays;
  }

 private:
  struct Piece {
    const BatchBody& body;
    const arrow::ArrayData& array;
    uint64_t first;
    uint64_t count;
    uint64_t first_in_file;
  };

  // Null at the end of the stream.
  const Entry* EntryAt(uint64_t offset) {
    if (const auto known = entries_.find(offset); known != entries_.end()) return &known->second;
    if (offset >= end_) return nullptr;
    const BufferPtr start =
        bytes_.Read(offset, std::max(kPrefixBytes, std::min(kUsualMetadataBytes, end_ - offset)));
    Expect(LoadUnaligned<uint32_t>(start->data()) == kMarker, "a message is damaged");
    const uint64_t length = LoadUnaligned<uint32_t>(start->data() + sizeof kMarker);
    if (length == 0) return nullptr;
    const BufferPtr metadata = kPrefixBytes + length <= static_cast<uint64_t>(start->size())
                                   ? Expect(start->CopySlice(kPrefixBytes, length))
                                   : bytes_.Read(offset + kPrefixBytes, length);
    Entry entry{Expect(Message::Open(metadata, nullptr)), offset, offset + kPrefixBytes + length};
    Expect(entry.message->body_length() >= 0 && entry.end() <= end_, "it was cut short");
    if (entry.message->type() == MessageType::RECORD_BATCH) {
      const auto rows = FindField(*entry.message, kBatchLength);
      entry.rows = rows ? At<uint64_t>(*metadata, *rows) : 0;
      Expect(entry.rows < uint64_t{1} << 40, "a record batch has an impossible number of rows");
    }
    return &entries_.emplace(offset, std::move(entry)).first->second;
  }

  // Ends the stream at the footer, and returns the offset of the first message that the footer lists.
  uint64_t ReadFooter() {
    const uint64_t trailer_bytes = sizeof(uint32_t) + kMagic.size();
    const BufferPtr trailer = bytes_.Read(end_ - trailer_bytes, trailer_bytes);
    Expect(trailer->ToString().ends_with(kMagic), "it was cut short");
    end_ -= trailer_bytes + At<uint32_t>(*trailer, 0);
    const BufferPtr footer = bytes_.Read(end_, At<uint32_t>(*trailer, 0));
    uint64_t first = end_;
    for (const Field field : {kFooterDictionaries, kFooterBatches}) {
      const auto place = FindField(*footer, At<uint32_t>(*footer, 0), field);
      const int64_t blocks = place ? *place + At<uint32_t>(*footer, *place) : 0;
      if (place && At<uint32_t>(*footer, blocks) > 0) {
        first = std::min(first, At<uint64_t>(*footer, blocks + sizeof(uint32_t)));
      }
    }
    return first;
  }

  void FindMessages(uint64_t first) {
    points_.resize(2);
    uint64_t rows = 0;
    for (const Entry* entry = EntryAt(first); entry != nullptr; entry = EntryAt(entry->end())) {
      if (entry->message->type() == MessageType::DICTIONARY_BATCH)
        points_[kDictionaries].add_offsets(entry->offset);
      if (entry->rows == 0) continue;
      points_[kBatches].add_offsets(entry->offset);
      points_[kBatches].add_before(rows);
      rows += entry->rows;
    }
    points_[kBatches].add_offsets(end_);
    points_[kBatches].add_before(rows);
  }

  static bool IsPlainBatch(const Entry& entry) {
    // Before version 5, compression was declared elsewhere.
    return entry.rows > 0 && entry.message->metadata_version() >= arrow::ipc::MetadataVersion::V5 &&
           !FindField(*entry.message, kBatchCompression);
  }

  const BatchBody& BodyOf(const Entry& entry) {
    return bodies_
        .try_emplace(entry.offset, bytes_, entry.body_offset, entry.message->body_length(),
                     !IsPlainBatch(entry))
        .first->second;
  }

  std::shared_ptr<arrow::ArrayData> LayOut(const Entry& batch, int column) {
    auto messages = std::make_unique<MessageQueue>();
    messages->Push(*schema_message_, nullptr);
    for (const uint64_t offset : points_[kDictionaries].offsets()) {
      // A stream can replace a dictionary. A file cannot, and may have them last.
      if (is_stream_ && offset > batch.offset) break;
      const Entry& dictionary = *EntryAt(offset);
      messages->Push(*dictionary.message, BodyOf(dictionary).buffer());
    }
    messages->Push(*batch.message, BodyOf(batch).buffer());
    const arrow::ipc::IpcReadOptions options{.included_fields = {column}, .use_threads = false};
    const auto loaded =
        Expect(Expect(arrow::ipc::RecordBatchStreamReader::Open(std::move(messages), options))->Next());
    Expect(loaded != nullptr, "a record batch is missing");
    return loaded->column_data(0);
  }

  template <typename Visit>
  void ForEachBatch(int column, uint64_t begin, uint64_t end, const Visit& visit) {
    const SeekPoints& points = points_[kBatches];
    const int point = std::ranges::upper_bound(points.before(), begin) - points.before().begin() - 1;
    for (uint64_t offset = points.offsets(point), row = points.before(point); row < end;) {
      const Entry* entry = EntryAt(offset);
      Expect(entry != nullptr, "a record batch is missing");
      if (const uint64_t from = std::max(row, begin), to = std::min(row + entry->rows, end); from < to) {
        visit(Piece{BodyOf(*entry), *LayOut(*entry, column), from - row, to - from, from});
      }
      offset = entry->end();
      row += entry->rows;
    }
  }

  LengthCounts CountLengths(int column) {
    LengthCounts lengths;
    for (uint64_t row = 0; row < rows() && lengths.empty(); row += kSampledRows) {
      ForEachBatch(column, row, std::min(rows(), row + kSampledRows), [&](const Piece& piece) {
        Expect(piece.array.child_data.size() == 1 && IsVectorElement(piece.array.child_data[0]->type->id()),
               "its vectors are not plain lists of numbers");
        const std::vector<int64_t> offsets = piece.body.Offsets(piece.array, piece.first, piece.count);
        for (uint64_t i = 0; i < piece.count; ++i) ++lengths[offsets[i + 1] - offsets[i]];
      });
      lengths.erase(0);
      bodies_.clear();
    }
    return lengths;
  }

  // A compressed batch is held as stored, beside all its vectors.
  uint64_t DecodingBytes(int column, const LengthCounts& lengths) const {
    if (lengths.empty()) return 0;
    const uint64_t row_bytes =
        lengths.rbegin()->first * PlainType(schema_->field(column)->type())->field(0)->type()->byte_width();
    uint64_t most = 0;
    for (const auto& [offset, entry] : entries_) {
      if (!IsPlainBatch(entry)) most = std::max(most, entry.message->body_length() + entry.rows * row_bytes);
    }
    return most;
  }

  // Rows of varying size are measured in a few places, and given room to spare.
  uint64_t MemoryOf(int column) {
    const TypePtr type = PlainType(schema_->field(column)->type());
    if (arrow::is_fixed_width(type->id())) return rows() * (std::max(type->byte_width(), 8) + 1);
    const uint64_t count = std::min(rows(), kSampledRows);
    uint64_t most = 0;
    for (const uint64_t first : {uint64_t{0}, (rows() - count) / 2, rows() - count}) {
      uint64_t bytes = 0;
      for (const auto& array : ReadColumn(column, first, count)) {
        bytes += arrow::util::TotalBufferSize(*Conform(*array, type));
      }
      most = std::max(most, bytes);
      if (count == rows()) break;
    }
    return rows() * (DivideUp(most + most / 4, count) + sizeof(int64_t));
  }

  FileBytes bytes_;
  bool is_stream_ = false;
  uint64_t end_ = 0;
  std::map<uint64_t, Entry> entries_;
  std::map<uint64_t, BatchBody> bodies_;
  std::unique_ptr<Message> schema_message_;
  std::shared_ptr<arrow::Schema> schema_;
  std::vector<SeekPoints> points_;
};

}  // namespace

std::unique_ptr<FileReader> OpenIpcFile(FileBytes bytes, const DataFile& file) {
  return std::make_unique<IpcFile>(std::move(bytes), file);
}

}  // namespace nearjoin::table
