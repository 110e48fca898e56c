#include "kernel/prepare/dense.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/hash.h"
#include "kernel/score.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/dense.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/prepare/steady-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A sum of squares is one chain of additions, so several rows take turns.
constexpr size_t kNarrowedAtOnce = 4;
template <typename T>
using SomeRows = std::array<const T*, kNarrowedAtOnce>;

// The SumOfSquares of each. The `later` rows are fetched meanwhile, a line at a time.
template <typename T>
HWY_INLINE std::array<double, kNarrowedAtOnce> SumsOfSquares(const SomeRows<T>& rows,
                                                             const SomeRows<T>& later, uint32_t dims) {
  using score_detail::kLanes;
  score_detail::Sum sums[kNarrowedAtOnce];
  const auto add = [&](uint32_t first, uint32_t count) __attribute__((always_inline)) {
#pragma unroll
    for (size_t i = 0; i < kNarrowedAtOnce; ++i) {
      const score_detail::Widened some(rows[i] + first, count);
      sums[i].template AddProduct<HWY_NATIVE_FMA && std::is_same_v<T, float>>(some.lanes, some.lanes);
    }
  };
  constexpr uint32_t kLine = kCacheLine / sizeof(T);
  uint32_t first = 0;
  for (; first + kLine <= dims; first += kLine) {
    for (const T* row : later) __builtin_prefetch(row + first, 0, 2);
    for (uint32_t i = 0; i < kLine; i += kLanes) add(first + i, kLanes);
  }
  for (const T* row : later) __builtin_prefetch(row + dims - 1, 0, 2);
  for (; first < dims; first += kLanes) add(first, std::min(kLanes, dims - first));
  std::array<double, kNarrowedAtOnce> totals;
  for (size_t i = 0; i < kNarrowedAtOnce; ++i) totals[i] = sums[i].Total();
  return totals;
}

template <typename T>
HWY_FLATTEN void NarrowFrom(const Vectors& vectors, std::span<const uint32_t> rows,
                            const Narrowing& narrowing, float* points, size_t stride, double* squares) {
  const uint32_t dims = vectors.dims();
  const double* HWY_RESTRICT origin = narrowing.origin;
  const bool moves =
      std::any_of(origin, origin + dims, [](double value) { return std::bit_cast<uint64_t>(value) != 0; });
  const size_t ahead = std::clamp<size_t>(8192 / vectors.row_bytes(), kNarrowedAtOnce, 8);
  const auto rows_from = [&](size_t first) {
    SomeRows<T> some;
    for (const T*& row : some) row = static_cast<const T*>(vectors[rows[std::min(first++, rows.size() - 1)]]);
    return some;
  };
  for (size_t first = 0; first < rows.size(); first += kNarrowedAtOnce) {
    const SomeRows<T> some = rows_from(first);
    const SomeRows<T> later = rows_from(first + ahead);
    std::array<double, kNarrowedAtOnce> sums{1, 1, 1, 1};
    if (narrowing.normalize) sums = SumsOfSquares(some, later, dims);
    std::array<double, kNarrowedAtOnce> factors;
    for (size_t i = 0; i < kNarrowedAtOnce; ++i)
      factors[i] = sums[i] > 0 ? narrowing.factor / std::sqrt(sums[i]) : 0;
    for (size_t i = 0; i < std::min(kNarrowedAtOnce, rows.size() - first); ++i) {
      if (!narrowing.normalize) Prefetch(later[i], vectors.row_bytes());
      squares[first + i] = sums[i];
      const double factor = factors[i];
      const T* HWY_RESTRICT values = some[i];
      float* HWY_RESTRICT point = points + (first + i) * stride;
      for (size_t dim = dims / kWidestVector * kWidestVector; dim < stride; dim += kWidestVector)
        std::fill_n(point + dim, kWidestVector, 0.0F);
#pragma clang loop interleave_count(2)
      for (uint32_t dim = 0; dim < dims; ++dim)
        point[dim] = static_cast<float>(moves ? values[dim] * factor - origin[dim] : values[dim] * factor);
    }
  }
}

void Narrow(const Vectors& vectors, std::span<const uint32_t> rows, const Narrowing& narrowing, float* points,
            size_t stride, double* squares) {
  (vectors.is_double() ? NarrowFrom<double> : NarrowFrom<float>)(vectors, rows, narrowing, points, stride,
                                                                 squares);
}

constexpr size_t kRotatedAtOnce = 12;

// Writes kVectors of the outputs of `size` points, from `output` on. In `batch`, the points take turns with
// kWidestVector values each.
template <size_t kVectors>
HWY_INLINE void RotateSome(const float* rotation, size_t stride, const float* batch, size_t output,
                           size_t size, float* out) {
  const hn::ScalableTag<float> d;
  const float* weights[kVectors];
  hn::Vec<decltype(d)> sums[kVectors][kRotatedAtOnce];
  for (size_t v = 0; v < kVectors; ++v) {
    const size_t own = output + v * hn::Lanes(d);
    weights[v] = rotation + own / kWidestVector * kWidestVector * stride + own % kWidestVector;
    for (auto& sum : sums[v]) sum = hn::Zero(d);
  }
  for (size_t dim = 0; dim < stride; ++dim) {
    const float* inputs = batch + dim / kWidestVector * kWidestVector * kRotatedAtOnce + dim % kWidestVector;
#pragma unroll
    for (size_t each = 0; each < kRotatedAtOnce * kVectors; ++each) {
      const size_t i = each / kVectors;
      const size_t v = each % kVectors;
      sums[v][i] = hn::MulAdd(hn::Set(d, inputs[i * kWidestVector]),
                              hn::Load(d, weights[v] + dim * kWidestVector), sums[v][i]);
    }
  }
#pragma unroll
  for (size_t each = 0; each < kRotatedAtOnce * kVectors; ++each) {
    const size_t i = each / kVectors;
    const size_t v = each % kVectors;
    if (i < size) hn::Store(sums[v][i], d, out + i * stride + output + v * hn::Lanes(d));
  }
}

