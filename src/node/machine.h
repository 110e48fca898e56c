// What this process may use of its machine.
#pragma once

#include <cstdint>

namespace nearjoin {

// Both respect CPU affinity and container limits.
uint32_t AvailableCores();
uint64_t DefaultMemoryBytes();

// Sets up the allocators so that memory that was freed stays a small part of `memory_bytes`.
// Call it before any other thread starts.
void TuneAllocators(uint64_t memory_bytes, uint32_t threads);

// A node may have a connection to every other.
void RaiseOpenFileLimit();

}  // namespace nearjoin
