// Balanced hierarchical k-means under Euclidean distance.
// Results depend on the arguments alone: never on the CPU or the number of threads.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "base/pool.h"
#include "kmeans/codebook.h"
#include "kmeans/tree.pb.h"

namespace nearjoin {

class CentroidTree {
 public:
  // From 1 to `leaves` leaves, each with a like share of the sample's distinct rows; 16 to 32 rows a leaf
  // are enough. Neighbours get adjacent numbers.
  // With `normalize`, rows count by direction alone, here and in Assign.
  static CentroidTree Train(const Matrix& sample, uint32_t leaves, bool normalize, uint64_t seed, Pool& pool);

  // Brings Assign closer to finding the nearest leaf: its last step then compares about `choices` leaves.
  // Also moves each leaf to the middle of the sample's rows that it now gets.
  void Refine(const Matrix& sample, uint32_t choices, Pool& pool);

  CentroidTree(StoredTree stored, Pool& pool);
  const StoredTree& stored() const { return stored_; }

  uint32_t leaves() const { return stored_.leaves(); }
  // One for each leaf, in float64.
  Matrix centroids() const { return Centres().Slice(0, leaves()); }

  // Writes the leaf of each row, found by descending the tree. Equal rows get the same leaf.
  void Assign(const Matrix& rows, std::span<uint32_t> leaf_of_row, Pool& pool) const;

 private:
  Matrix Centres() const {
    return {stored_.centres().data(), leaves() + codebooks_.size(), stored_.dims(), true};
  }
  bool HasOnlyLeaves(const StoredTree::Node& node) const;
  void PackNodes(Pool& pool);
  void Descend(uint32_t centre, const kmeans::Selection& rows, std::span<uint32_t> leaf_of_row) const;

  StoredTree stored_;
  std::vector<kmeans::Codebook> codebooks_;  // By node.
};

}  // namespace nearjoin
