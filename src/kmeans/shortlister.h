// Finds each row's few nearest leaves of a tree, or nearly so. They are the same on every CPU, and never
// depend on the other rows of a call.
//
// Among many leaves, a row weighs only those of its nearest zones. Among many zones, it weighs only those of
// its nearest branches.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "kmeans/codebook.h"
#include "kmeans/zones.h"

namespace nearjoin::kmeans {

struct Shortlist {
  static constexpr size_t kLength = 12;

  std::array<Finalists::Entry, kLength> entries;  // Nearest first. Padding comes last.
  double least;                                   // Half the squared distance to the first, as a cost.
  int halvings;                                   // Of the costs.
};

class Shortlister {
 public:
  explicit Shortlister(const StoredTree& tree);

  const Codebook& leaves() const { return codebook_; }
  const RoughPanel& rough_leaves() const { return rough_; }
  size_t levels_of_zones() const { return levels_.size(); }

  // Calls take(index, shortlist) for each of the rows.
  void Show(const PickedRows& rows, Pool& pool,
            const std::function<void(size_t, const Shortlist&)>& take) const;
  // Writes the first of each row's shortlist.
  void Nearest(const PickedRows& rows, std::span<uint32_t> nearest, Pool& pool) const;

 private:
  using Taker = std::function<void(size_t first, const Points&, std::span<const Finalists>)>;
  void Find(const PickedRows& rows, Pool& pool, const Taker& take) const;

  Codebook codebook_;
  RoughPanel rough_{codebook_.panel};
  std::deque<Zones> levels_;  // From the top down.
};

}  // namespace nearjoin::kmeans
