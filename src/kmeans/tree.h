// Balanced hierarchical k-means under Euclidean distance.
// Results depend on the arguments alone: never on the CPU or the number of threads.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "base/pool.h"

namespace nearjoin {

class CentroidTree {
 public:
  // About `leaves` leaves, each with a like share of the sample. Neighbours get adjacent numbers.
  // With `normalize`, rows count by direction alone, here and in Assign.
  static CentroidTree Train(const Matrix& sample, uint32_t leaves, bool normalize, uint64_t seed, Pool& pool);

  uint32_t leaves() const;

  // Writes the leaf of each row, found by descending the tree. Equal rows get the same leaf.
  void Assign(const Matrix& rows, std::span<uint32_t> leaf_of_row, Pool& pool) const;
};

}  // namespace nearjoin
