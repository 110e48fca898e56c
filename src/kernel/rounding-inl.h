// Measures points and rounds them to 8-bit or 16-bit codes. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_ROUNDING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_ROUNDING_INL_H
#undef NEARJOIN_KERNEL_ROUNDING_INL_H
#else
#define NEARJOIN_KERNEL_ROUNDING_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "kernel/basis.h"
#include "kernel/queries.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Floats = hn::ScalableTag<float>;
using Ints = hn::ScalableTag<int32_t>;
inline constexpr size_t kLanes = hn::MaxLanes(Floats());

// Row codes are stored unsigned, as code + kZeroPoint. AVX2 sums two products in 16 bits, which leaves room
// for only 7 bits of row code.
inline constexpr int kZeroPoint = HWY_TARGET == HWY_AVX2 ? 64 : 128;
inline constexpr int kLargestRowCode = kZeroPoint - 1;
inline constexpr int kLargestQueryCode = 127;

// Wide codes are signed, and about this long, so that a product stays below 2^30.
inline constexpr float kWideCodeLength = 32000;

// The root of a float32 sum of squares, with room for the squares that underflowed.
HWY_INLINE float Length(float squares) { return std::sqrt(squares) + 0x1p-60F; }

HWY_INLINE float Product(const float* a, const float* b, size_t stride) {
  const Floats d;
  auto sums = hn::Zero(d);
  for (size_t dim = 0; dim < stride; dim += kLanes) {
    sums = hn::MulAdd(hn::Load(d, a + dim), hn::Load(d, b + dim), sums);
  }
  return hn::ReduceSum(d, sums);
}

HWY_INLINE void Subtract(const float* a, const float* b, size_t stride, float* difference) {
  const Floats d;
  for (size_t dim = 0; dim < stride; dim += kLanes) {
    hn::Store(hn::Sub(hn::Load(d, a + dim), hn::Load(d, b + dim)), d, difference + dim);
  }
}

HWY_INLINE float LargestMagnitude(const float* point, size_t stride) {
  const Floats d;
  auto largest = hn::Zero(d);
  for (size_t dim = 0; dim < stride; dim += kLanes)
    largest = hn::Max(largest, hn::Abs(hn::Load(d, point + dim)));
  return hn::ReduceMax(d, largest);
}

// Never so small that the product of two scales, or of their inverses, leaves float32.
HWY_INLINE float ScaleFor(const Space& space, float length, float largest_magnitude, int largest_code) {
  const float scale =
      space.wide() ? length / kWideCodeLength : largest_magnitude / static_cast<float>(largest_code);
  return std::max(scale, 0x1p-50F);
}

struct Rounded {
  float residual;  // The length of point - scale * code.
  int32_t code_sum;
};

// Writes each code, plus zero_point unless it is wide, to `bytes`. Writes point - scale * code to `errors`,
// which may be `point`.
HWY_INLINE Rounded Round(const Space& space, const float* point, float scale, int zero_point, uint8_t* bytes,
                         float* errors) {
  const Floats d;
  const Ints di;
  const hn::Rebind<uint8_t, Ints> d8;
  const hn::Rebind<int16_t, Ints> d16;
  const size_t stride = space.stride();
  const bool wide = space.wide();
  const auto inverse = hn::Set(d, 1 / scale);
  auto squares = hn::Zero(d);
  auto sums = hn::Zero(di);
  for (size_t dim = 0; dim < stride; dim += kLanes) {
    const auto values = hn::Load(d, point + dim);
    const auto codes = hn::NearestIntInRange(di, hn::Mul(values, inverse));
    const auto error = hn::NegMulAdd(hn::ConvertTo(d, codes), hn::Set(d, scale), values);
    squares = hn::MulAdd(error, error, squares);
    sums = hn::Add(sums, codes);
    hn::Store(error, d, errors + dim);
    if (wide) {
      hn::StoreU(hn::DemoteTo(d16, codes), d16, reinterpret_cast<int16_t*>(bytes) + dim);
      continue;
    }
    const auto shifted = hn::BitCast(hn::RebindToUnsigned<Ints>(), hn::Add(codes, hn::Set(di, zero_point)));
    hn::StoreU(hn::TruncateTo(d8, shifted), d8, bytes + dim);
  }
  return {Length(hn::ReduceSum(d, squares)), hn::ReduceSum(di, sums)};
}

// `errors` is as in Round.
HWY_INLINE QueryCode RoundQuery(const Space& space, const float* point, float length, int8_t* codes,
                                float* errors) {
  const float scale = ScaleFor(space, length, LargestMagnitude(point, space.stride()), kLargestQueryCode);
  const Rounded rounded = Round(space, point, scale, 0, reinterpret_cast<uint8_t*>(codes), errors);
  const int32_t offset = space.wide() ? 0 : kZeroPoint * rounded.code_sum;
  return {codes, scale, 1 / scale, length + rounded.residual, rounded.residual, offset};
}

// Writes the lengths of a point inside and beyond each prefix.
HWY_INLINE void SplitLengths(const float* point, size_t stride, std::span<const Prefix> prefixes,
                             float* heads, float* tails) {
  const hn::FixedTag<float, 4> d;
  float squares[kMostPrefixes + 1];
  size_t dim = 0;
  for (size_t part = 0; part <= prefixes.size(); ++part) {
    auto sums = hn::Zero(d);
    for (; dim < (part < prefixes.size() ? prefixes[part].dims : stride); dim += 4) {
      const auto values = hn::Load(d, point + dim);
      sums = hn::MulAdd(values, values, sums);
    }
    squares[part] = hn::ReduceSum(d, sums);
  }
  float head = 0;
  float tail = 0;
  for (size_t front = 0, back = prefixes.size(); back > 0; ++front, --back) {
    heads[front] = Length(head += squares[front]);
    tails[back - 1] = Length(tail += squares[back]);
  }
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
