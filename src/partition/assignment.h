// Puts rows in lists: by the nearest centroid or, in an exact join under --match-on, by a hash of their keys.
#pragma once

#include <vector>

#include "kernel/search.h"
#include "partition/broadcasts.h"
#include "partition/columns.h"

namespace nearjoin {

// The own list of each vector: the one that has any equal row of the base, whatever their types. If rows
// spill, it is the first of their two.
std::vector<uint32_t> OwnLists(const Plan& plan, const Matrix& vectors, const Broadcasts& broadcasts,
                               Pool& pool);

// Returns the rows with one more column, which holds the ListKey of each.
Batch WithListKeys(const Plan& plan, const Rows& rows, const Columns& columns, const Broadcasts& broadcasts,
                   Pool& pool);

// The same for rows of the base. If they spill and are exchanged, each comes twice.
Batch BaseWithListKeys(const Plan& plan, const Rows& rows, const Broadcasts& broadcasts, Pool& pool);

// Where spilled rows are not exchanged, a stripe has both lists of each. This then appends its slots again,
// for the second lists, without copying their values.
std::vector<Batch> WithSpares(const Plan& plan, const Broadcasts& broadcasts, std::vector<Batch> slots);

// A spilled row's key ends in its twin, in place of half of the hash.
inline Twin TwinOfKey(uint64_t key) {
  return {static_cast<uint32_t>(key % ivf::kMostSpilledLists), (key & ivf::kMostSpilledLists) != 0};
}

// What the sizes and options allow, which is all that the planner knows.
bool MaySieve(const Plan& plan);
bool MaySpill(const Plan& plan);
// Whether the job trains lists that rows seek, in place of descending the tree. The queries have no say.
bool Seeks(const Plan& plan);
// Whether matches must lie much nearer than a list's rows do to its centroid. They are then often too rare to
// measure a recall on, and the join runs exactly. Stripes that sieve could then prune nothing.
bool HasTightThreshold(const Plan& plan, const Lists& lists);
// Whether the job's stripes keep signs, and its tiles are sieved.
bool Sieves(const Plan& plan, const Lists& lists);
bool Spills(const Plan& plan, uint32_t lists, double rivals);

}  // namespace nearjoin
