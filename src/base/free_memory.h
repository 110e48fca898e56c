// What this process has left of its --memory, as the system counts it. A plan's bounds rest on estimates, so
// this has the last word on rows that are far from the average.
#pragma once

#include <cstdint>
#include <optional>

namespace nearjoin {

// Call it before any other thread starts.
void SetProcessMemory(uint64_t bytes, uint32_t threads);
// Zero if it was not set.
uint64_t ProcessMemory();

// Zero if the system does not tell.
uint64_t ResidentBytes();

// Gives the holes in the heap back to the system, if the process is nearly full and has grown since the last
// time. Then it bounds the spare copies by what is left.
void TrimIfGrown();

// Sets some of the free memory aside while its owner allocates that, so that no other counts on it too.
class MemoryClaim {
 public:
  explicit MemoryClaim(uint64_t bytes);
  ~MemoryClaim();
  MemoryClaim(const MemoryClaim&) = delete;

  // By how much the claim would pass the process's memory. Empty if that was not set.
  std::optional<uint64_t> lacking_bytes() const { return lacking_bytes_; }

 private:
  uint64_t bytes_;
  std::optional<uint64_t> lacking_bytes_;
};

}  // namespace nearjoin
