// The directions in which some points differ most, or nearly so. Every CPU gets the same ones.
#pragma once

#include "base/pool.h"
#include "kmeans/lattice.h"

namespace nearjoin::kmeans {

struct Axes {
  static constexpr int kLengthBits = 14;

  Points points;     // Square to each other, and 2^kLengthBits long. Those that are not needed may be zero.
  double share = 0;  // Of the variance that lies along them.
};

// There are at least `count` points.
Axes FindAxes(const Points& points, size_t count, Pool& pool);

}  // namespace nearjoin::kmeans
