// A batch is sealed as an Arrow stream. On the wire, the floats of its first column may come before that, in
// packed segments. Each segment has its own checksum, so that it is summed while it is in the cache. The
// stream then has vectors of no length, and is followed by the segments' table, a footer, and their seal.
#include <arrow/io/memory.h>
#include <arrow/ipc/api.h>

#include <cstring>

#include "base/arrow_status.h"
#include "base/checksum.h"
#include "exchange/batches.h"
#include "exchange/narrow_columns.h"
#include "exchange/packed_floats.h"
#include "exchange/plain_rows.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

constexpr size_t kSealBytes = sizeof(uint64_t);
constexpr size_t kSegmentBytes = 64 * kFloatBlockBytes;

struct Segment {
  uint64_t checksum;
  uint32_t bytes;
  uint32_t blocks;  // Its further floats are plain.
};

struct Footer {
  uint64_t stream_offset = 0;
  uint32_t dims = 0;
  uint32_t segments = 0;  // A plain stream ends in four zero bytes, so it has none.
};

void RequireIntact(bool is_intact) {
  if (is_intact) return;
  throw Error(ErrorKind::kInput, "the job's working data fails its checksum",
              "check the store and the machines' memory, then run the job again");
}

void AppendValue(const auto& value, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
T TakeLast(std::string_view& bytes) {
  T value{};
  RequireIntact(bytes.size() >= sizeof value);
  std::memcpy(&value, &bytes[bytes.size() - sizeof value], sizeof value);
  bytes.remove_suffix(sizeof value);
  return value;
}

class StringStream final : public arrow::io::OutputStream {
 public:
  explicit StringStream(std::string& out) : out_(out), start_(std::ssize(out)) {}

  using arrow::io::OutputStream::Write;
  arrow::Status Write(const void* data, int64_t size) override {
    out_.append(static_cast<const char*>(data), size);
    return arrow::Status::OK();
  }
  arrow::Status Close() override { return arrow::Status::OK(); }
  arrow::Result<int64_t> Tell() const override { return std::ssize(out_) - start_; }
  bool closed() const override { return false; }

 private:
  std::string& out_;
  int64_t start_;
};

void WriteStream(const arrow::RecordBatch& batch, arrow::io::OutputStream& out) {
  auto options = arrow::ipc::IpcWriteOptions::Defaults();
  options.use_threads = false;
  const auto writer = Unwrap(arrow::ipc::MakeStreamWriter(&out, batch.schema(), options));
  Check(writer->WriteRecordBatch(batch));
  Check(writer->Close());
}

size_t StreamBytes(const arrow::RecordBatch& batch) {
  arrow::io::MockOutputStream counter;
  WriteStream(batch, counter);
  return counter.GetExtentBytesWritten();
}

Batch ReadStream(std::string bytes) {
  auto options = arrow::ipc::IpcReadOptions::Defaults();
  options.use_threads = false;
  const auto input = std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(bytes)));
  return Widened(Unwrap(Unwrap(arrow::ipc::RecordBatchStreamReader::Open(input, options))->Next()));
}

// Of the first column, if it has vectors of float32.
std::optional<PlainRows> FloatsOf(const arrow::RecordBatch& batch) {
  if (batch.num_columns() == 0) return std::nullopt;
  const arrow::ArrayData& column = *batch.column_data().front();
  if (column.type->id() != arrow::Type::FIXED_SIZE_LIST ||
      column.child_data.front()->type->id() != arrow::Type::FLOAT)
    return std::nullopt;
  return PlainRows::Of(column);
}

// Puts a column like `model` in front.
Batch WithVectors(const Batch& others, const arrow::Field& model, int dims,
                  std::shared_ptr<arrow::Buffer> floats) {
  arrow::FieldVector fields = others->schema()->fields();
  arrow::ArrayDataVector columns = others->column_data();
  fields.insert(fields.begin(), model.WithType(arrow::fixed_size_list(model.type()->field(0), dims)));
  columns.insert(columns.begin(), PlainColumn(fields.front()->type(), others->num_rows(), std::move(floats)));
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields), others->schema()->metadata()),
                                  others->num_rows(), std::move(columns));
}

// `visit` calls back with the floats, in pieces of any size. The result is empty if packing saves nothing.
std::string SealPacked(const arrow::Field& vectors, const auto& visit, const Batch& others,
                       uint64_t identity) {
  const uint32_t dims = static_cast<const arrow::FixedSizeListType&>(*vectors.type()).list_size();
  const size_t float_bytes = others->num_rows() * dims * sizeof(float);
  if (float_bytes < kFloatBlockBytes) return {};
  const Batch rest = WithVectors(Narrowed(others), vectors, 0, table::AllocateLarge(0));
  const size_t count = DivideUp(float_bytes, kSegmentBytes);
  const size_t table_bytes = count * sizeof(Segment) + sizeof(Footer);
  std::string bytes;
  bytes.reserve(float_bytes + count * kMostLostBytes + StreamBytes(*rest) + table_bytes + kSealBytes);
  std::vector<Segment> segments;
  std::string gathered;
  gathered.reserve(std::min(float_bytes, kSegmentBytes));
  const auto add_segment = [&](std::string_view floats) {
    const size_t start = bytes.size();
    const uint32_t blocks = PackFloats(floats, bytes);
    const auto packed =
        std::string_view(bytes.append(floats.substr(blocks * kFloatBlockBytes))).substr(start);
    segments.push_back({Checksum(packed), static_cast<uint32_t>(packed.size()), blocks});
    gathered.clear();
  };
  visit([&](std::string_view floats) {
    while (!floats.empty()) {
      const std::string_view some = floats.substr(0, kSegmentBytes - gathered.size());
      floats.remove_prefix(some.size());
      const std::string_view segment = some.size() == kSegmentBytes ? some : gathered.append(some);
      if (segment.size() == kSegmentBytes) add_segment(segment);
    }
  });
  if (!gathered.empty()) add_segment(gathered);
  if (bytes.size() + table_bytes >= float_bytes) return {};

  const Footer footer{bytes.size(), dims, static_cast<uint32_t>(segments.size())};
  StringStream out(bytes);
  WriteStream(*rest, out);
  for (const Segment& segment : segments) AppendValue(segment, bytes);
  AppendValue(footer, bytes);
  AppendValue(Checksum(std::string_view(bytes).substr(footer.stream_offset), identity), bytes);
  // Queues count a message by its size.
  if (bytes.size() < bytes.capacity() / 4 * 3) bytes.shrink_to_fit();
  return bytes;
}

