#include "base/small_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/arithmetic.h"

namespace nearjoin {
namespace {

constexpr size_t kSlabBytes = 64 << 10;
constexpr size_t kStep = 16;
constexpr size_t kMemoryPerIdleByte = 64;
constexpr size_t kMostIdleBytes = 4 * kMiB;  // Of a share.

// Each doubling has four sizes.
constexpr size_t SizeFor(size_t bytes) {
  const size_t step = std::max(kStep, std::bit_ceil(bytes) / 8);
  return (bytes + step - 1) & -step;
}

constexpr auto kKindOfSteps = [] {
  std::array<uint8_t, SmallHeap::kLargestBytes / kStep + 1> kinds{};
  for (size_t steps = 2; steps < kinds.size(); ++steps)
    kinds[steps] = kinds[steps - 1] + (SizeFor(steps * kStep) > SizeFor((steps - 1) * kStep) ? 1 : 0);
  return kinds;
}();

void*& NextOf(void* object) { return *static_cast<void**>(object); }

}  // namespace

struct SmallHeap::Slab {
  bool is_full() const { return freed == nullptr && fresh + object_bytes > kSlabBytes; }

  void LinkTo(Slab*& list) {
    before = &list;
    next = std::exchange(list, this);
    if (next != nullptr) next->before = &next;
  }
  void Unlink() const {
    *before = next;
    if (next != nullptr) next->before = before;
  }

  // It is in one of its share's lists, unless it is full.
  Slab** before;
  Slab* next;
  Share* share;
  void* freed;     // Each such object points to the next.
  uint32_t fresh;  // No object has been given from here on.
  uint16_t object_bytes;
  uint16_t objects;
};

struct alignas(64) SmallHeap::Share {
  bool TryToEnter() { return !is_busy.exchange(true, std::memory_order_acquire); }

  std::atomic<bool> is_busy;
  std::atomic<void*> left;  // The objects that were freed while it was busy.
  std::array<Slab*, kKindOfSteps.back() + 1> open;
  Slab* idle;  // These two are empty, with their pages and without.
  Slab* bare;
  size_t idle_count;
};

void SmallHeap::Open(uint64_t most_bytes, uint32_t shares) {
  if (bytes_ > 0) return;
  const size_t slabs = most_bytes / kSlabBytes;
  const size_t bytes = slabs * (kSlabBytes + sizeof(Slab)) + shares * sizeof(Share);
  void* all =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (all == MAP_FAILED) return;
  madvise(all, bytes, MADV_NOHUGEPAGE);
  // Zeros are what both kinds of record begin as.
  start_ = static_cast<char*>(all);
  shares_ = reinterpret_cast<Share*>(start_ + slabs * kSlabBytes);
  slabs_ = reinterpret_cast<Slab*>(shares_ + shares);
  share_count_ = shares;
  most_idle_ = std::min(kMostIdleBytes, most_bytes / kMemoryPerIdleByte / shares) / kSlabBytes;
  bytes_ = slabs * kSlabBytes;
}

char* SmallHeap::StartOf(const Slab& slab) const { return start_ + (&slab - slabs_) * kSlabBytes; }

SmallHeap::Slab& SmallHeap::SlabOf(const void* object) const {
  return slabs_[static_cast<size_t>(static_cast<const char*>(object) - start_) / kSlabBytes];
}

SmallHeap::Slab* SmallHeap::TakeEmpty(Share& share) {
  if (Slab* slab = share.idle != nullptr ? share.idle : share.bare) {
    share.idle_count -= slab == share.idle ? 1 : 0;
    slab->Unlink();
    return slab;
  }
  const size_t number = taken_++;
  if (number >= bytes_ / kSlabBytes) return nullptr;
  slabs_[number].share = &share;
  return &slabs_[number];
}

void* SmallHeap::Allocate(size_t bytes) {
  if (bytes > kLargestBytes || bytes_ == 0) return nullptr;
  thread_local uint32_t number = UINT32_MAX;
  if (number >= share_count_) number = threads_++ % share_count_;
  Share& share = shares_[number];
  if (!share.TryToEnter()) return nullptr;
  Slab*& open = share.open[kKindOfSteps[(bytes + kStep - 1) / kStep]];
  if (Slab* empty = open == nullptr ? TakeEmpty(share) : nullptr) {
    empty->freed = nullptr;
    empty->fresh = 0;
    empty->object_bytes = SizeFor(std::max(bytes, kStep));
    empty->LinkTo(open);
  }
  void* object = nullptr;
  if (Slab* slab = open) {
    object = slab->freed != nullptr
                 ? std::exchange(slab->freed, NextOf(slab->freed))
                 : StartOf(*slab) + std::exchange(slab->fresh, slab->fresh + slab->object_bytes);
    __builtin_prefetch(slab->freed);
    ++slab->objects;
    if (slab->is_full()) slab->Unlink();
  }
  Leave(share);
  return object;
}

void SmallHeap::Free(void* object) {
  Share& share = *SlabOf(object).share;
  if (share.TryToEnter()) {
    Return(share, object);
    return Leave(share);
  }
  void* next = share.left.load();
  do {
    NextOf(object) = next;
  } while (!share.left.compare_exchange_weak(next, object));
}

void SmallHeap::Return(Share& share, void* object) {
  Slab& slab = SlabOf(object);
  Slab*& open = share.open[kKindOfSteps[slab.object_bytes / kStep]];
  if (slab.is_full()) slab.LinkTo(open);
  NextOf(object) = std::exchange(slab.freed, object);
  if (--slab.objects > 0 || (open == &slab && slab.next == nullptr)) return;
  slab.Unlink();
  const bool keeps_pages = share.idle_count < most_idle_;
  if (!keeps_pages) madvise(StartOf(slab), kSlabBytes, MADV_DONTNEED);
  share.idle_count += keeps_pages ? 1 : 0;
  slab.LinkTo(keeps_pages ? share.idle : share.bare);
}

void SmallHeap::Leave(Share& share) {
  void* object =
      share.left.load(std::memory_order_relaxed) != nullptr ? share.left.exchange(nullptr) : nullptr;
  while (object != nullptr) Return(share, std::exchange(object, NextOf(object)));
  share.is_busy.store(false, std::memory_order_release);
}

}  // namespace nearjoin
