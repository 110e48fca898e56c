// How a worker's memory is shared between the tables that it holds and the work on them.
#pragma once

#include <cstdint>

#include "base/arithmetic.h"
#include "base/reading_room.h"
#include "plan/plan.pb.h"
#include "planner/job_shape.h"

namespace nearjoin {

inline constexpr double kUsualReadBytes = 32 * kMiB;
inline constexpr uint64_t kMaxSpanCandidates = 1 << 21;
inline constexpr uint64_t kMaxBlocks = 1 << 15;
inline constexpr uint32_t kMaxPasses = 256;

// A layout must fit on so many of its workers.
inline uint32_t Survivors(uint32_t workers) { return workers - workers / 4; }

struct MemoryBudget {
  // The arguments outlive it.
  MemoryBudget(const JobShape& shape, const Fleet& fleet, const Tuning& tuning);

  const JobShape& shape;
  const Fleet& fleet;
  const Tuning& tuning;
  uint64_t working_bytes;  // For reads, blocks and tiles.
  uint64_t holding_bytes;  // For stripes, products and broadcasts.
  uint32_t reads;          // At once.
};

// How many such tasks a worker that holds no stripe can run at once. Throws as RefuseToFit does if none.
uint64_t TasksThatFit(uint64_t task_bytes, const Fleet& fleet);
// Throws kUsage, with what the job needs and what there is.
[[noreturn]] void RefuseToFit(uint64_t needed_bytes, const Fleet& fleet);
[[noreturn]] void RefuseScratch(uint64_t needed_bytes, const Fleet& fleet);

}  // namespace nearjoin
