#pragma once

#include <sys/mman.h>

#include <cstdint>

#include "base/arithmetic.h"

namespace nearjoin {

inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

// Asks for the whole huge pages within this untouched memory, which spares most of its page faults.
inline void AdviseHugePages(void* start, uint64_t bytes) {
  const auto address = reinterpret_cast<uintptr_t>(start);
  const uint64_t skipped = RoundUp(address, kHugePageBytes) - address;
  if (bytes < skipped + kHugePageBytes) return;
  madvise(static_cast<char*>(start) + skipped, (bytes - skipped) / kHugePageBytes * kHugePageBytes,
          MADV_HUGEPAGE);
}

}  // namespace nearjoin
