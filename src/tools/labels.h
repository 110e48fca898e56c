// Ids, keys and carried values in the plain form in which a result is compared with its inputs.
#pragma once

#include <arrow/array.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "table/rows.h"

namespace nearjoin::tools {

// A number, a string or bytes.
struct Id {
  __int128 number = 0;  // Of a decimal, its digits.
  std::optional<std::string> text;
  int32_t scale = 0;
  bool is_binary = false;

  // `ids` has a type of Rows::kId.
  static Id At(const arrow::Array& ids, int64_t row);
  // Stands in for an id where there are too many to keep. Those that int64 holds never share a tag.
  static uint64_t TagAt(const arrow::Array& ids, int64_t row);
  uint64_t Tag() const;

  // Without the zeros that end a fraction.
  Id Reduced() const;
  // Equal for equal ids, also in columns of different types.
  uint64_t Fingerprint() const;
  std::string ToString() const;
  auto operator<=>(const Id&) const = default;
};

inline constexpr uint64_t kNullKey = 0;

// A hash of each row's values in so many columns, or kNullKey if one of them is null.
// They are its last, but for those `after` them.
std::vector<uint64_t> KeysOf(const Rows& rows, int columns, int after = 0);

// A row's values in these columns, as text. Rows are never held as views, so a column of those has such
// texts already.
std::string ValuesAt(const arrow::ArrayVector& columns, int64_t row);

}  // namespace nearjoin::tools