// `tail` is the stream and the table, which have passed their checksum.
Batch Unpack(std::string_view packed, std::string_view tail, const Footer& footer) {
  std::vector<Segment> segments(footer.segments);
  for (Segment& segment : segments | std::views::reverse) segment = TakeLast<Segment>(tail);
  const Batch rest = ReadStream(std::string(tail));
  const auto floats = table::AllocateLarge(rest->num_rows() * footer.dims * sizeof(float));
  std::span<char> room = floats->mutable_span_as<char>();
  for (const Segment& segment : segments) {
    const std::string_view bytes = packed.substr(0, segment.bytes);
    packed.remove_prefix(bytes.size());
    RequireIntact(Checksum(bytes) == segment.checksum);
    const size_t in_blocks = segment.blocks * kFloatBlockBytes;
    RequireIntact(in_blocks <= room.size());
    const std::string_view plain = UnpackFloats(bytes, room.first(in_blocks));
    room = room.subspan(in_blocks);
    room = room.subspan(plain.copy(room.data(), room.size()));
  }
  RequireIntact(room.empty());
  return WithVectors(DropColumns(rest, 0, 1), *rest->schema()->field(0), static_cast<int>(footer.dims),
                     floats);
}

}  // namespace

std::string Seal(std::string bytes, uint64_t identity) {
  AppendValue(Checksum(bytes, identity), bytes);
  return bytes;
}

std::string Unseal(std::string sealed, uint64_t identity) {
  std::string_view bytes = sealed;
  const auto checksum = TakeLast<uint64_t>(bytes);
  RequireIntact(Checksum(bytes, identity) == checksum);
  sealed.resize(bytes.size());
  return sealed;
}

std::string SealBatch(const Batch& batch, uint64_t identity) {
  std::string bytes;
  bytes.reserve(StreamBytes(*batch) + kSealBytes);
  StringStream out(bytes);
  WriteStream(*batch, out);
  return Seal(std::move(bytes), identity);
}

std::string SealForWire(const Batch& batch, uint64_t identity) {
  if (const auto floats = FloatsOf(*batch)) {
    const auto visit = [&](const auto& take) {
      take({floats->values, batch->num_rows() * floats->row_bytes});
    };
    std::string packed = SealPacked(*batch->schema()->field(0), visit, DropColumns(batch, 0, 1), identity);
    if (!packed.empty()) return packed;
  }
  return SealBatch(Narrowed(batch), identity);
}

std::string SealForWire(std::span<const Picks> picks, uint64_t identity) {
  const arrow::Field& field = *picks.front().vector_field;
  std::vector<Batch> pieces;
  for (const Picks& some : picks) {
    Require(some.vector_field->Equals(field), "vectors of one type");
    pieces.push_back(some.others);
  }
  const Batch others = Concatenate(pieces);
  const auto visit = [&](const auto& take) {
    for (const Picks& some : picks) some.visit(take);
  };
  const auto& type = static_cast<const arrow::FixedSizeListType&>(*field.type());
  if (type.value_type()->id() == arrow::Type::FLOAT) {
    if (std::string packed = SealPacked(field, visit, others, identity); !packed.empty()) return packed;
  }
  const auto values =
      table::AllocateLarge(others->num_rows() * type.list_size() * type.value_type()->byte_width());
  char* next = values->mutable_data_as<char>();
  visit([&](std::string_view bytes) { next += bytes.copy(next, bytes.size()); });
  return SealBatch(WithVectors(Narrowed(others), field, type.list_size(), values), identity);
}

Batch UnsealBatch(std::string sealed, uint64_t identity) {
  std::string_view bytes = sealed;
  const auto checksum = TakeLast<uint64_t>(bytes);
  const std::string_view summed = bytes;
  const auto footer = TakeLast<Footer>(bytes);
  if (footer.segments == 0) return ReadStream(Unseal(std::move(sealed), identity));
  RequireIntact(footer.stream_offset <= bytes.size() &&
                Checksum(summed.substr(footer.stream_offset), identity) == checksum);
  return Unpack(bytes.substr(0, footer.stream_offset), bytes.substr(footer.stream_offset), footer);
}

}  // namespace nearjoin
