// Balanced hierarchical k-means under Euclidean distance.
// Results depend on the arguments alone: never on the CPU or the number of threads.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/count_up.h"
#include "base/matrix.h"
#include "base/pool.h"
#include "kmeans/codebook.h"
#include "kmeans/tree.pb.h"

namespace nearjoin {

// The leaves' centres, then the nodes'.
inline Matrix CentresOf(const StoredTree& tree) {
  const size_t rows = tree.leaves() + tree.nodes_size();
  if (tree.float_centres().empty()) return {tree.centres().data(), rows, tree.dims(), true};
  return {tree.float_centres().data(), rows, tree.dims(), false};
}

// One for each leaf.
inline Matrix CentroidsOf(const StoredTree& tree) { return CentresOf(tree).Slice(0, tree.leaves()); }

namespace kmeans {
class Shortlister;
void SetToMean(const PickedRows& rows, std::span<double> centre);
}  // namespace kmeans

class CentroidTree {
 public:
  static constexpr uint32_t kMostChildren = 128;  // Of a node, before Refine.
  // As the `choices` of Refine: rows seek their leaves through zones, and no longer descend.
  static constexpr uint32_t kSeek = UINT32_MAX;

  // From 1 to `leaves` leaves, each with a like share of the sample's distinct rows; 16 to 32 rows a leaf
  // are enough. Neighbours get adjacent numbers.
  // If the sample's rows count by direction alone, so do those in Assign.
  static CentroidTree Train(const kmeans::PickedRows& sample, uint32_t leaves, uint64_t seed, Pool& pool);
  static CentroidTree Train(const Matrix& sample, uint32_t leaves, bool normalize, uint64_t seed,
                            Pool& pool) {
    return Train({sample, CountUpTo(sample.rows), normalize}, leaves, seed, pool);
  }

  // Brings Assign closer to finding the nearest leaf: its last step then compares up to `choices` leaves.
  // Also moves each leaf to the middle of the sample's rows that it now gets.
  void Refine(const kmeans::PickedRows& sample, uint32_t choices, Pool& pool);
  void Refine(const Matrix& sample, uint32_t choices, Pool& pool) {
    Refine({sample, CountUpTo(sample.rows), stored_->normalize()}, choices, pool);
  }

  // The first half of Refine, for the nodes from `first_node` to `end_node`. It moves no leaf, and returns
  // the rows that each leaf gets.
  Ragged<uint32_t> Link(const kmeans::PickedRows& sample, uint32_t choices, uint32_t first_node,
                        uint32_t end_node, Pool& pool);

  // Rounds the centres to float32, which halves their size. The tree cannot be refined afterwards.
  void Narrow(Pool& pool);

  CentroidTree(StoredTree stored, Pool& pool)
      : CentroidTree(std::make_shared<StoredTree>(std::move(stored)), UINT64_MAX, pool) {}
  // Nodes share leaves, so all their codebooks are many times the centroids. Those that exceed `packed_bytes`
  // are packed anew for each use, which changes no result. 0 suits a tree that is used once.
  CentroidTree(std::shared_ptr<StoredTree> stored, uint64_t packed_bytes, Pool& pool);
  const StoredTree& stored() const { return *stored_; }

  uint32_t leaves() const { return stored_->leaves(); }
  // One for each leaf, in float64 unless the tree was narrowed.
  Matrix centroids() const { return CentroidsOf(*stored_); }

  // Null unless the leaves are sought.
  const kmeans::Shortlister* seeker() const { return seeker_.get(); }

  // Writes the leaf of each row, which it seeks or descends to. Equal rows get the same leaf.
  void Assign(const Matrix& rows, std::span<uint32_t> leaf_of_row, Pool& pool) const;

 private:
  // What a descent is to find.
  struct Descent {
    std::span<uint32_t> leaf_of_row;
    std::span<uint32_t> node_of_row;  // The last on each row's way, if it is not empty.
  };

  bool HasOnlyLeaves(const StoredTree::Node& node) const;
  kmeans::PickedRows ChildrenOf(size_t node) const {
    return {CentresOf(*stored_), stored_->nodes(node).children()};
  }
  void MoveLeaves(const Matrix& sample, const Ragged<uint32_t>& members, Pool& pool);
  void Loosen(const kmeans::PickedRows& sample, Pool& pool);
  void PackNodes(Pool& pool);
  void Descend(const Matrix& rows, const Descent& descent, Pool& pool) const;
  void Descend(uint32_t centre, const kmeans::PickedRows& rows, const Descent& descent) const;

  std::shared_ptr<StoredTree> stored_;
  uint64_t packed_bytes_;
  std::vector<kmeans::Codebook> codebooks_;  // By node. One that is not kept packed has only its frame.
  std::shared_ptr<const kmeans::Shortlister> seeker_;  // In their place, if the leaves are sought.
};

// How many children the root of a tree with so many leaves has, at most.
uint32_t ChildrenFor(uint32_t leaves);

// The top of a tree with at most so many leaves and branches. kmeans/branches.h has the rest.
TreeTop TrainTop(const kmeans::PickedRows& sample, uint32_t leaves, uint32_t branches, uint64_t seed,
                 Pool& pool);

}  // namespace nearjoin
