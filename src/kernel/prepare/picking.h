// Which coordinates of a query a sieve compares by their signs. The largest count twice. The smallest are
// left out, since their signs would add about as much noise as they tell.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "kernel/prepare/packing.h"

namespace nearjoin::kernel {

// Picks come in steps of so many coordinates above zero, and then as many below.
inline constexpr size_t kHalfStep = 8;
inline constexpr size_t kStepPicks = 2 * kHalfStep;

// Near a query so many rows pass that a better guess repays more picks.
struct Picking {
  constexpr Picking(bool is_near, size_t stride)
      : once(WholeSteps(SignedDims(stride) * (is_near ? 4 : 3) / 16, stride < 128 ? 1 : 2)),
        twice(WholeSteps(SignedDims(stride) * (is_near ? 2 : 1) / 16, 1)),
        picks(once + twice),
        corrections(is_near ? 1 : 2),
        slope(0.555F + 0.68F * static_cast<float>(picks) / static_cast<float>(SignedDims(stride))) {}

  static constexpr uint32_t WholeSteps(size_t picks, size_t fewest_steps) {
    return std::max(picks / kStepPicks, fewest_steps) * kStepPicks;
  }

  uint32_t once;
  uint32_t twice;
  uint32_t picks;
  int corrections;  // Of the bars that the picks must pass, so that they fill their room.
  float slope;      // Signs overstate a small product, by more the larger the picked coordinates are.
};

}  // namespace nearjoin::kernel
