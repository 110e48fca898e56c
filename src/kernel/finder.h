// One search from start to end: which queries meet which cells, in what order and on which thread.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "kernel/prepared.h"
#include "kernel/shard.h"

namespace nearjoin::kernel {

// The shard has rows, and the search has queries and a k above 0.
Hits FindBest(const Prepared& shard, const Search& search, Pool& pool);

uint64_t BytesToFindBest(uint64_t queries, uint32_t dims, uint32_t k, size_t threads, uint64_t probes);

}  // namespace nearjoin::kernel
