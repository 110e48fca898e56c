#include "base/free_memory.h"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <mutex>

#include "base/arithmetic.h"
#include "base/page_range.h"
#include "base/spare_copy.h"

namespace nearjoin {
namespace {

uint64_t process_bytes = 0;
uint64_t fillable_bytes = 0;  // How far spare copies may fill the process.
std::atomic<uint64_t> claimed_bytes = 0;

std::optional<uint64_t> LackingBytes() {
  const uint64_t resident = ResidentBytes();
  if (process_bytes == 0 || resident == 0) return std::nullopt;
  // Other threads go on with their small allocations.
  const uint64_t usable_bytes = process_bytes - process_bytes / 32;
  return std::max(resident + claimed_bytes, usable_bytes) - usable_bytes;
}

// Those of the resident bytes that are not spare.
uint64_t NeededBytes() {
  const uint64_t spare = SpareCopy::BytesOfAll();
  return std::max(ResidentBytes(), spare) - spare;
}

void BoundSpareCopies(uint64_t needed) {
  SpareCopy::SetBound(fillable_bytes - std::min(fillable_bytes, needed + claimed_bytes));
}

}  // namespace

void SetProcessMemory(uint64_t bytes, uint32_t threads) {
  process_bytes = bytes;
  // More than the threads can take between two trims.
  const uint64_t margin = std::max(bytes / 6, (128 + 64 * uint64_t{threads}) * kMiB);
  fillable_bytes = ResidentBytes() == 0 ? 0 : bytes - std::min(bytes, margin);
}

uint64_t ProcessMemory() { return process_bytes; }

// It is asked all the time, and opening the file costs far more than reading it.
uint64_t ResidentBytes() {
  static const int file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  const std::string_view sizes(text.data(), std::max<ssize_t>(0, pread(file, text.data(), text.size(), 0)));
  uint64_t pages = 0;
  std::from_chars(sizes.begin() + (sizes.find(' ') + 1), sizes.end(), pages);
  return pages * getpagesize();
}

void TrimIfGrown() {
  static auto* const mutex = new std::mutex();  // Threads may outlive main.
  static size_t lowest = 0;
  const std::scoped_lock lock(*mutex);
  if (process_bytes == 0) return;
  uint64_t needed = NeededBytes();
  lowest = std::min(lowest, needed);
  const uint64_t spare = SpareCopy::BytesOfAll();
  const bool is_full = needed > process_bytes / 4 * 3 || (spare > 0 && needed + spare > fillable_bytes);
  if (is_full && needed > lowest + process_bytes / 32) {
    malloc_trim(0);
    lowest = needed = NeededBytes();
  }
  BoundSpareCopies(needed);
}

MemoryClaim::MemoryClaim(uint64_t bytes) : bytes_(bytes) {
  claimed_bytes += bytes;
  if (SpareCopy::BytesOfAll() > 0) BoundSpareCopies(NeededBytes());
  lacking_bytes_ = LackingBytes();
  if (lacking_bytes_.value_or(0) == 0) return;
  PageRange::ReleaseIdle(std::chrono::milliseconds(0));
  malloc_trim(0);
  lacking_bytes_ = LackingBytes();
}

MemoryClaim::~MemoryClaim() { claimed_bytes -= bytes_; }

}  // namespace nearjoin
