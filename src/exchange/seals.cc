// A batch is sealed as an Arrow stream, and for the wire as WireRows. The floats of its first column may come
// before those, in packed segments. Each segment has its own checksum, so that it is summed while it is in
// the cache. The rows are followed by the segments' table, a footer, and their seal.
#include <cstring>

#include "base/checksum.h"
#include "base/error.h"
#include "exchange/arrow_stream.h"
#include "exchange/batches.h"
#include "exchange/packed_floats.h"
#include "exchange/plain_rows.h"
#include "exchange/wire_rows.h"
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
  uint64_t rows_offset = 0;
  uint32_t segments = 0;
  uint32_t is_for_wire = 1;  // An Arrow stream has zeros here.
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

// Of the first column, if it has vectors of float32.
std::optional<PlainRows> FloatsOf(const arrow::RecordBatch& batch) {
  if (batch.num_columns() == 0) return std::nullopt;
  const arrow::ArrayData& column = *batch.column_data().front();
  if (column.type->id() != arrow::Type::FIXED_SIZE_LIST ||
      column.child_data.front()->type->id() != arrow::Type::FLOAT)
    return std::nullopt;
  return PlainRows::Of(column);
}

size_t BytesOfEnd(const WireRows& rows, size_t segments) {
  return rows.size() + segments * sizeof(Segment) + sizeof(Footer) + kSealBytes;
}

// Appends all that follows the segments.
std::string WithEnd(std::string bytes, const WireRows& rows, std::span<const Segment> segments,
                    uint64_t identity) {
  const Footer footer{bytes.size(), static_cast<uint32_t>(segments.size())};
  bytes.reserve(bytes.size() + BytesOfEnd(rows, segments.size()));
  rows.AppendTo(bytes);
  for (const Segment& segment : segments) AppendValue(segment, bytes);
  AppendValue(footer, bytes);
  AppendValue(Checksum(std::string_view(bytes).substr(footer.rows_offset), identity), bytes);
  return bytes;
}

// `visit` calls back with the floats, in pieces of any size. The result is empty if packing saves nothing.
std::string SealPacked(const arrow::Field& vectors, const auto& visit, const Batch& others,
                       uint64_t identity) {
  const uint32_t dims = static_cast<const arrow::FixedSizeListType&>(*vectors.type()).list_size();
  const size_t float_bytes = others->num_rows() * dims * sizeof(float);
  if (float_bytes < kFloatBlockBytes) return {};
  const WireRows rest(others, &vectors);
  const size_t count = DivideUp(float_bytes, kSegmentBytes);
  std::string bytes;
  bytes.reserve(float_bytes + count * kMostLostBytes + BytesOfEnd(rest, count));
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
  if (bytes.size() + count * sizeof(Segment) >= float_bytes) return {};

  bytes = WithEnd(std::move(bytes), rest, segments, identity);
  // Queues count a message by its size.
  if (bytes.size() < bytes.capacity() / 4 * 3) bytes.shrink_to_fit();
  return bytes;
}

std::shared_ptr<arrow::Buffer> Unpack(std::string_view packed, std::span<const Segment> segments,
                                      size_t float_bytes) {
  std::shared_ptr<arrow::Buffer> floats = table::AllocateLarge(float_bytes);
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
  return floats;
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
  AppendStream(*batch, bytes);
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
  return WithEnd({}, WireRows(batch), {}, identity);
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
  return WithEnd({}, WireRows(WithVectors(others, picks.front().vector_field, values)), {}, identity);
}

Batch UnsealBatch(std::string sealed, uint64_t identity) {
  std::string_view bytes = sealed;
  const auto checksum = TakeLast<uint64_t>(bytes);
  const std::string_view summed = bytes;
  const auto footer = TakeLast<Footer>(bytes);
  if (footer.is_for_wire == 0)
    return ReadStream(arrow::Buffer::FromString(Unseal(std::move(sealed), identity)));
  RequireIntact(footer.rows_offset <= bytes.size() &&
                Checksum(summed.substr(footer.rows_offset), identity) == checksum);
  std::vector<Segment> segments(footer.segments);
  for (Segment& segment : segments | std::views::reverse) segment = TakeLast<Segment>(bytes);
  if (segments.empty()) {
    sealed.resize(bytes.size());
    return WireRows::Read(std::move(sealed));
  }
  return WireRows::Read(std::string(bytes.substr(footer.rows_offset)),
                        std::bind_front(Unpack, bytes.substr(0, footer.rows_offset), std::span(segments)));
}

}  // namespace nearjoin
