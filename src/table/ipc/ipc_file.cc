#include "table/ipc/ipc_file.h"

#include <arrow/array.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/message.h>
#include <arrow/ipc/reader.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/arithmetic.h"
#include "base/reading_room.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/file/types.h"
#include "table/file/vector_arrays.h"
#include "table/file/vector_type.h"
#include "table/ipc/batch_body.h"
#include "table/ipc/framing.h"

namespace nearjoin::table {
namespace {

using arrow::ipc::Message;
using arrow::ipc::MessageType;

constexpr uint64_t kSampledRows = 4096;
constexpr uint64_t kSampledVectors = 256;

// The places of a file's SeekPoints. The batches' last point is the end of the file.
enum PointList { kBatches, kDictionaries };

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

std::shared_ptr<arrow::ArrayData> WithOnlyChild(const arrow::ArrayData& outer,
                                                std::shared_ptr<arrow::ArrayData> child) {
  auto changed = outer.Copy();
  changed->type = outer.type->id() == arrow::Type::STRUCT ? arrow::struct_({arrow::field("", child->type)})
                                                          : WithChildren(outer.type, {child->type});
  changed->child_data = {std::move(child)};
  return changed;
}

// The column with only the field at these places, so that no other gets read.
std::shared_ptr<arrow::ArrayData> Alone(const arrow::ArrayData& column, std::span<const int> places) {
  if (places.empty()) return column.Copy();
  return WithOnlyChild(column, Alone(*column.child_data.at(places[0]), places.subspan(1)));
}

// Flat lists with nulls for their values, so that only their offsets get read. Null for other shapes.
std::shared_ptr<arrow::ArrayData> WithoutValues(const arrow::ArrayData& vectors, size_t depth) {
  if (depth > 0) {
    const auto inner = WithoutValues(*vectors.child_data[0], depth - 1);
    return inner ? WithOnlyChild(vectors, inner) : nullptr;
  }
  if (!arrow::is_list(vectors.type->id()) || !arrow::is_numeric(vectors.child_data[0]->type->id()))
    return nullptr;
  return WithOnlyChild(vectors, arrow::NullArray(vectors.child_data[0]->length).data());
}

// A file holds a stream, so both are read by going from message to message.
class IpcFile : public FileReader {
 public:
  IpcFile(FileBytes bytes, const DataFile& file) : bytes_(std::move(bytes)) {
    points_.assign(file.seek_points().begin(), file.seek_points().end());
    if (points_.empty()) FindMessages();
    uint64_t head_bytes = points_[kBatches].offsets(0);
    for (const uint64_t offset : points_[kDictionaries].offsets()) head_bytes = std::min(head_bytes, offset);
    const BufferPtr head = bytes_.Read(0, head_bytes);
    is_stream_ = !std::string_view(*head).starts_with(kIpcMagic);
    schema_message_ = ParseSchemaMessage(head);
    arrow::ipc::DictionaryMemo dictionaries;
    schema_ = Expect(arrow::ipc::ReadSchema(*schema_message_, &dictionaries));
    Expect(schema_->is_native_endian(), "it is big-endian");
    CheckRowlessMessages();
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
      if (is_inner && all.before(i) > 0) survey.cuts.push_back(all.before(i));
      kept.add_offsets(all.offsets(i));
      kept.add_before(all.before(i));
    }
    if (request.vector_column >= 0) {
      survey.lengths = SampleLengths(request.vector_column);
      survey.decoding_bytes = DecodingBytes(request.vector_column, survey.lengths);
    }
    for (const int column : request.attribute_columns) survey.AddAttribute(request, column, MemoryOf(column));
    return survey;
  }

  uint64_t RowsTogether(uint64_t first) const override {
    const SeekPoints& points = points_[kBatches];
    const int point = PointAt(first);
    uint64_t offset = points.offsets(point);
    const int last =
        std::ranges::upper_bound(points.offsets(), offset + BytesTogether()) - points.offsets().begin() - 1;
    uint64_t end = points.before(last);
    while (end <= first) {
      const Frame& frame = FrameAt(offset);
      end = frame.is_plain && frame.rows > 0 ? points.before(point + 1) : end + frame.rows;
      offset = frame.end();
    }
    return end - first;
  }

  void ReadVectors(int column, VectorSink& sink) override {
    const SeekPoints& points = points_[kBatches];
    const int last = std::ranges::lower_bound(points.before(), sink.end()) - points.before().begin();
    const uint64_t row_bytes =
        IsBinary(*field(column)) ? sink.binary_bytes() : VectorBytes(column, sink.length());
    bytes_.KeepIfWorthwhile(points.offsets(PointAt(sink.first())), points.offsets(last),
                            (sink.end() - sink.first()) * row_bytes);
    ForEachBatch(column, sink.first(), sink.end(), [&](const Piece& piece) {
      // Locally a block stays in the CPU's cache between being read and being widened.
      const uint64_t stored = sink.takes_prefix() ? piece.body.buffer()->size() / piece.array.length : 0;
      const uint64_t step =
          1 + 2 * bytes_.best_read_bytes() / std::max<uint64_t>({sizeof(float) * sink.length(), stored, 1});
      for (uint64_t done = 0; done < piece.count; done += step) {
        WriteVectors(*piece.Cut(piece.array, done, std::min(step, piece.count - done)),
                     piece.first_in_file + done, sink);
      }
    });
  }

