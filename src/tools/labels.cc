#include "tools/labels.h"

#include <absl/strings/str_join.h>
#include <arrow/scalar.h>
#include <arrow/util/decimal.h>
#include <arrow/util/string.h>
#include <arrow/util/utf8.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <format>
#include <span>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "table/file/file_errors.h"

namespace nearjoin::tools {
namespace {

constexpr int64_t kNumbersSpelled = 4;  // A longer list of them is hashed, which is far quicker.

std::optional<std::string_view> TextAt(const arrow::Array& ids, int64_t row) {
  if (!arrow::is_large_binary_like(ids.type_id())) return std::nullopt;
  return static_cast<const arrow::LargeBinaryArray&>(ids).GetView(row);
}

// The bytes of numbers, if equal ones have equal bytes, which nulls and NaNs need not.
std::optional<std::string_view> PlainBytes(const arrow::Array& values) {
  if (!arrow::is_numeric(values.type_id()) || values.null_count() > 0) return std::nullopt;
  const auto has_nan = [&]<typename Bits>(Bits infinity) {
    return std::ranges::any_of(std::span(values.data()->GetValues<Bits>(1), values.length()),
                               [&](Bits bits) { return static_cast<Bits>(bits << 1) >> 1 > infinity; });
  };
  if ((values.type_id() == arrow::Type::HALF_FLOAT && has_nan(uint16_t{0x7c00})) ||
      (values.type_id() == arrow::Type::FLOAT && has_nan(std::bit_cast<uint32_t>(HUGE_VALF))) ||
      (values.type_id() == arrow::Type::DOUBLE && has_nan(std::bit_cast<uint64_t>(HUGE_VAL))))
    return std::nullopt;
  const int width = values.type()->byte_width();
  return std::string_view(values.data()->GetValues<char>(1, values.offset() * width),
                          values.length() * width);
}

// Unequal values have unequal texts, which Arrow's own text of a list, or of bytes, does not promise.
std::string Spelled(const arrow::Scalar& value) {
  if (!value.is_valid) return "null";
  std::vector<std::string> items;
  if (const auto* list = dynamic_cast<const arrow::BaseListScalar*>(&value)) {
    const arrow::Array& all = *list->value;
    if (const auto bytes = all.length() > kNumbersSpelled ? PlainBytes(all) : std::nullopt)
      return std::format("[{} numbers with the hash {:016x}]", all.length(), Hash(*bytes, all.type_id()));
    for (int64_t item = 0; item < list->value->length(); ++item)
      items.push_back(Spelled(*Unwrap(list->value->GetScalar(item))));
  } else if (const auto* fields = dynamic_cast<const arrow::StructScalar*>(&value)) {
    for (const auto& field : fields->value) items.push_back(Spelled(*field));
  } else {
    const std::string text = value.ToString();
    return arrow::util::ValidateUTF8(text) ? table::Quote(text) : arrow::HexEncode(text);
  }
  return "[" + absl::StrJoin(items, ", ") + "]";
}

}  // namespace

Id Id::At(const arrow::Array& ids, int64_t row) {
  if (const auto text = TextAt(ids, row)) {
    return {.text = std::string(*text), .is_binary = ids.type_id() == arrow::Type::LARGE_BINARY};
  }
  if (ids.type_id() == arrow::Type::DECIMAL128) {
    const arrow::Decimal128 value(static_cast<const arrow::Decimal128Array&>(ids).GetValue(row));
    return {.number = __int128{value.high_bits()} << 64 | value.low_bits(),
            .scale = static_cast<const arrow::DecimalType&>(*ids.type()).scale()};
  }
  if (ids.type_id() == arrow::Type::UINT64) return {.number = ids.data()->GetValues<uint64_t>(1)[row]};
  return {.number = ids.data()->GetValues<int64_t>(1)[row]};
}

uint64_t Id::TagAt(const arrow::Array& ids, int64_t row) {
  if (const auto text = TextAt(ids, row)) return Hash(*text);
  if (ids.type_id() == arrow::Type::INT64) return ids.data()->GetValues<uint64_t>(1)[row];
  return At(ids, row).Tag();
}

uint64_t Id::Tag() const {
  if (text) return Hash(*text);
  // A decimal that an integer could hold has that integer's tag.
  const auto low = static_cast<uint64_t>(number);
  return number >= INT64_MIN && number <= INT64_MAX ? low
                                                    : Hash(Hash(low) + static_cast<uint64_t>(number >> 64));
}

Id Id::Reduced() const {
  Id id = *this;
  for (; id.scale > 0 && id.number % 10 == 0; --id.scale) id.number /= 10;
  return id;
}

uint64_t Id::Fingerprint() const {
  if (text) return Hash(*text);
  const Id id = Reduced();
  return Hash(static_cast<uint64_t>(id.number), Hash(static_cast<uint64_t>(id.number >> 64), id.scale));
}

std::string Id::ToString() const {
  if (text) return is_binary ? arrow::HexEncode(*text) : table::Quote(*text);
  return arrow::Decimal128(static_cast<int64_t>(number >> 64), static_cast<uint64_t>(number)).ToString(scale);
}

std::vector<uint64_t> KeysOf(const Rows& rows, int columns, int after) {
  std::vector<uint64_t> keys(rows.size(), kNullKey + 1);
  const int end = rows.batch->num_columns() - after;
  for (int place = end - columns; place < end; ++place) {
    std::shared_ptr<arrow::Array> column = rows.batch->column(place);
    if (arrow::is_temporal(column->type_id())) {
      column = Unwrap(column->View(arrow::fixed_size_binary(column->type()->byte_width())));
    } else if (!arrow::is_base_binary_like(column->type_id()) &&
               column->type_id() != arrow::Type::FIXED_SIZE_BINARY) {
      column = Unwrap(CastValues(*column, arrow::large_utf8()));
    }
    column = Unwrap(CastValues(*column, arrow::large_binary()));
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
    const auto* texts = dynamic_cast<const arrow::StringViewArray*>(column.get());
    text += texts != nullptr ? texts->GetString(row) : Spelled(*Unwrap(column->GetScalar(row)));
  }
  return text;
}

}  // namespace nearjoin::tools
