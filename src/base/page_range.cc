#include "base/page_range.h"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <optional>
#include <utility>
#include <vector>

#include "base/arithmetic.h"
#include "base/huge_pages.h"

namespace nearjoin {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kLargestPageBytes = 64 << 10;

struct Idle {
  char* data;
  uint64_t bytes;
  Clock::time_point since;
};

// They are never destroyed, since threads outlive main.
std::mutex& mutex = *new std::mutex;
std::vector<Idle>* idle_runs = nullptr;

// Changing a mapping stalls every thread, so a little waste is better.
bool Suits(const Idle& run, uint64_t bytes) { return bytes <= run.bytes && run.bytes <= bytes + bytes / 16; }

std::optional<Idle> TakeNearest(uint64_t bytes) {
  const std::lock_guard lock(mutex);
  if (idle_runs == nullptr || idle_runs->empty()) return std::nullopt;
  const auto nearest = std::ranges::min_element(*idle_runs, {}, [&](const Idle& run) {
    return std::pair(!Suits(run, bytes), std::max(run.bytes, bytes) - std::min(run.bytes, bytes));
  });
  const Idle run = *nearest;
  idle_runs->erase(nearest);
  return run;
}

char* MapAligned(uint64_t bytes) {
  void* mapping =
      mmap(nullptr, bytes + kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const uint64_t skipped = RoundUp(address, kHugePageBytes) - address;
  char* start = static_cast<char*>(mapping) + skipped;
  if (skipped > 0) munmap(mapping, skipped);
  munmap(start + bytes, kHugePageBytes - skipped);
  madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

}  // namespace

// Any idle pages are taken before fresh ones, so that waiting adds nothing to the buffers' peak.
PageRange::PageRange(uint64_t bytes) : bytes_(RoundUp(std::max<uint64_t>(bytes, 1), kLargestPageBytes)) {
  const std::optional<Idle> run = TakeNearest(bytes_);
  if (run && Suits(*run, bytes_)) {
    data_ = run->data;
    bytes_ = run->bytes;
    return;
  }
  data_ = MapAligned(bytes_);
  if (run && mremap(run->data, run->bytes, bytes_, MREMAP_MAYMOVE | MREMAP_FIXED, data_) == MAP_FAILED)
    throw std::bad_alloc();
}

PageRange::~PageRange() {
  if (const std::lock_guard lock(mutex); idle_runs != nullptr) {
    idle_runs->push_back({data_, bytes_, Clock::now()});
    return;
  }
  munmap(data_, bytes_);
}

void PageRange::DiscardFrom(uint64_t offset) { madvise(data_ + offset, bytes_ - offset, MADV_DONTNEED); }

void PageRange::ReleaseIdle(std::chrono::milliseconds patience) {
  std::unique_lock lock(mutex);
  if (idle_runs == nullptr) idle_runs = new std::vector<Idle>;
  const auto fresh = std::ranges::upper_bound(*idle_runs, Clock::now() - patience, {}, &Idle::since);
  const std::vector<Idle> stale(idle_runs->begin(), fresh);
  idle_runs->erase(idle_runs->begin(), fresh);
  lock.unlock();
  for (const Idle& run : stale) munmap(run.data, run.bytes);
}

}  // namespace nearjoin
