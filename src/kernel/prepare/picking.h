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

  // Signs overstate a small product, by more the larger the picked coordinates are.
  constexpr float SlopeOf(size_t stride) const {
    return 0.555F + 0.68F * static_cast<float>(PicksOf(stride)) / static_cast<float>(SignedDims(stride));
  }

  size_t sixteenths[2];  // Of all coordinates.
  int corrections;       // Of the bars that they must pass, so that they fill their room.
};

// Near a query so many rows pass that a better guess repays more picks. But those are made for each list.
inline constexpr Picking kFarPicking{{3, 1}, 2};
inline constexpr Picking kNearPicking{{6, 3}, 1};

}  // namespace nearjoin::kernel
