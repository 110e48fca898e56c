#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <vector>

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

template <typename T>
void ResizeInHugePages(std::vector<T>& values, size_t size) {
  values.reserve(size);
  AdviseHugePages(values.data(), size * sizeof(T));
  values.resize(size);
}

}  // namespace nearjoin
