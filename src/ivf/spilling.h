// Puts each row in two lists: the one that it seeks, and a second one for the queries that the first serves
// worst.
//
// A query misses a row's list when it lies along the row's offset from that centroid. So the second list is a
// near one from which the row's offset is about square to the first (Sun et al., "SOAR", 2023).
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/ivf.pb.h"
#include "kmeans/shortlister.h"

namespace nearjoin::ivf {

// A row names its twin's list in 15 bits.
inline constexpr uint32_t kMostSpilledLists = 1 << 15;

struct ListsOfRows {
  std::vector<uint32_t> firsts;
  std::vector<uint32_t> seconds;
};

class Spiller {
 public:
  // There are at least two lists.
  explicit Spiller(const Lists& lists);

  // The same on every CPU. Equal rows get the same lists.
  ListsOfRows Assign(const Matrix& rows, Pool& pool) const;

 private:
  // The first list and the second.
  std::pair<uint32_t, uint32_t> Choose(const kmeans::Shortlist& nearest) const;

  bool normalize_;
  kmeans::Shortlister shortlister_;
  kmeans::Points centroids_;
  std::vector<double> squares_;  // Of each centroid's length.
};

}  // namespace nearjoin::ivf
