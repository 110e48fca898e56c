// Plans a join with a threshold and a large k for a few matches a query. See join/many_matches.h.
#pragma once

#include "planner/streaming.h"

namespace nearjoin {

// `best` lays out a shape for all of its k.
std::optional<Prediction> ForUsualMatches(const JobShape& shape, const Tuning& tuning,
                                          const BestLayout& best);

// Gives more matches half of what the layout leaves. The budget is that of the HeldShape, and `most_matches`
// is what one query can have.
void BoundMatches(const MemoryBudget& budget, const Layout& layout, uint64_t most_matches, Bounds& bounds);

}  // namespace nearjoin
