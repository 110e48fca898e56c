// A short form of a vector that an index stores: its offset from its list's centroid, in five bits a
// dimension. It is the same on every CPU. docs/formats.md has the layout.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/arithmetic.h"
#include "base/matrix.h"
#include "kernel/metric.h"

namespace nearjoin::kernel {

struct CodeHead {
  float step = 0;
  float error = 0;     // The length of what rounding lost. Infinite if float32 cannot hold the offset.
  float length = 0;    // Of the offset. Its square is 1 more for a zero vector under cosine.
  uint32_t check = 0;  // The CRC-32 of the vector, xor that of its Centre.
};

// Blocks follow the head. A dimension has its number of steps, plus kCodeZero.
struct CodeBlock {
  static constexpr uint32_t kDims = 64;

  uint8_t low_bits[kDims / 2];  // The first half of the dimensions have the low nibbles.
  uint8_t top_bits[kDims / 8];
};
inline constexpr int kCodeZero = 16;

// Between these, products of lengths neither overflow nor vanish in float32.
inline constexpr float kShortestLength = 0x1p-55F;
inline constexpr float kLongestLength = 0x1p55F;

inline uint32_t CodeBytes(uint32_t dims) {
  return sizeof(CodeHead) + DivideUp(dims, CodeBlock::kDims) * sizeof(CodeBlock);
}

// A centroid in float32, with zeros up to whole blocks.
struct Centre {
  explicit Centre(const Matrix& centroid);
  uint32_t Crc() const;

  std::vector<float> values;
};

// What turns a vector into its point, which under cosine has length 1. It is 0 for a zero vector there.
double ScaleToPoint(Metric metric, const Matrix& vector);

// Writes CodeBytes for each of one list's vectors.
void Encode(Metric metric, const Matrix& vectors, const Centre& centre, char* out);

}  // namespace nearjoin::kernel
