#include "kernel/coded/code.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/checksum.h"
#include "kernel/score.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/coded/code.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Leaves what the rounding loses in `offset`.
HWY_INLINE CodeBlock RoundBlock(double* offset, double step) {
  constexpr size_t kHalf = CodeBlock::kDims / 2;
  const double inverse = 1 / step;
  uint8_t levels[CodeBlock::kDims];
  for (size_t dim = 0; dim < CodeBlock::kDims; ++dim) {
    const auto level = static_cast<int32_t>(offset[dim] * inverse + (2 * kCodeZero + 1) / 2.0);
    offset[dim] -= (level - kCodeZero) * step;
    levels[dim] = level;
  }
  CodeBlock block;
  for (size_t dim = 0; dim < kHalf; ++dim)
    block.low_bits[dim] = (levels[dim] & 15) | levels[kHalf + dim] << 4;
  for (size_t byte = 0; byte < sizeof block.top_bits; ++byte) {
    uint64_t eight = 0;
    std::memcpy(&eight, levels + 8 * byte, sizeof eight);
    // The product gathers one bit of each byte.
    block.top_bits[byte] = (eight >> 4 & 0x0101010101010101) * 0x0102040810204080 >> 56;
  }
  return block;
}

HWY_INLINE double LargestOf(std::span<const double> values) {
  int64_t largest = 0;
  for (const double value : values) largest = std::max(largest, std::bit_cast<int64_t>(value) & INT64_MAX);
  return std::bit_cast<double>(largest);
}

template <typename T>
void EncodeAs(Metric metric, const Matrix& vectors, const Centre& centre, char* out) {
  const uint32_t dims = vectors.dims;
  const uint32_t centre_crc = centre.Crc();
  std::vector<double> offset(centre.values.size());
  for (size_t row = 0; row < vectors.rows; ++row, out += CodeBytes(dims)) {
    const Matrix vector = vectors.Slice(row, 1);
    const auto* values = static_cast<const T*>(vector.data);
    const double scale = ScaleToPoint(metric, vector);
    for (uint32_t dim = 0; dim < dims; ++dim) offset[dim] = values[dim] * scale - centre.values[dim];
    const double length = std::sqrt(SumOfSquares(offset.data(), dims) + (scale == 0 ? 1 : 0));
    const bool fits = length < kLongestLength;
    if (!fits) std::ranges::fill(offset, 0);

    CodeHead head;
    head.step = std::max<float>(LargestOf(offset), kShortestLength) / (kCodeZero - 0.51F);
    for (size_t block = 0; block < offset.size() / CodeBlock::kDims; ++block) {
      const CodeBlock rounded = RoundBlock(&offset[block * CodeBlock::kDims], head.step);
      std::memcpy(out + sizeof head + block * sizeof rounded, &rounded, sizeof rounded);
    }
    head.error = fits ? static_cast<float>(Norm(offset.data(), dims)) : INFINITY;
    head.length = fits ? static_cast<float>(length) : 0;
    head.check = Crc32({static_cast<const char*>(vector.data), vector.row_bytes()}) ^ centre_crc;
    std::memcpy(out, &head, sizeof head);
  }
}

void Encode(Metric metric, const Matrix& vectors, const Centre& centre, char* out) {
  (vectors.is_double ? EncodeAs<double> : EncodeAs<float>)(metric, vectors, centre, out);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(Encode);

Centre::Centre(const Matrix& centroid) : values(RoundUp(centroid.dims, CodeBlock::kDims)) {
  centroid.Visit([&](const auto* stored) { std::copy_n(stored, centroid.dims, values.begin()); });
}

uint32_t Centre::Crc() const {
  return Crc32({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(float)});
}

double ScaleToPoint(Metric metric, const Matrix& vector) {
  if (metric != Metric::kCosine) return 1;
  const double length = vector.Visit([&](const auto* values) { return Norm(values, vector.dims); });
  return length > 0 ? 1 / length : 0;
}

void Encode(Metric metric, const Matrix& vectors, const Centre& centre, char* out) {
  HWY_DYNAMIC_DISPATCH(Encode)(metric, vectors, centre, out);
}

}  // namespace nearjoin::kernel
#endif
