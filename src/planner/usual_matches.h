// Plans a join with a threshold and a large k for the matches that queries are likely to have. See
// join/many_matches.h.
#pragma once

#include "base/pool.h"
#include "planner/streaming.h"
#include "store/store.h"

namespace nearjoin {

// The mean that a glance at both tables suggests, with at most k for a query. It changes no row, and is 0
// where it would not repay the glance. It counts pairs that a condition bars, so under -k all, where nothing
// would limit that error, it is then 0 too.
uint32_t LikelyMatches(Store& store, const Plan& plan, Pool& store_pool);

// `best` lays out a shape for all of its k.
std::optional<Prediction> ForUsualMatches(const JobShape& shape, const Tuning& tuning,
                                          const BestLayout& best);

// Gives more matches half of what the layout leaves. The budget is that of the HeldShape, and `most_matches`
// is what one query can have.
void BoundMatches(const MemoryBudget& budget, const Layout& layout, uint64_t most_matches, Bounds& bounds);

}  // namespace nearjoin
