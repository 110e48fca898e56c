// The best base rows known so far for each query of a block.
#pragma once

#include <cstdint>
#include <vector>

#include "exchange/batches.h"
#include "join/tile.pb.h"

namespace nearjoin {

class Ids;

struct Candidates {
  // The first column of `rows`. The position and the id follow, at the same indices as in Rows.
  static constexpr int kMerit = 0;
  // Further columns, which only some searches have.
  static constexpr const char* kList = "list";            // uint32
  static constexpr const char* kTwinList = "twin_list";   // uint32
  static constexpr const char* kEstimate = "estimate";    // double, as in Guess.
  static constexpr const char* kDeviation = "deviation";  // double
  static constexpr const char* kUncapped = "uncapped";  // double: the true merit, where the first is capped.
  static constexpr const char* kStripe = "stripe";      // uint32: where the row's carried columns are.
  static constexpr const char* kCarriedBytes = "carried_bytes";  // uint64
  static constexpr const char* kGroup = "group";  // large_binary: of --distinct-on, as in MatchKeys.

  std::vector<uint32_t> offsets;  // One more than there are queries.
  Batch rows;                     // Best first within each query. May be null if there are none.

  static Candidates None(size_t queries) { return {std::vector<uint32_t>(queries + 1), nullptr}; }
  size_t queries() const { return offsets.size() - 1; }
  size_t size() const { return offsets.back(); }

  // Empty if there is no such column.
  template <typename T>
  std::span<const T> Column(const char* name) const {
    const int column = size() > 0 ? rows->schema()->GetFieldIndex(name) : -1;
    return column < 0 ? std::span<const T>() : ValuesOf<T>(*rows, column);
  }

  // Returns the candidates of some consecutive queries.
  Candidates Slice(size_t first_query, size_t count) const;
};

// The candidates of consecutive sets of queries, as one.
Candidates Concatenate(std::span<const Candidates> all);

// Candidates for some of a block's queries.
struct PartialCandidates {
  std::vector<uint32_t> queries;  // Their numbers in the block, which rise.
  Candidates candidates;
};

// The best k of the union. A row that is in several counts once, so merging twice changes nothing.
// Of a group, only the best row counts.
Candidates Merge(const Candidates& known, std::span<const PartialCandidates> found, uint32_t k);

// The same rows with their true merits, and in the order of those. They can be merged no more.
Candidates Uncapped(const Candidates& candidates);

// A query's floor is its k-th candidate, or its threshold if it has fewer than k. The last `spare` of the
// k only have to exist, so once they do, the floor is the candidate before them.
Floors FloorsOf(const Candidates& candidates, uint32_t k, std::span<const double> thresholds,
                uint32_t spare = 0);
// For a row whose merit equals the query's floor: whether it surely comes after the floor's own row.
bool LosesTie(const Floors& floors, int query, const Ids& ids, size_t row, uint64_t position);

SealedCandidates SealCandidates(const Candidates& candidates, uint64_t identity);
Candidates UnsealCandidates(SealedCandidates sealed, uint64_t identity);

}  // namespace nearjoin
