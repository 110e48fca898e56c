// What the system's page cache can keep for this process.
#pragma once

#include <cstdint>

namespace nearjoin {

// By the memory that the machine, or its container, has available just now. False in a process that has no
// ProcessMemory, so that no simulation depends on its host.
bool PageCacheHolds(uint64_t bytes);

}  // namespace nearjoin
