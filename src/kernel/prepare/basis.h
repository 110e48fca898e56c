// Chooses the basis that the filter works in, and the prefixes of it that are worth screening by.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "kernel/array.h"
#include "kernel/prepare/short_rotation.h"

namespace nearjoin::kernel {

inline constexpr size_t kMostPrefixes = kWidestVector;

struct Prefix {
  uint32_t dims = 0;  // A multiple of 4.
  // Two unit vectors inside the prefix seldom have a larger product than this.
  float likely_product = 0;
};

struct Basis {
  // `points` holds `count` rows of `dims` values, `stride` apart.
  static Basis Fit(const float* points, size_t count, uint32_t dims, size_t stride, bool screen);
  // `axes` holds `dims` rows of `dims` values. The basis is empty unless they are orthonormal.
  static Basis Along(const double* axes, uint32_t dims, size_t stride);
  static uint64_t BytesToFit(size_t count, uint32_t dims);

  // Orthogonal but for its rounding to float32; empty to keep the axes. It is laid out by block of
  // kWidestVector outputs, then input, then output.
  Array<float> rotation;
  ShortRotation short_rotation;
  std::vector<Prefix> prefixes;  // Shortest first.
};

}  // namespace nearjoin::kernel
