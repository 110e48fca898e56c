// The order of ids: numbers by value, strings and other bytes by their bytes.
#pragma once

#include <arrow/array.h>

#include <algorithm>
#include <compare>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/hash.h"

namespace nearjoin {

// A view of a Rows::kId column, which must outlive it.
class Ids {
 public:
  explicit Ids(const arrow::Array& column) : is_signed_(column.type_id() == arrow::Type::INT64) {
    if (arrow::is_large_binary_like(column.type_id())) {
      strings_ = &static_cast<const arrow::LargeBinaryArray&>(column);
    } else if (column.type_id() == arrow::Type::DECIMAL128) {
      decimals_ = &static_cast<const arrow::Decimal128Array&>(column);
    } else {
      integers_ = column.data()->GetValues<uint64_t>(1);
    }
  }

  // Only then are ids in the order of their Bytes.
  bool are_strings() const { return strings_ != nullptr; }

  // The types of the two columns must satisfy table::AreComparableIds.
  std::strong_ordering Compare(size_t row, const Ids& other, size_t other_row) const {
    if (strings_ != nullptr) return Bytes(row) <=> other.Bytes(other_row);
    return Integer(row) <=> other.Integer(other_row);
  }

  // A lower key means a lower id. Strings that begin alike share a key, as do decimals past 64 bits.
  uint64_t Key(size_t row) const {
    constexpr uint64_t kSignBit = uint64_t{1} << 63;
    if (integers_ != nullptr) return integers_[row] ^ (is_signed_ ? kSignBit : 0);
    if (decimals_ != nullptr) {
      return static_cast<uint64_t>(std::clamp<__int128>(Integer(row), INT64_MIN, INT64_MAX)) ^ kSignBit;
    }
    const std::string_view bytes = Bytes(row);
    uint64_t key = 0;
    for (size_t i = 0; i < sizeof key; ++i)
      key = key << 8 | (i < bytes.size() ? static_cast<uint8_t>(bytes[i]) : 0);
    return key;
  }

  // Equal ids have equal hashes, even in columns of two different but comparable types.
  uint64_t HashAt(size_t row) const {
    if (strings_ != nullptr) return Hash(Bytes(row));
    const __int128 number = Integer(row);
    return Hash(static_cast<uint64_t>(number), static_cast<uint64_t>(number >> 64));
  }

  // Within one column, two rows have the same bytes only if they have the same id.
  std::string_view Bytes(size_t row) const {
    if (strings_ != nullptr) return strings_->GetView(static_cast<int64_t>(row));
    if (decimals_ != nullptr) return decimals_->GetView(static_cast<int64_t>(row));
    return {reinterpret_cast<const char*>(integers_ + row), sizeof(uint64_t)};
  }

  void Prefetch(size_t row) const {
    // Where a string lies is itself in memory.
    __builtin_prefetch(strings_ != nullptr ? static_cast<const void*>(strings_->raw_value_offsets() + row)
                                           : Bytes(row).data());
  }

 private:
  // A decimal's digits, without its point.
  __int128 Integer(size_t row) const {
    if (decimals_ != nullptr) {
      __int128 digits = 0;
      std::memcpy(&digits, Bytes(row).data(), sizeof digits);
      return digits;
    }
    return is_signed_ ? __int128{static_cast<int64_t>(integers_[row])} : __int128{integers_[row]};
  }

  bool is_signed_;
  const arrow::LargeBinaryArray* strings_ = nullptr;
  const arrow::Decimal128Array* decimals_ = nullptr;
  const uint64_t* integers_ = nullptr;
};

}  // namespace nearjoin
