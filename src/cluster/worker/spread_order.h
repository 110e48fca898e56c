// An order of the stripes in which the first few, however many, are spread evenly over all.
//
// Stripes with near numbers have like rows if the base is sorted or drifts. In this order few visits beat the
// floors of those before, where a random one can have a long run of bad luck.
#pragma once

#include <cstdint>

namespace nearjoin {

// The number's bits in reverse.
constexpr uint32_t PlaceInSpreadOrder(uint32_t number) {
  uint32_t place = 0;
  for (int bit = 0; bit < 32; ++bit, number >>= 1) place = (place << 1) | (number & 1);
  return place;
}

}  // namespace nearjoin
