// The order of ids: integers by value, strings by bytes.
#pragma once

#include <arrow/array.h>

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string_view>

namespace nearjoin {

// A view of a Rows::kId column, which must outlive it.
class Ids {
 public:
  explicit Ids(const arrow::Array& column) : is_signed_(column.type_id() == arrow::Type::INT64) {
    if (column.type_id() == arrow::Type::LARGE_STRING) {
      strings_ = &static_cast<const arrow::LargeStringArray&>(column);
    } else {
      integers_ = column.data()->GetValues<uint64_t>(1);
    }
  }

  // Both columns hold strings, or both integers.
  std::strong_ordering Compare(size_t row, const Ids& other, size_t other_row) const {
    if (strings_ != nullptr) return Bytes(row) <=> other.Bytes(other_row);
    return Integer(row) <=> other.Integer(other_row);
  }

  // A lower key means a lower id. Strings that begin alike share a key.
  uint64_t Key(size_t row) const {
    if (strings_ == nullptr) return integers_[row] ^ (is_signed_ ? uint64_t{1} << 63 : 0);
    const std::string_view bytes = Bytes(row);
    uint64_t key = 0;
    for (size_t i = 0; i < sizeof key; ++i)
      key = key << 8 | (i < bytes.size() ? static_cast<uint8_t>(bytes[i]) : 0);
    return key;
  }

  // Equal only for equal ids.
  std::string_view Bytes(size_t row) const {
    if (strings_ != nullptr) return strings_->GetView(static_cast<int64_t>(row));
    return {reinterpret_cast<const char*>(integers_ + row), sizeof(uint64_t)};
  }

 private:
  __int128 Integer(size_t row) const {
    return is_signed_ ? __int128{static_cast<int64_t>(integers_[row])} : __int128{integers_[row]};
  }

  bool is_signed_;
  const arrow::LargeStringArray* strings_ = nullptr;
  const uint64_t* integers_ = nullptr;
};

}  // namespace nearjoin
