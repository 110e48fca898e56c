// What the system allows this process just now.
#pragma once

#include <cstdint>

namespace nearjoin {

uint64_t OpenFileLimit();

// Whether an allocation can fail while the machine has memory free.
bool HasMemoryLimit();

}  // namespace nearjoin
