// Candidates, which are rows that passed the filter, with estimates of their values; and selection among
// them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <utility>

#include "kernel/array.h"

namespace nearjoin::kernel {

// A view of a few arrays, each with room for a whole vector after its last entry.
struct Estimates {
  float* lows = nullptr;    // Estimates of their values, on the low side.
  float* uppers = nullptr;  // Upper bounds of their values.
  uint32_t* rows = nullptr;
  size_t size = 0;
  float* caps = nullptr;  // Only in a search that sieves.

  void Prefetch() const {
    kernel::Prefetch(lows, size * sizeof(float));
    kernel::Prefetch(uppers, size * sizeof(float));
    kernel::Prefetch(rows, size * sizeof(uint32_t));
    if (caps != nullptr) kernel::Prefetch(caps, size * sizeof(float));
  }

  // The least and the most that the true value can be. A low estimate lies at least half as far below the
  // upper bound. Once a cap has cut them, they tell only of the capped value.
  std::pair<float, float> TrueBounds(size_t index) const {
    constexpr float kAny = std::numeric_limits<float>::infinity();
    if (caps != nullptr && uppers[index] >= caps[index]) return {-kAny, kAny};
    return {lows[index] - (uppers[index] - lows[index]), uppers[index]};
  }

  void PushBack(const Estimates& from, size_t index) {
    lows[size] = from.lows[index];
    uppers[size] = from.uppers[index];
    if (caps != nullptr) caps[size] = from.caps[index];
    rows[size++] = from.rows[index];
  }

  void Append(const Estimates& more) {
    std::copy_n(more.lows, more.size, lows + size);
    std::copy_n(more.uppers, more.size, uppers + size);
    std::copy_n(more.rows, more.size, rows + size);
    if (caps != nullptr) std::copy_n(more.caps, more.size, caps + size);
    size += more.size;
  }
};

// Room for several lists of candidates.
class EstimateLists {
 public:
  EstimateLists(size_t lists, size_t capacity, bool capped = false, Filling filling = Filling::kDense)
      : capacity_(RoundUp(capacity, kWidestVector)),
        capped_(capped),
        values_(Arrays(capped) * lists * capacity_, filling) {}

  static uint64_t BytesFor(uint64_t lists, uint64_t capacity, bool capped = true) {
    return Arrays(capped) * sizeof(float) * lists * RoundUp(capacity, kWidestVector);
  }

  Estimates View(size_t list, size_t size = 0) const {
    float* first = &values_[Arrays(capped_) * list * capacity_];
    return {first, first + capacity_, reinterpret_cast<uint32_t*>(first + 2 * capacity_), size,
            capped_ ? first + 3 * capacity_ : nullptr};
  }

  // Room for a merit for each candidate, over the estimates and bounds, which are then lost.
  double* MeritsOver(size_t list) const { return reinterpret_cast<double*>(View(list).lows); }

 private:
  static size_t Arrays(bool capped) { return capped ? 4 : 3; }

  size_t capacity_;
  bool capped_;
  Array<float> values_;
};

// A number that at least k of the low estimates reach, and seldom many more. There must be k candidates.
float ReachedByBest(const Estimates& estimates, size_t k);

// Drops the candidates whose upper bound is below the floor.
void DropBelow(float floor, Estimates& estimates);

}  // namespace nearjoin::kernel
