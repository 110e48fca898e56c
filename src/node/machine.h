// What this process may use of its machine, and for how long.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace nearjoin {

// Both respect CPU affinity and container limits.
uint32_t AvailableCores();
uint64_t DefaultMemoryBytes();

// A thread for each of `cores`, but no more than leave most of the memory to the job's data.
uint32_t DefaultThreads(uint32_t cores, uint64_t memory_bytes);

// Sets up the allocators so that memory that was freed stays a small part of `memory_bytes`.
// Call it before any other thread starts.
void TuneAllocators(uint64_t memory_bytes, uint32_t threads);

// A node may have a connection to every other.
void RaiseOpenFileLimit();

// The end of `parent`, or a signal that would end both, acts as Ctrl-C, so that no job outlives its caller.
void InterruptWhenParentEnds(pid_t parent);

}  // namespace nearjoin