  Lengths ReadLengths(int column, uint64_t first, uint64_t count) override {
    Lengths lengths;
    ForEachBatch(column, first, first + count, [&](const Piece& piece) {
      const auto shapes = WithoutValues(piece.array, piece.depth);
      const uint64_t step = shapes ? piece.count : kSampledVectors;
      for (uint64_t done = 0; done < piece.count; done += step) {
        AppendLengths(*piece.Cut(shapes ? *shapes : piece.array, done, std::min(step, piece.count - done)),
                      lengths);
      }
      bodies_.clear();
    });
    return lengths;
  }

  arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) override {
    arrow::ArrayVector arrays;
    ForEachBatch(column, first, first + count,
                 [&](const Piece& piece) { arrays.push_back(piece.Cut(piece.array, 0, piece.count)); });
    return arrays;
  }

 private:
  struct Piece {
    std::shared_ptr<arrow::Array> Cut(const arrow::ArrayData& laid_out, uint64_t from, uint64_t rows) const {
      return Innermost(arrow::MakeArray(body.Cut(laid_out, first + from, rows)), depth);
    }

    const BatchBody& body;
    const arrow::ArrayData& array;  // A field is in its structs, and alone there.
    size_t depth;
    uint64_t first;
    uint64_t count;
    uint64_t first_in_file;
  };

  const Frame& FrameAt(uint64_t offset) const {
    if (const auto known = frames_.find(offset); known != frames_.end()) return known->second;
    std::optional<Frame> frame = ReadFrame(bytes_, offset);
    Expect(frame.has_value(), "a record batch is missing");
    return frames_.emplace(offset, std::move(*frame)).first->second;
  }

  void FindMessages() {
    points_.resize(2);
    uint64_t rows = 0;
    for (Frame& frame : ReadAllFrames(bytes_)) {
      const bool is_batch = frame.message->type() == MessageType::RECORD_BATCH;
      points_[is_batch ? kBatches : kDictionaries].add_offsets(frame.offset);
      if (is_batch) points_[kBatches].add_before(rows);
      rows += frame.rows;
      frames_.emplace(frame.offset, std::move(frame));
    }
    points_[kBatches].add_offsets(bytes_.size());
    points_[kBatches].add_before(rows);
  }

  const BatchBody& BodyOf(const Frame& frame) {
    return bodies_
        .try_emplace(frame.offset, bytes_, frame.body_offset, frame.message->body_length(), !frame.is_plain)
        .first->second;
  }

  // Has Arrow decode one column of a batch, after the dictionaries. With no batch, only those are decoded.
  std::shared_ptr<arrow::RecordBatch> Decode(const Frame* batch, int column) {
    auto messages = std::make_unique<MessageQueue>();
    messages->Push(*schema_message_, nullptr);
    for (const uint64_t offset : points_[kDictionaries].offsets()) {
      // A stream can replace a dictionary. A file cannot, and may have them last.
      if (is_stream_ && batch != nullptr && offset > batch->offset) break;
      const Frame& dictionary = FrameAt(offset);
      messages->Push(*dictionary.message, BodyOf(dictionary).buffer());
    }
    if (batch != nullptr) messages->Push(*batch->message, BodyOf(*batch).buffer());
    const arrow::ipc::IpcReadOptions options{
        .memory_pool = CountedPool(), .included_fields = {column}, .use_threads = false};
    return Expect(Expect(arrow::ipc::RecordBatchStreamReader::Open(std::move(messages), options))->Next());
  }

  // No read would notice a batch that damage has made to look empty, or like a stream's last dictionary.
  void CheckRowlessMessages() {
    if (frames_.empty()) return;
    if (frames_.rbegin()->second.message->type() != MessageType::RECORD_BATCH) Decode(nullptr, 0);
    for (const auto& [offset, frame] : frames_) {
      if (frame.rows == 0 && frame.message->type() == MessageType::RECORD_BATCH) LayOut(frame, 0);
    }
  }

  std::shared_ptr<arrow::ArrayData> LayOut(const Frame& batch, int column) {
    const auto loaded = Decode(&batch, column);
    Expect(loaded != nullptr, "a record batch is missing");
    Expect(loaded->column_data(0)->length == loaded->num_rows(),
           "a column has more or fewer rows than its batch");
    return loaded->column_data(0);
  }

