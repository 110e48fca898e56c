#include "node/machine.h"

#include <malloc.h>
#include <sys/resource.h>
#include <uv.h>

#include <algorithm>
#include <cstdlib>

#include "base/arithmetic.h"

namespace nearjoin {

uint32_t AvailableCores() { return uv_available_parallelism(); }

uint64_t DefaultMemoryBytes() {
  const uint64_t limit = uv_get_constrained_memory();
  const uint64_t total = uv_get_total_memory();
  return (limit == 0 ? total : std::min(limit, total)) / 5 * 4;
}

uint32_t DefaultThreads(uint32_t cores, uint64_t memory_bytes) {
  constexpr uint64_t kBytesPerThread = 48 * kMiB;
  return std::max<uint64_t>(1, std::min<uint64_t>(cores, memory_bytes / kBytesPerThread));
}

void TuneAllocators(uint64_t memory_bytes, uint32_t threads) {
  // Arrow's own allocator would keep a second pile of freed memory.
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", /*replace=*/0);
  // Each arena may keep a few blocks below the threshold. Larger ones go back to the system when freed,
  // at the price of page faults when they are needed again.
  const uint32_t arenas = threads + 1;
  const uint64_t threshold = std::clamp(memory_bytes / 64 / arenas, kMiB / 4, 32 * kMiB);
  mallopt(M_ARENA_MAX, static_cast<int>(arenas));
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(threshold));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(2 * threshold));
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace nearjoin
