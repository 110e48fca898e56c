// What this process may use of its machine, and for how long.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

namespace nearjoin {

// Both respect CPU affinity and container limits.
uint32_t AvailableCores();
uint64_t DefaultMemoryBytes();

struct ScratchOptions {
  std::string folder;  // Empty: not given.
  std::optional<uint64_t> most_bytes;
};
// Fills in what was not given, for one of `sharers` processes. Throws kUsage if a given folder is unusable.
ScratchOptions WithDefaults(ScratchOptions scratch, uint32_t sharers = 1);
// What is left of the memory, if the scratch folder is itself in memory.
uint64_t MemoryBeside(const ScratchOptions& scratch, uint64_t memory_bytes);

struct CacheOptions {
  std::string folder;       // Empty: no cache.
  uint64_t most_bytes = 0;  // 0: not given.
};
// Makes the folder, and otherwise does what it does for scratch.
CacheOptions WithDefaults(CacheOptions cache, uint32_t sharers = 1);

// A thread for each of `cores`, but no more than leave most of the memory to the job's data.
uint32_t DefaultThreads(uint32_t cores, uint64_t memory_bytes);

// Sets up the allocators so that memory that was freed stays a small part of `memory_bytes`.
// Call it before any other thread starts.
void TuneAllocators(uint64_t memory_bytes, uint32_t threads);
// Loading the libraries makes much of their code and symbols resident, which no job needs but which counts
// against
// --memory. The system maps again whatever is used later.
void ReleaseStartUpPages();

// A node may have a connection to every other.
void RaiseOpenFileLimit();

// The end of `parent`, or a signal that would end both, acts as Ctrl-C, so that no job outlives its caller.
void InterruptWhenParentEnds(pid_t parent);
// Then one Ctrl-C may come twice, from the terminal and from the parent.
bool FollowsParent();

}  // namespace nearjoin
