// Candidates, which are rows that passed the filter, with estimates of their values; and selection among
// them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "kernel/array.h"

namespace nearjoin::kernel {

// A view of three arrays, each with room for a whole vector after its last entry.
struct Estimates {
  float* lows = nullptr;    // Estimates of their values, on the low side.
  float* uppers = nullptr;  // Upper bounds of their values.
  uint32_t* rows = nullptr;
  size_t size = 0;

  void Prefetch() const {
    kernel::Prefetch(lows, size * sizeof(float));
    kernel::Prefetch(uppers, size * sizeof(float));
    kernel::Prefetch(rows, size * sizeof(uint32_t));
  }

  void PushBack(const Estimates& from, size_t index) {
    lows[size] = from.lows[index];
    uppers[size] = from.uppers[index];
    rows[size++] = from.rows[index];
  }

  void Append(const Estimates& more) {
    std::copy_n(more.lows, more.size, lows + size);
    std::copy_n(more.uppers, more.size, uppers + size);
    std::copy_n(more.rows, more.size, rows + size);
    size += more.size;
  }
};

// Room for several lists of candidates.
class EstimateLists {
 public:
  EstimateLists(size_t lists, size_t capacity, Filling filling = Filling::kDense)
      : capacity_(RoundUp(capacity, kWidestVector)), values_(3 * lists * capacity_, filling) {}

  static uint64_t BytesFor(uint64_t lists, uint64_t capacity) {
    return 3 * sizeof(float) * lists * RoundUp(capacity, kWidestVector);
  }

  Estimates View(size_t list, size_t size = 0) const {
    float* first = &values_[3 * list * capacity_];
    return {first, first + capacity_, reinterpret_cast<uint32_t*>(first + 2 * capacity_), size};
  }

  // Room for a merit for each candidate, over the estimates and bounds, which are then lost.
  double* MeritsOver(size_t list) const { return reinterpret_cast<double*>(View(list).lows); }

 private:
  size_t capacity_;
  Array<float> values_;
};

// A number that at least k of the low estimates reach, and seldom many more. There must be k candidates.
float ReachedByBest(const Estimates& estimates, size_t k);

// Drops the candidates whose upper bound is below the floor.
void DropBelow(float floor, Estimates& estimates);

}  // namespace nearjoin::kernel
