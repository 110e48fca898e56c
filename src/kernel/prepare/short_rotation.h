// Rotates points that lie near each other in 16-bit integers, which is twice as quick as float32.
// docs/kernel.md proves the error.
#pragma once

#include <cstddef>
#include <cstdint>

#include "kernel/array.h"

namespace nearjoin::kernel {

// An offset's code and a column of the matrix are at most about this long, so their product is below 2^31.
inline constexpr float kShortOffsetLength = 32000;
inline constexpr double kLongestShortColumn = 65000;

struct ShortRotation {
  static constexpr size_t kPanelOutputs = 64;

  static size_t SizeFor(size_t stride) { return RoundUp(stride, kPanelOutputs) * stride; }
  static size_t PlaceOf(size_t input, size_t output, size_t stride) {
    const size_t within = output % kPanelOutputs;
    return (output - within) * stride + (input - input % 2) * kPanelOutputs + 2 * within + input % 2;
  }

  // Replaces each point by `image` plus its rotated offset from `anchor`. Returns the length of the longest
  // offset. One that overflows makes its point NaN.
  float Apply(bool vnni, size_t stride, const float* anchor, const float* image, float* points,
              size_t count) const;

  Array<int16_t> codes;
  float scale = 0;
  float drift = 0;  // How far rounding to integers can move an offset of length 1.
};

}  // namespace nearjoin::kernel
