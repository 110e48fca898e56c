// The best base rows known so far for each query of a block.
#pragma once

#include <cstdint>
#include <vector>

#include "join/batches.h"
#include "join/tile.pb.h"

namespace nearjoin {

struct Candidates {
  // The other columns are those of Rows, at the same places, without the --match-on keys.
  static constexpr int kMerit = 0;

  std::vector<uint32_t> offsets;  // One more than there are queries.
  Batch rows;                     // Best first within each query. May be null if there are none.

  static Candidates None(size_t queries) { return {std::vector<uint32_t>(queries + 1), nullptr}; }
  size_t queries() const { return offsets.size() - 1; }
  size_t size() const { return offsets.back(); }
};

// The best k of the union. A row that is in several counts once, so merging twice changes nothing.
Candidates Merge(std::vector<Candidates> all, uint32_t k);

// Each query's k-th row, or else the threshold.
Floors FloorsOf(const Candidates& candidates, uint32_t k, double threshold);

SealedCandidates SealCandidates(const Candidates& candidates, uint64_t identity);
Candidates UnsealCandidates(SealedCandidates sealed, uint64_t identity);

}  // namespace nearjoin