void Rotate(const float* rotation, size_t stride, float* points, size_t count) {
  constexpr size_t kVectors = HWY_REGISTERS / 16;
  const size_t lanes = hn::Lanes(hn::ScalableTag<float>());
  const Array<float> batch(stride * kRotatedAtOnce);
  for (size_t first = 0; first < count; first += kRotatedAtOnce) {
    float* out = points + first * stride;
    const size_t size = std::min(kRotatedAtOnce, count - first);
    for (size_t dim = 0; dim < stride; dim += kWidestVector) {
      for (size_t i = 0; i < kRotatedAtOnce; ++i)
        std::copy_n(out + std::min(i, size - 1) * stride + dim, kWidestVector,
                    &batch[dim * kRotatedAtOnce + i * kWidestVector]);
    }
    size_t output = 0;
    for (; output + kVectors * lanes <= stride; output += kVectors * lanes)
      RotateSome<kVectors>(rotation, stride, batch.data(), output, size, out);
    if (output < stride) RotateSome<1>(rotation, stride, batch.data(), output, size, out);
  }
}

// One stage of a Walsh-Hadamard transform, between lanes that are kApart.
template <size_t kApart, size_t... kLane>
HWY_INLINE void MixLanes(Sixteen& v, std::index_sequence<kLane...> /*lanes*/) {
  const Sixteen other = __builtin_shufflevector(v, v, (kLane ^ kApart)...);
  const Sixteen signs{(kLane & kApart ? -1.0F : 1.0F)...};
  // The product is exact, so fusing it changes no bit.
  v = HWY_NATIVE_FMA ? __builtin_elementwise_fma(v, signs, other) : other + v * signs;
}

HWY_INLINE void Mix(Sixteen& a, Sixteen& b) {
  const Sixteen sum = a + b;
  b = a - b;
  a = sum;
}

// The transform of `count` vectors, a power of two from kHeld on, each first multiplied by its weights. The
// stages among kHeld of them run in registers.
template <size_t kHeld>
HWY_INLINE void Hadamard(Sixteen* values, const Sixteen* weights, size_t count) {
  constexpr auto kLanes = std::make_index_sequence<kWidestVector>();
  for (size_t first = 0; first < count; first += kHeld) {
    Sixteen held[kHeld];
#pragma unroll
    for (size_t i = 0; i < kHeld; ++i) {
      held[i] = values[first + i] * weights[first + i];
      MixLanes<1>(held[i], kLanes);
      MixLanes<2>(held[i], kLanes);
      MixLanes<4>(held[i], kLanes);
      MixLanes<8>(held[i], kLanes);
    }
#pragma unroll
    for (size_t stage = 0; stage < std::countr_zero(kHeld); ++stage) {
#pragma unroll
      for (size_t i = 0; i < kHeld; ++i) {
        if ((i >> stage) % 2 == 0) Mix(held[i], held[i + (1 << stage)]);
      }
    }
#pragma unroll
    for (size_t i = 0; i < kHeld; ++i) values[first + i] = held[i];
  }
  for (size_t apart = kHeld; apart < count; apart *= 2) {
    for (size_t i = 0; i < count; i = (i + 1 + apart) & ~apart) Mix(values[i], values[i + apart]);
  }
}

// Flips random signs and transforms the longest head that is a power of two, and then as long a tail.
void Scramble(size_t stride, float* points, size_t count) {
  const size_t length = std::bit_floor(stride);
  const float weight = 1 / std::sqrt(static_cast<float>(length));
  const Array<float> weights(2 * length);
  for (size_t first = 0; first < weights.size(); first += 64) {
    const uint64_t flips = Hash(first);
    for (size_t i = 0; i < 64; ++i) weights[first + i] = (flips >> i & 1) != 0 ? -weight : weight;
  }
  const auto transform = [&]<size_t kHeld>() HWY_ATTR {
    for (float* point = points; point < points + count * stride; point += stride) {
      Hadamard<kHeld>(AsSixteens(point), AsSixteens(weights.data()), length / kWidestVector);
      Hadamard<kHeld>(AsSixteens(point + stride - length), AsSixteens(&weights[length]),
                      length / kWidestVector);
    }
  };
  constexpr size_t kMostHeld = 16;
  if (HWY_MAX_BYTES >= sizeof(Sixteen) && length / kWidestVector >= kMostHeld)
    return transform.template operator()<kMostHeld>();
  transform.template operator()<4>();
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(Narrow);
HWY_EXPORT(Rotate);
HWY_EXPORT(Scramble);

void Narrow(const Vectors& vectors, std::span<const uint32_t> rows, const Narrowing& narrowing, float* points,
            size_t stride, double* squares) {
  HWY_DYNAMIC_DISPATCH(Narrow)(vectors, rows, narrowing, points, stride, squares);
}

void Rotate(const float* rotation, size_t stride, float* points, size_t count) {
  HWY_DYNAMIC_DISPATCH(Rotate)(rotation, stride, points, count);
}

void Scramble(size_t stride, float* points, size_t count) {
  HWY_DYNAMIC_DISPATCH(Scramble)(stride, points, count);
}

}  // namespace nearjoin::kernel
#endif
