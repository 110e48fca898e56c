#include "base/free_memory.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <mutex>

#include "base/page_run.h"

namespace nearjoin {
namespace {

uint64_t process_bytes = 0;
std::atomic<uint64_t> claimed_bytes = 0;

std::optional<uint64_t> LackingBytes() {
  const uint64_t resident = ResidentBytes();
  if (process_bytes == 0 || resident == 0) return std::nullopt;
  // Other threads go on with their small allocations.
  const uint64_t usable_bytes = process_bytes - process_bytes / 32;
  return std::max(resident + claimed_bytes, usable_bytes) - usable_bytes;
}

}  // namespace

void SetProcessMemory(uint64_t bytes) { process_bytes = bytes; }

// It is asked all the time, and opening the file costs far more than reading it.
uint64_t ResidentBytes() {
  static const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  const std::string_view sizes(text.data(), std::max<ssize_t>(0, pread(file, text.data(), text.size(), 0)));
  uint64_t pages = 0;
  std::from_chars(sizes.begin() + (sizes.find(' ') + 1), sizes.end(), pages);
  return pages * getpagesize();
}

void TrimIfGrown(uint64_t resident) {
  static auto* const mutex = new std::mutex();  // Threads may outlive main.
  static size_t lowest = 0;
  const std::scoped_lock lock(*mutex);
  if (process_bytes == 0) return;
  lowest = std::min(lowest, resident);
  if (resident <= std::max(process_bytes / 4 * 3, lowest + process_bytes / 32)) return;
  malloc_trim(0);
  lowest = ResidentBytes();
}

MemoryClaim::MemoryClaim(uint64_t bytes) : bytes_(bytes) {
  claimed_bytes += bytes;
  lacking_bytes_ = LackingBytes();
  if (lacking_bytes_.value_or(0) == 0) return;
  PageRun::ReleaseIdle(std::chrono::milliseconds(0));
  malloc_trim(0);
  lacking_bytes_ = LackingBytes();
}

MemoryClaim::~MemoryClaim() { claimed_bytes -= bytes_; }

}  // namespace nearjoin
