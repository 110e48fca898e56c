// Numbers the groups among a few rows from 0, in the order in which they come.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "kernel/array.h"

namespace nearjoin::kernel {

class GroupPlaces {
 public:
  explicit GroupPlaces(size_t most_rows) : entries_(SizeFor(most_rows)) {}

  static uint64_t BytesFor(size_t most_rows) { return SizeFor(most_rows) * sizeof(Entry); }

  // Forgets all, and makes room for so many.
  void Reset(size_t rows) {
    mask_ = SizeFor(rows) - 1;
    size_ = 0;
    std::fill_n(entries_.data(), mask_ + 1, Entry());
  }

  uint32_t size() const { return size_; }

  uint32_t PlaceOf(uint32_t group) {
    size_t index = group * 0x9E3779B97F4A7C15 >> 32 & mask_;
    // Whether a group is new cannot be predicted, so no branch depends on that.
    while (std::min(entries_[index].group ^ group, entries_[index].group ^ kFree) != 0)
      index = (index + 1) & mask_;
    const uint32_t place = std::min(entries_[index].place, size_);
    size_ += place == size_ ? 1 : 0;
    entries_[index] = {group, place};
    return place;
  }

 private:
  static constexpr uint32_t kFree = UINT32_MAX;

  struct Entry {
    uint32_t group = kFree;
    uint32_t place = kFree;
  };

  static size_t SizeFor(size_t rows) { return std::bit_ceil(4 * rows); }

  Array<Entry> entries_;
  size_t mask_ = 0;
  uint32_t size_ = 0;
};

}  // namespace nearjoin::kernel
