#pragma once

#include <cstdint>

namespace nearjoin {

inline constexpr uint64_t kMiB = uint64_t{1} << 20;

constexpr uint64_t DivideUp(uint64_t value, uint64_t divisor) { return (value + divisor - 1) / divisor; }
constexpr uint64_t RoundUp(uint64_t value, uint64_t multiple) { return DivideUp(value, multiple) * multiple; }

}  // namespace nearjoin
