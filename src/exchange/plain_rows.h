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

// Calls back with the start of each row. Rows in random order miss the cache, so it fetches ahead.
void VisitRows(std::span<const uint32_t> rows, size_t row_bytes, const auto& start_of, const auto& take) {
  constexpr size_t kCacheLine = 64;
  const size_t ahead = std::max<size_t>(1, 64 / DivideUp(row_bytes, kCacheLine));
  const size_t fetched = std::min(row_bytes, 64 * kCacheLine);
  for (size_t i = 0; i < rows.size(); ++i) {
    const char* later = start_of(rows[std::min(i + ahead, rows.size() - 1)]);
    for (size_t byte = 0; byte < fetched; byte += kCacheLine) __builtin_prefetch(later + byte, 0, 2);
    take(start_of(rows[i]));
  }
}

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

  void Visit(std::span<const uint32_t> rows, const auto& take) const {
    VisitRows(rows, row_bytes, [*this](uint32_t row) { return values + row * row_bytes; }, take);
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
