#include "exchange/narrow_columns.h"

#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/arrow_status.h"
#include "exchange/plain_rows.h"
#include "table/file/file_bytes.h"

namespace nearjoin {
namespace {

// A narrow column's field has a Note under this key.
constexpr const char* kNoteKey = "nearjoin.narrow";
constexpr size_t kBytesOfNote = 128;  // With what surrounds it.

struct Note {
  uint64_t least;
  uint64_t type;  // Its place among the WideTypes.
};

auto WideTypes() { return std::array{arrow::uint64(), arrow::int64(), arrow::float64()}; }

Batch WithColumn(const Batch& batch, int column, const std::shared_ptr<arrow::Field>& field,
                 std::shared_ptr<arrow::Buffer> values) {
  return Unwrap(batch->SetColumn(
      column, field, arrow::MakeArray(PlainColumn(field->type(), batch->num_rows(), std::move(values)))));
}

}  // namespace

Batch Narrowed(Batch batch) {
  static const auto types = WideTypes();
  const size_t rows = batch->num_rows();
  for (int column = 0; rows > 0 && column < batch->num_columns(); ++column) {
    const auto& field = batch->schema()->field(column);
    const size_t type = std::ranges::find(types, field->type()->id(), &arrow::DataType::id) - types.begin();
    if (type == types.size() || field->HasMetadata() || batch->column_data(column)->MayHaveNulls()) continue;
    const auto values = ValuesOf<uint64_t>(*batch, column);
    const auto [least, most] = std::ranges::minmax(values);
    const size_t width = DivideUp(std::bit_width((most - least) | 1), 8);
    if (rows * (sizeof least - width) < kBytesOfNote) continue;
    const auto bytes = table::AllocateLarge(rows * width + sizeof least);
    for (uint8_t* next = bytes->mutable_data(); const uint64_t value : values) {
      const uint64_t offset = value - least;
      std::memcpy(std::exchange(next, next + width), &offset, sizeof offset);
    }
    const Note note{least, type};
    const auto metadata = arrow::key_value_metadata(
        {kNoteKey}, {std::string(reinterpret_cast<const char*>(&note), sizeof note)});
    batch =
        WithColumn(batch, column,
                   field->WithType(arrow::fixed_size_binary(static_cast<int>(width)))->WithMetadata(metadata),
                   arrow::SliceBuffer(bytes, 0, static_cast<int64_t>(rows * width)));
  }
  return batch;
}

Batch Widened(Batch batch) {
  for (int column = 0; column < batch->num_columns(); ++column) {
    const auto& field = batch->schema()->field(column);
    if (field->type()->id() != arrow::Type::FIXED_SIZE_BINARY || !field->HasMetadata() ||
        field->metadata()->key(0) != kNoteKey)
      continue;
    Note note{};
    field->metadata()->value(0).copy(reinterpret_cast<char*>(&note), sizeof note);
    const size_t width = field->type()->byte_width();
    const size_t rows = batch->num_rows();
    const uint8_t* bytes = batch->column_data(column)->buffers[1]->data();
    std::vector<uint64_t> values(rows);
    for (size_t row = 0; row < rows; ++row) {
      uint64_t offset = 0;
      CopyCell(reinterpret_cast<const char*>(bytes + row * width),
               std::min(sizeof offset, (rows - row) * width), reinterpret_cast<char*>(&offset));
      values[row] = note.least + (offset & ~(UINT64_MAX << 8 * width));
    }
    batch = WithColumn(batch, column, field->WithType(WideTypes().at(note.type))->RemoveMetadata(),
                       arrow::Buffer::FromVector(std::move(values)));
  }
  return batch;
}

}  // namespace nearjoin
