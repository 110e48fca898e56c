// Floats of 16 bits, which widen exactly to float32. No conversion has a branch, so loops over them
// vectorise.
#pragma once

#include <bit>
#include <cstdint>

namespace nearjoin {

struct Half {
  // It gives `value` back only if that is a float16.
  static Half Of(float value) {
    const auto all = std::bit_cast<uint32_t>(value);
    const auto magnitude = std::bit_cast<uint32_t>(std::bit_cast<float>(all & 0x7FFFFFFFU) * 0x1p-112F);
    return {static_cast<uint16_t>((magnitude >> 13 & 0x7FFFU) | (all >> 16 & 0x8000U))};
  }

  // The product is exact, for denormals too.
  operator float() const {
    const uint32_t magnitude = uint32_t{bits & 0x7FFFU} << 13;
    const auto finite = std::bit_cast<uint32_t>(std::bit_cast<float>(magnitude) * 0x1p112F);
    const uint32_t special = magnitude >= (0x7C00U << 13) ? 0x7F800000U : 0;
    return std::bit_cast<float>(finite | special | (uint32_t{bits & 0x8000U} << 16));
  }

  uint16_t bits;
};

// The low 16 bits are the high ones of a float.
template <typename Integer = uint16_t>
struct BrainFloat {
  // It gives `value` back only if that is a bfloat16.
  static BrainFloat Of(float value) { return {static_cast<Integer>(std::bit_cast<uint32_t>(value) >> 16)}; }

  operator float() const { return std::bit_cast<float>(static_cast<uint32_t>(bits) << 16); }

  Integer bits;
};

}  // namespace nearjoin
