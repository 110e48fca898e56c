#include "tools/labels.h"

#include <arrow/compute/cast.h>
#include <arrow/scalar.h>

#include <format>

#include "base/arrow_status.h"
#include "base/hash.h"
#include "table/file/file_errors.h"

namespace nearjoin::tools {
namespace {

std::optional<std::string_view> TextAt(const arrow::Array& ids, int64_t row) {
  if (ids.type_id() != arrow::Type::LARGE_STRING) return std::nullopt;
  return static_cast<const arrow::LargeStringArray&>(ids).GetView(row);
}

}  // namespace

Id Id::At(const arrow::Array& ids, int64_t row) {
  if (const auto text = TextAt(ids, row)) return {.text = std::string(*text)};
  if (ids.type_id() == arrow::Type::UINT64) return {.number = ids.data()->GetValues<uint64_t>(1)[row]};
  return {.number = ids.data()->GetValues<int64_t>(1)[row]};
}

uint64_t Id::TagAt(const arrow::Array& ids, int64_t row) {
  const auto text = TextAt(ids, row);
  return text ? Hash(*text) : ids.data()->GetValues<uint64_t>(1)[row];
}

std::string Id::ToString() const { return text ? table::Quote(*text) : std::format("{}", number); }

std::vector<uint64_t> KeysOf(const Rows& rows, int columns) {
  std::vector<uint64_t> keys(rows.size(), kNullKey + 1);
  for (int place = rows.batch->num_columns() - columns; place < rows.batch->num_columns(); ++place) {
    std::shared_ptr<arrow::Array> column = rows.batch->column(place);
    if (arrow::is_temporal(column->type_id())) {
      column = Unwrap(column->View(arrow::fixed_size_binary(column->type()->byte_width())));
    } else if (!arrow::is_base_binary_like(column->type_id()) &&
               column->type_id() != arrow::Type::FIXED_SIZE_BINARY) {
      column = Unwrap(arrow::compute::Cast(*column, arrow::large_utf8()));
    }
    column = Unwrap(arrow::compute::Cast(*column, arrow::large_binary()));
    const auto& values = static_cast<const arrow::LargeBinaryArray&>(*column);
    for (size_t row = 0; row < keys.size(); ++row) {
      keys[row] =
          keys[row] == kNullKey || values.IsNull(row) ? kNullKey : Hash(values.GetView(row), keys[row]);
    }
  }
  return keys;
}

std::string ValuesAt(const arrow::ArrayVector& columns, int64_t row) {
  std::string text;
  for (const auto& column : columns) {
    text += text.empty() ? "" : ", ";
    text += column->IsNull(row) ? "null" : table::Quote(Unwrap(column->GetScalar(row))->ToString());
  }
  return text;
}

}  // namespace nearjoin::tools
