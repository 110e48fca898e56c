#include "kernel/prepare/dense.h"

#include <algorithm>

#include "kernel/score.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/dense.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

HWY_FLATTEN void Narrow(const Vectors& vectors, std::span<const uint32_t> rows, const Narrowing& narrowing,
                        float* points, size_t stride, double* squares) {
  const uint32_t dims = vectors.dims();
  const double* HWY_RESTRICT origin = narrowing.origin;
  vectors.ForEach(rows, [&](size_t i, const auto* HWY_RESTRICT values) HWY_ATTR {
    squares[i] = narrowing.normalize ? SumOfSquares(values, dims) : 1;
    const double factor = squares[i] > 0 ? narrowing.factor / std::sqrt(squares[i]) : 0;
    float* HWY_RESTRICT point = points + i * stride;
    std::fill_n(point + stride - kWidestVector, kWidestVector, 0.0F);
#pragma clang loop interleave_count(2)
    for (uint32_t dim = 0; dim < dims; ++dim)
      point[dim] = static_cast<float>(values[dim] * factor - origin[dim]);
  });
}

void Rotate(const float* rotation, size_t stride, float* points, size_t count) {
  constexpr size_t kBatch = 12;
  const hn::ScalableTag<float> d;
  // By dimension, then point, so that the inner loop reads it in order.
  const Array<float> batch(stride * kBatch);
  for (size_t first = 0; first < count; first += kBatch) {
    float* out = points + first * stride;
    const size_t size = std::min(kBatch, count - first);
    for (size_t i = 0; i < kBatch; ++i) {
      const float* point = out + std::min(i, size - 1) * stride;
      for (size_t dim = 0; dim < stride; ++dim) batch[dim * kBatch + i] = point[dim];
    }
    for (size_t output = 0; output < stride; output += hn::Lanes(d)) {
      const float* weights =
          rotation + output / kWidestVector * kWidestVector * stride + output % kWidestVector;
      hn::Vec<decltype(d)> sums[kBatch];
      for (auto& sum : sums) sum = hn::Zero(d);
      for (size_t dim = 0; dim < stride; ++dim) {
        const auto weight = hn::Load(d, weights + dim * kWidestVector);
#pragma unroll
        for (size_t i = 0; i < kBatch; ++i) {
          sums[i] = hn::MulAdd(hn::Set(d, batch[dim * kBatch + i]), weight, sums[i]);
        }
      }
#pragma unroll
      for (size_t i = 0; i < kBatch; ++i) {
        if (i < size) hn::Store(sums[i], d, out + i * stride + output);
      }
    }
  }
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(Narrow);
HWY_EXPORT(Rotate);

void Narrow(const Vectors& vectors, std::span<const uint32_t> rows, const Narrowing& narrowing, float* points,
            size_t stride, double* squares) {
  HWY_DYNAMIC_DISPATCH(Narrow)(vectors, rows, narrowing, points, stride, squares);
}

void Rotate(const float* rotation, size_t stride, float* points, size_t count) {
  HWY_DYNAMIC_DISPATCH(Rotate)(rotation, stride, points, count);
}

}  // namespace nearjoin::kernel
#endif
