// Handles a query and a cell in which a mass of rows ties with the k-th best, so that the filter would let
// them all through. Among ties only the first in row order matter, so it takes the rows in that order.
#pragma once

#include <cstdint>
#include <vector>

#include "kernel/collect/collector.h"
#include "kernel/collect/top_k_state.h"

namespace nearjoin::kernel {

class Ties {
 public:
  Ties(TopKState& top_k, Collector& collector)
      : top_k_(top_k), shard_(top_k.shard()), collector_(collector) {}

  // Returns false, having offered nothing, if the filter should meet them after all.
  bool Meet(uint32_t query, uint32_t cell);

 private:
  bool MeetAtZero(uint32_t query, uint32_t number);

  TopKState& top_k_;
  const PreparedShard& shard_;
  Collector& collector_;
  std::vector<uint32_t> overlapping_;
};

}  // namespace nearjoin::kernel
