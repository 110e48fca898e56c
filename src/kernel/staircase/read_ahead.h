// Fetches the codes that a thread will meet next, a few cache lines from each loop that leaves memory idle.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "kernel/array.h"

namespace nearjoin::kernel {

class ReadAhead {
 public:
  // The thread is about to read the first of these. What has been fetched of them is not fetched again.
  void Expect(std::span<const uint8_t> codes) {
    constexpr size_t kTooLate = 32768;
    const uint8_t* first = codes.data() + std::min(kTooLate, codes.size());
    end_ = codes.data() + codes.size();
    if (next_ == nullptr || next_ < first || next_ > end_) next_ = first;
  }

  void Fetch(size_t lines) {
    if (static_cast<size_t>(end_ - next_) < lines * kCacheLine) return;
    PrefetchFar(next_, lines * kCacheLine);
    next_ += lines * kCacheLine;
  }

 private:
  const uint8_t* next_ = nullptr;
  const uint8_t* end_ = nullptr;
};

}  // namespace nearjoin::kernel
