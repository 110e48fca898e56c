// The rows of a column that has only numbers or vectors of them, and no nulls. They can be moved as bytes.
#pragma once

#include <arrow/array.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "base/arithmetic.h"

namespace nearjoin {

struct PlainRows {
  static std::optional<PlainRows> Of(const arrow::ArrayData& column) {
    const bool has_vectors = column.type->id() == arrow::Type::FIXED_SIZE_LIST;
    const arrow::ArrayData& numbers = has_vectors ? *column.child_data.front() : column;
    const int64_t width =
        has_vectors ? static_cast<const arrow::FixedSizeListType&>(*column.type).list_size() : 1;
    if (!arrow::is_numeric(numbers.type->id()) || column.MayHaveNulls() || numbers.MayHaveNulls() ||
        width == 0)
      return std::nullopt;
    const int64_t first = numbers.offset + (has_vectors ? column.offset * width : 0);
    const int64_t number_bytes = numbers.type->byte_width();
    return PlainRows{numbers.GetValues<char>(1, first * number_bytes),
                     static_cast<size_t>(width * number_bytes)};
  }

  // Calls back with the start of each row. Rows in random order miss the cache, so it fetches ahead.
  void Visit(std::span<const uint32_t> rows, const auto& take) const {
    constexpr size_t kCacheLine = 64;
    const size_t ahead = std::max<size_t>(1, 32 / DivideUp(row_bytes, kCacheLine));
    const size_t fetched = std::min(row_bytes, 32 * kCacheLine);
    const auto [start, width] = *this;
    for (size_t i = 0; i < rows.size(); ++i) {
      for (size_t byte = 0; i + ahead < rows.size() && byte < fetched; byte += kCacheLine)
        __builtin_prefetch(start + rows[i + ahead] * width + byte);
      take(start + rows[i] * width);
    }
  }

  const char* values;
  size_t row_bytes;
};

// Most columns have eight bytes, which need no call. Returns the end of the copy.
inline char* CopyCell(const char* from, size_t bytes, char* to) {
  if (bytes != sizeof(uint64_t)) return std::copy_n(from, bytes, to);
  std::memcpy(to, from, sizeof(uint64_t));
  return to + bytes;
}

}  // namespace nearjoin
