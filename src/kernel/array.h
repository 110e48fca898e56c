// A fixed array of plain values that start uninitialised, so that the threads that fill it also fault it in.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <new>
#include <span>

#include "base/arithmetic.h"
#include "base/huge_pages.h"

namespace nearjoin::kernel {

// How many floats the widest SIMD vector holds. Rows of floats are padded to a multiple of it, and any array
// may be read this far past its end.
inline constexpr size_t kWidestVector = 16;

// Floats from one point to the next. A sieve's transforms need whole runs of 64.
inline uint32_t StrideOf(uint32_t dims, bool sieves = false) {
  return RoundUp(dims, sieves ? 64 : kWidestVector);
}

inline constexpr size_t kCacheLine = 64;

// Whether most of an array will be written. A sparse one costs only the small pages that are.
enum class Filling { kDense, kSparse };

template <typename T>
class Array {
 public:
  Array() = default;
  explicit Array(size_t size, Filling filling = Filling::kDense) : size_(size) {
    const size_t bytes = size * sizeof(T) + kWidestVector * sizeof(float);
    values_.reset(static_cast<T*>(::operator new(bytes, kAlignment)));
    if (filling == Filling::kDense) AdviseHugePages(values_.get(), bytes);
  }

  size_t size() const { return size_; }
  T* data() const { return values_.get(); }
  T& operator[](size_t index) const { return values_.get()[index]; }
  std::span<T> Span(size_t first, size_t count) const { return {data() + first, count}; }

 private:
  static constexpr std::align_val_t kAlignment{kCacheLine};

  struct Free {
    void operator()(T* values) const { ::operator delete(values, kAlignment); }
  };

  size_t size_ = 0;
  std::unique_ptr<T, Free> values_;
};

// Asks for the first cache lines of some bytes; the hardware follows on from there.
inline void Prefetch(const void* start, size_t bytes) {
  constexpr size_t kMostBytes = 1024;
  const char* first = static_cast<const char*>(start);
  bytes = std::min(bytes, kMostBytes);
  for (size_t offset = 0; offset < bytes; offset += kCacheLine) __builtin_prefetch(first + offset);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
}

// Asks for whole cache lines that are not needed at once, and so are kept out of the first level.
inline void PrefetchFar(const void* start, size_t bytes) {
  for (size_t offset = 0; offset < bytes; offset += kCacheLine)
    __builtin_prefetch(static_cast<const char*>(start) + offset, 0, 2);
}

// Asks for a cache line that no other core has.
inline void PrefetchToWrite(const void* address) {
#ifdef __x86_64__
  // The builtin only reads unless the whole file is compiled for CPUs that have this. Others ignore it.
  asm("prefetchw %0" : : "m"(*static_cast<const char*>(address)));
#else
  __builtin_prefetch(address, 1);
#endif
}

}  // namespace nearjoin::kernel
