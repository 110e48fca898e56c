#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace nearjoin {

// The numbers from 0 to count - 1.
inline std::vector<uint32_t> CountUpTo(size_t count) {
  std::vector<uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

}  // namespace nearjoin