  // Arrow decompresses all of a column. But a batch holds a struct just as it would an empty one with the
  // fields as columns after it, and so Arrow is told that. Only a dictionary needs its true place.
  std::shared_ptr<arrow::ArrayData> LayOutAlone(const Frame& batch, std::span<const int> places) {
    arrow::ipc::IpcReadOptions options{.memory_pool = CountedPool(), .use_threads = false};
    arrow::FieldVector opened;
    for (const arrow::FieldVector* fields = &schema_->fields(); const int place : places) {
      if (!opened.empty()) opened.back() = opened.back()->WithType(arrow::struct_(arrow::FieldVector()));
      opened.insert(opened.end(), fields->begin(), fields->begin() + place + 1);
      options.included_fields.push_back(static_cast<int>(opened.size() - 1));
      fields = &(*fields)[place]->type()->fields();
    }
    if (places.size() == 1 || batch.is_plain ||
        arrow::ipc::DictionaryFieldMapper(arrow::Schema({opened.back()})).num_dicts() > 0)
      return Alone(*LayOut(batch, places[0]), places.subspan(1));
    const arrow::ipc::DictionaryMemo none;
    const auto message = Expect(Message::Open(batch.message->metadata(), BodyOf(batch).buffer()));
    const auto loaded = Expect(arrow::ipc::ReadRecordBatch(*message, arrow::schema(opened), &none, options));
    std::shared_ptr<arrow::ArrayData> array;
    for (const auto& outer : loaded->column_data() | std::views::reverse)
      array = array ? WithOnlyChild(*outer, array) : outer;
    Expect(array->length == loaded->num_rows(), "a column has more or fewer rows than its batch");
    return array;
  }

  // The last seek point at or before a row.
  int PointAt(uint64_t row) const {
    const auto& before = points_[kBatches].before();
    return std::ranges::upper_bound(before, row) - before.begin() - 1;
  }

  uint64_t VectorBytes(int column, uint64_t dims) const {
    return dims * arrow::bit_width(VectorElement(*field(column))) / 8;
  }

  // Compressed bodies are held whole, however little of them is wanted.
  uint64_t BytesTogether() const { return std::max(kUsualDecodingBytes, bytes_.most_read_bytes()); }

  // Dictionaries stay.
  void DropBodies(uint64_t offset, uint64_t end) {
    for (auto body = bodies_.lower_bound(offset); body != bodies_.end() && body->first < end;)
      body = FrameAt(body->first).message->type() == MessageType::RECORD_BATCH ? bodies_.erase(body)
                                                                               : std::next(body);
  }

  template <typename Visit>
  void ForEachBatch(int column, uint64_t begin, uint64_t end, const Visit& visit) {
    const SeekPoints& points = points_[kBatches];
    const std::vector<int> places = columns().PlacesOf(column);
    const int point = PointAt(begin);
    // Bodies wait for the other columns of the same rows, and no longer.
    const uint64_t stop =
        points.offsets(std::ranges::lower_bound(points.before(), end) - points.before().begin());
    DropBodies(0, points.offsets(point));
    DropBodies(stop, UINT64_MAX);
    for (uint64_t offset = points.offsets(point), row = points.before(point); row < end;) {
      const Frame& frame = FrameAt(offset);
      if (const uint64_t from = std::max(row, begin), to = std::min(row + frame.rows, end); from < to) {
        DropBodies(0, offset - std::min(offset, BytesTogether()));
        DropBodies(offset + BytesTogether(), UINT64_MAX);
        const auto array = LayOutAlone(frame, places);
        visit(Piece{BodyOf(frame), *array, places.size() - 1, from - row, to - from, from});
      }
      offset = frame.end();
      row += frame.rows;
    }
  }

  LengthCounts SampleLengths(int column) {
    LengthCounts lengths;
    const auto sample = [&](uint64_t first) {
      for (const uint64_t length : ReadLengths(column, first, std::min(rows() - first, kSampledVectors))) {
        if (length > 0) ++lengths[length];
      }
    };
    for (uint64_t row = 0; row < rows() && lengths.empty(); row += kSampledVectors) sample(row);
    if (rows() > kSampledVectors && field(column)->type()->id() != arrow::Type::FIXED_SIZE_LIST)
      sample(rows() - kSampledVectors);
    return lengths;
  }

  // A compressed batch is held as stored, beside all its vectors.
  uint64_t DecodingBytes(int column, const LengthCounts& lengths) const {
    if (lengths.empty()) return 0;
    const uint64_t row_bytes = VectorBytes(column, lengths.rbegin()->first);
    uint64_t most = 0;
    for (const auto& [offset, frame] : frames_) {
      if (!frame.is_plain) most = std::max(most, frame.message->body_length() + frame.rows * row_bytes);
    }
    return most;
  }

  // Rows of varying size are measured in a few places, and given room to spare.
  uint64_t MemoryOf(int column) {
    const TypePtr type = HeldType(field(column)->type());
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
  mutable std::map<uint64_t, Frame> frames_;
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
