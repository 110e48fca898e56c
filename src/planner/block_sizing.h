// Sizes blocks and tiles to a worker's working memory.
#pragma once

#include "planner/memory_budget.h"

namespace nearjoin {

// Gives the layout blocks of at most so many queries. False if none fit.
bool SizeBlocks(const MemoryBudget& budget, uint64_t wanted_rows, Layout& layout);
// By how much the leader's records of the blocks pass the memory that the rest leaves.
uint64_t LackingBytes(const MemoryBudget& budget, const Layout& layout);
// Lets a holder claim one more tile ahead, if that fits.
bool DeepenQueue(const MemoryBudget& budget, Layout& layout);
// While all `workers` are up.
uint64_t PeakBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers);
// Shares out the memory that the layout leaves.
Bounds BoundsOf(const MemoryBudget& budget, const Layout& layout);

}  // namespace nearjoin
