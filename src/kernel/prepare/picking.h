// Which coordinates of a query a sieve compares by their signs. The largest count twice. The smallest are
// left out, since their signs would add about as much noise as they tell.
#pragma once

#include <cstddef>

#include "kernel/prepare/packing.h"

namespace nearjoin::kernel {

// Picks come in steps of so many coordinates above zero, and then as many below.
inline constexpr size_t kHalfStep = 8;
inline constexpr size_t kStepPicks = 2 * kHalfStep;

struct Picking {
  // Of those that count once, and of those that count twice.
  constexpr size_t PicksOf(size_t stride, size_t twice) const {
    return RoundUp(sixteenths[twice] * SignedDims(stride) / 16, kStepPicks);
  }
  constexpr size_t PicksOf(size_t stride) const { return PicksOf(stride, 0) + PicksOf(stride, 1); }

  float least[2];        // In root mean squares.
  size_t sixteenths[2];  // Of all coordinates: about as many as pass, if they are normal.
  float slope;           // Signs overstate a small product, by more the larger the picked coordinates are.
};

// Near a query so many rows pass that a better guess repays more picks.
inline constexpr Picking kFarPicking{{1.1F, 1.9F}, {3, 1}, 0.73F};
inline constexpr Picking kNearPicking{{0.55F, 1.3F}, {6, 3}, 0.94F};

}  // namespace nearjoin::kernel
