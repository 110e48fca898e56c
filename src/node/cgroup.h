// The limits that control groups put on this process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace nearjoin {

struct CgroupLimits {
  uint64_t memory_bytes = std::numeric_limits<uint64_t>::max();
  uint64_t cores = std::numeric_limits<uint64_t>::max();  // The CPU quota, rounded down, and at least 1.
};

// The tightest limits of the process's own groups and of their parents, in cgroups v1 and v2. Schedulers
// often limit a parent, which libuv does not look at. `root` is the folder that holds proc/ and sys/.
CgroupLimits ReadCgroupLimits(const std::filesystem::path& root = "/");

}  // namespace nearjoin
