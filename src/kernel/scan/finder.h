// One search from start to end: which queries meet which cells, in what order and on which thread.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "kernel/collect/hit_table.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/search.h"

namespace nearjoin::kernel {

struct SearchCounts {
  uint64_t pairs = 0;     // As in Hits.
  uint64_t rescored = 0;  // Of those, the pairs that got a float64 score.
  // The rest count queries.
  uint64_t by_staircase = 0;
  uint64_t by_stretch = 0;
  uint64_t searched_again = 0;
  uint64_t crowded_at_one = 0;

  void operator+=(const SearchCounts& more) {
    pairs += more.pairs;
    rescored += more.rescored;
    by_staircase += more.by_staircase;
    by_stretch += more.by_stretch;
    searched_again += more.searched_again;
    crowded_at_one += more.crowded_at_one;
  }
};

// The shard has rows, the search has queries, and the room's k is above 0.
SearchCounts FindBest(const PreparedShard& shard, const Search& search, HitRoom room, Pool& pool);

uint64_t BytesToFindBest(uint64_t queries, uint32_t dims, uint32_t k, size_t threads, uint64_t probes,
                         bool sieves);

}  // namespace nearjoin::kernel
