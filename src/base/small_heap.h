// Memory for small objects, in slabs that each have one size. Any thread may use it, and none ever waits.
//
// A worker makes millions of them. Among malloc's larger blocks they would leave thousands of holes, and
// sorting those would take a tenth of its time. See journal/cheaper-tiles.md.
//
// Threads are spread over a few shares, and a slab belongs to one for good. A share keeps the pages of only a
// few empty slabs.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace nearjoin {

class SmallHeap {
 public:
  static constexpr size_t kLargestBytes = 8192;
  static constexpr size_t kWidestAlignment = 64;

  // Until then, and if the system has no addresses for it, it gives nothing. It is never closed.
  void Open(uint64_t most_bytes, uint32_t shares);

  // Null if the object is too large, the heap is full, or the thread's share is busy. It is aligned to 16
  // bytes, and to kWidestAlignment if that divides `bytes`.
  void* Allocate(size_t bytes);
  bool Has(const void* object) const {
    const size_t bytes = bytes_.load(std::memory_order_acquire);
    return bytes > 0 && reinterpret_cast<uintptr_t>(object) - reinterpret_cast<uintptr_t>(start_) < bytes;
  }
  void Free(void* object);

 private:
  struct Slab;
  struct Share;

  char* StartOf(const Slab& slab) const;
  Slab& SlabOf(const void* object) const;
  Slab* TakeEmpty(Share& share);
  // The caller has the share.
  void Return(Share& share, void* object);
  void Leave(Share& share);

  std::atomic<size_t> bytes_ = 0;  // The next five are set before it.
  char* start_ = nullptr;
  Slab* slabs_ = nullptr;
  Share* shares_ = nullptr;
  uint32_t share_count_ = 0;
  size_t most_idle_ = 0;  // Slabs of a share.
  std::atomic<size_t> taken_ = 0;
  std::atomic<uint32_t> threads_ = 0;
};

// The program's operator new asks it first.
inline constinit SmallHeap small_heap;

}  // namespace nearjoin
