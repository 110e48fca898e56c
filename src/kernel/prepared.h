// All that a shard holds.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "kernel/layout.h"
#include "kernel/packing.h"
#include "kernel/shard.h"
#include "kernel/space.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

class Prepared {
 public:
  Prepared(const ShardInput& input, Pool& pool);

  // Packs the rows again, in wide codes. No search may be running.
  void Widen(Pool& pool);

  // Sorted on first use, since only zero queries need them so.
  std::span<const uint32_t> RowsInOrder(uint32_t cell) const;

  Vectors base;
  RowOrder row_before;
  bool prune;
  Effort effort;
  Space space;
  Layout layout;
  PackedBase packed;
  // Cleared once guessed floors have misled many queries; see Standings.
  mutable std::atomic<bool> guesses_hold = true;

 private:
  mutable std::vector<std::once_flag> sorted_;  // By cell.
};

}  // namespace nearjoin::kernel
