// Sizes blocks and tiles to a worker's working memory.
#pragma once

#include "planner/memory_budget.h"

namespace nearjoin {

// Gives the layout blocks of at most so many queries. False if none fit.
bool SizeBlocks(const MemoryBudget& budget, uint64_t wanted_rows, Layout& layout);
// The leader's records of the blocks, if it shares the worker's process.
uint64_t RecordBytes(const MemoryBudget& budget, const Layout& layout);
// By how much those pass the memory that the rest leaves.
uint64_t LackingBytes(const MemoryBudget& budget, const Layout& layout);
// Lets a holder claim one more tile ahead, if that fits.
bool DeepenQueue(const MemoryBudget& budget, Layout& layout);
// While all `workers` are up.
uint64_t PeakBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers);
// Shares out the memory that the layout leaves.
Bounds BoundsOf(const MemoryBudget& budget, const Layout& layout);

// Otherwise some blocks have more excluded pairs or longer ids than others.
bool HasEvenBlocks(const JobShape& shape);
// Grows sized blocks, and their number, until a worker has so many queries open. Returns what they then need
// beyond the working memory.
uint64_t OpenMore(const MemoryBudget& budget, uint64_t open_queries, Layout& layout);

}  // namespace nearjoin
