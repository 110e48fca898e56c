// Hashing and seeded randomness that give the same values on every platform.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace nearjoin {

inline uint64_t Hash(std::string_view bytes, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// Also serves as a counter-based random number: Hash(counter, seed).
inline uint64_t Hash(uint64_t value, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(&value, sizeof value, seed);
}

}  // namespace nearjoin
