#include "node/cgroup.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace nearjoin {
namespace {

using std::filesystem::path;
using Words = std::vector<std::string>;

std::vector<Words> ReadFields(const path& file, const auto& separator) {
  std::vector<Words> lines;
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) lines.push_back(absl::StrSplit(line, separator));
  return lines;
}

// A file that is missing, or says "max" or -1, sets no limit.
void ApplyGroup(const path& group, CgroupLimits& limits) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t bytes = 0; std::ifstream(group / name) >> bytes) {
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
    }
  }
  // In v1 this also tells of parents that a container cannot see.
  std::ifstream statistics(group / "memory.stat");
  uint64_t value = 0;
  for (std::string name; statistics >> name >> value;) {
    if (name == "hierarchical_memory_limit") limits.memory_bytes = std::min(limits.memory_bytes, value);
  }

  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream(group / "cpu.max") >> quota >> period;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota;
  std::ifstream(group / "cpu.cfs_period_us") >> period;
  if (quota > 0 && period > 0) limits.cores = std::clamp<uint64_t>(quota / period, 1, limits.cores);
}

// `mount` is a line of mountinfo, which ends with the file system's type, source and options.
// `controllers` are those of a line of /proc/self/cgroup, which names none for v2.
bool Shows(const Words& mount, const std::string& controllers) {
  const std::string& type = mount[mount.size() - 3];
  if (controllers.empty()) return type == "cgroup2";
  return type == "cgroup" && ("," + mount.back() + ",").find("," + controllers + ",") != std::string::npos;
}

}  // namespace

CgroupLimits ReadCgroupLimits(const path& root) {
  constexpr size_t kMountFields = 10;
  CgroupLimits limits;
  const std::vector<Words> mounts = ReadFields(root / "proc/self/mountinfo", ' ');
  for (const Words& membership : ReadFields(root / "proc/self/cgroup", absl::MaxSplits(':', 2))) {
    for (const Words& mount : mounts) {
      if (membership.size() < 3 || mount.size() < kMountFields || !Shows(mount, membership[1])) continue;
      // A container's mount shows only the groups below its own.
      const path below = path(membership[2]).lexically_relative(mount[3]);
      if (below.empty() || *below.begin() == "..") continue;
      path group = root / path(mount[4]).relative_path();
      ApplyGroup(group, limits);
      for (const path& child : below) ApplyGroup(group /= child, limits);
    }
  }
  return limits;
}

}  // namespace nearjoin
