// All that a shard holds.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "kernel/prepare/cell_map.h"
#include "kernel/prepare/packing.h"
#include "kernel/prepare/ranks.h"
#include "kernel/prepare/row_groups.h"
#include "kernel/prepare/space.h"
#include "kernel/prepare/supports.h"
#include "kernel/search.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

class PreparedShard {
 public:
  // Unless a preparation is chosen, it follows from the sizes.
  PreparedShard(const ShardInput& input, Pool& pool, const std::optional<Preparation>& chosen = std::nullopt);

  // Sorted on first use, since only masses of ties need them so.
  std::span<const uint32_t> RowsInOrder(uint32_t cell) const;

  Vectors base;
  uint32_t originals = 0;  // The rows that are not spare.
  RowOrder row_before;
  bool prune;
  bool force_staircase;
  Preparation preparation;
  Space space;
  std::shared_ptr<const Space> common_space;  // The same, if other shards may have it too.
  CellMap cell_map;
  PackedBase packed;
  Supports supports;
  Ranks ranks;
  RowGroups groups;
  // Cleared once guessed floors have misled many queries; see TopKState.
  mutable std::atomic<bool> guesses_hold = true;
  // Of the queries whose exclusions were counted, how many had several; see TopKState.
  mutable std::atomic<uint64_t> watched_queries = 0;
  mutable std::atomic<uint64_t> much_excluding_queries = 0;
  // Small shards search so many more queries before they try to group them again.
  mutable std::atomic<int64_t> queries_not_to_group = 0;

 private:
  mutable std::vector<std::once_flag> sorted_;  // By cell.
};

}  // namespace nearjoin::kernel
