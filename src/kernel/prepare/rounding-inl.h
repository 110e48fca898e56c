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
#include <cstring>
#include <span>

#include "kernel/prepare/basis.h"
#include "kernel/prepare/query_points.h"
#include "kernel/prepare/steady-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

using Floats = hn::ScalableTag<float>;
using Ints = hn::ScalableTag<int32_t>;
inline constexpr size_t kLanes = hn::MaxLanes(Floats());

// Without VNNI, x86 has no 8-bit multiply-add into 32 bits. It sums in 16: the first two bytes of each group
// in one half of a lane and the last two in the other, for kShortSumDims dimensions at a time.
HWY_INLINE bool HasShortSums(bool vnni) {
  return HWY_TARGET == HWY_AVX2 || (HWY_TARGET == HWY_AVX3 && !vnni);
}
inline constexpr size_t kShortSumDims = 64;

struct CodeRange {
  float largest;  // Of one code.
  // Of the 32 codes in a short sum, before rounding adds up to 2.83. Then 143 x 229 is below 2^15.
  float longest_half;
};

// Row codes are stored unsigned, as code + ZeroPoint(). For short sums they have 7 bits, so that two
// products never saturate.
HWY_INLINE int ZeroPoint(const Space& space) { return HasShortSums(space.vnni()) ? 64 : 128; }
HWY_INLINE CodeRange RowCodes(const Space& space) { return {ZeroPoint(space) - 1.0F, 140}; }
inline constexpr CodeRange kQueryCodes = {127, 226};

// Wide codes are signed, and about this long, so that a product stays below 2^30.
inline constexpr float kWideCodeLength = 32000;

// The root of a float32 sum of squares, with room for the squares that underflowed.
HWY_INLINE float Length(float squares) { return std::sqrt(squares) + 0x1p-60F; }

// add(dim, sums) adds the terms of kLanes dims. Four sums take turns, so that none waits for the last.
HWY_INLINE float SumOver(size_t stride, const auto& add) {
  const Floats d;
  hn::Vec<Floats> sums[4] = {hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
  size_t dim = 0;
#pragma nounroll
  for (; dim + 4 * kLanes <= stride; dim += 4 * kLanes) {
#pragma unroll
    for (size_t i = 0; i < 4; ++i) sums[i] = add(dim + i * kLanes, sums[i]);
  }
#pragma nounroll
  for (; dim < stride; dim += kLanes) sums[0] = add(dim, sums[0]);
  return hn::ReduceSum(d, hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3])));
}

HWY_INLINE float Product(const float* a, const float* b, size_t stride) {
  return SumOver(stride, [&](size_t dim, auto sums) HWY_ATTR {
    return hn::MulAdd(hn::Load(Floats(), a + dim), hn::Load(Floats(), b + dim), sums);
  });
}

HWY_INLINE void Subtract(const float* a, const float* b, size_t stride, float* difference) {
  const Floats d;
  for (size_t dim = 0; dim < stride; dim += kLanes) {
    hn::Store(hn::Sub(hn::Load(d, a + dim), hn::Load(d, b + dim)), d, difference + dim);
  }
}

// Also writes a - b to `difference`, unless that is null.
HWY_INLINE float SquaredDistance(const float* a, const float* b, size_t stride, float* difference = nullptr) {
  return SumOver(stride, [&](size_t dim, auto sums) HWY_ATTR {
    const auto some = hn::Sub(hn::Load(Floats(), a + dim), hn::Load(Floats(), b + dim));
    if (difference != nullptr) hn::Store(some, Floats(), difference + dim);
    return hn::MulAdd(some, some, sums);
  });
}

// The mean of enough of point_of(0) .. point_of(count - 1).
template <typename PointOf>
HWY_INLINE void FindMean(size_t count, const PointOf& point_of, size_t stride, float* HWY_RESTRICT mean) {
  const Floats d;
  constexpr size_t kEnoughPoints = 512;
  const size_t step = DivideUp(count, kEnoughPoints);
  const auto share = hn::Set(d, 1.0F / static_cast<float>(DivideUp(count, step)));
  std::fill_n(mean, stride, 0.0F);
  // Summing around one of the points keeps the digits of a tight cluster.
  const float* first = point_of(0);
  for (size_t index = 0; index < count; index += step) {
    const float* point = point_of(index);
    for (size_t dim = 0; dim < stride; dim += kLanes) {
      const auto offset = hn::Sub(hn::Load(d, point + dim), hn::Load(d, first + dim));
      hn::Store(hn::MulAdd(offset, share, hn::Load(d, mean + dim)), d, mean + dim);
    }
  }
  for (size_t dim = 0; dim < stride; ++dim) mean[dim] += first[dim];
}

// The squared length of the longest part of a point that goes into one short sum.
HWY_INLINE float LongestHalfSquared(const float* point, size_t stride) {
  const hn::CappedTag<float, 8> d;
  auto longest = hn::Zero(d);
  for (size_t first = 0; first < stride; first += kShortSumDims) {
    auto sums = hn::Zero(d);
    for (size_t dim = first; dim < std::min(stride, first + kShortSumDims); dim += hn::Lanes(d)) {
      sums = hn::MulAdd(hn::Load(d, point + dim), hn::Load(d, point + dim), sums);
    }
    sums = hn::Add(sums, hn::Reverse2(d, sums));
    longest = hn::Max(longest, hn::Add(sums, hn::ConcatLowerUpper(d, sums, sums)));
  }
  return hn::ReduceMax(d, longest);
}

// The product of two scales, or of their inverses, never leaves float32.
inline constexpr float kFinestScale = 0x1p-50F;

// The finest scale at which a point's codes stay in range.
HWY_INLINE float ScaleFor(const Space& space, const float* point, float length, CodeRange range) {
  if (space.wide()) return std::max(kFinestScale, length / kWideCodeLength);
  const Floats d;
  auto largest = hn::Zero(d);
  for (size_t dim = 0; dim < space.stride(); dim += kLanes)
    largest = hn::Max(largest, hn::Abs(hn::Load(d, point + dim)));
  const float scale = std::max(kFinestScale, hn::ReduceMax(d, largest) / range.largest);
  if (!HasShortSums(space.vnni())) return scale;
  return std::max(scale, Length(LongestHalfSquared(point, space.stride())) / range.longest_half);
}

struct Rounded {
  float residual;  // The length of point - scale * code.
  int32_t code_sum;
  float shrinkage;  // At least half of what the rounding takes from the squared length.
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
  auto shrinkage = hn::Zero(d);
  auto sums = hn::Zero(di);
  for (size_t dim = 0; dim < stride; dim += kLanes) {
    const auto values = hn::Load(d, point + dim);
    const auto codes = hn::NearestIntInRange(di, hn::Mul(values, inverse));
    const auto error = hn::NegMulAdd(hn::ConvertTo(d, codes), hn::Set(d, scale), values);
    squares = hn::MulAdd(error, error, squares);
    shrinkage = hn::MulAdd(error, values, shrinkage);
    sums = hn::Add(sums, codes);
    hn::Store(error, d, errors + dim);
    if (wide) {
      hn::StoreU(hn::DemoteTo(d16, codes), d16, reinterpret_cast<int16_t*>(bytes) + dim);
      continue;
    }
    const auto shifted = hn::BitCast(hn::RebindToUnsigned<Ints>(), hn::Add(codes, hn::Set(di, zero_point)));
    hn::StoreU(hn::TruncateTo(d8, shifted), d8, bytes + dim);
  }
  return {Length(hn::ReduceSum(d, squares)), hn::ReduceSum(di, sums), hn::ReduceSum(d, shrinkage)};
}

// A short sum must shed the rows' zero point before it is widened. So the codes are followed by what the zero
// point has added to each half, modulo 2^16, up to the end of each group.
HWY_INLINE void AppendHalfOffsets(const Space& space, int8_t* codes) {
  if (space.wide() || !HasShortSums(space.vnni())) return;
  const size_t stride = space.stride();
  uint16_t offsets[2] = {};
  for (size_t dim = 0; dim < stride; dim += sizeof offsets) {
    offsets[0] += ZeroPoint(space) * (codes[dim] + codes[dim + 1]);
    offsets[1] += ZeroPoint(space) * (codes[dim + 2] + codes[dim + 3]);
    std::memcpy(codes + stride + dim, offsets, sizeof offsets);
  }
}

// What is left in a product for each unit of the query's code sum.
HWY_INLINE int32_t OffsetPerCode(const Space& space) {
  return space.wide() || HasShortSums(space.vnni()) ? 0 : ZeroPoint(space);
}

// Writes up to 2 * stride bytes of codes. `errors` is as in Round.
HWY_INLINE QueryCode RoundQuery(const Space& space, const float* point, float length, int8_t* codes,
                                float* errors) {
  const float scale = ScaleFor(space, point, length, kQueryCodes);
  const Rounded rounded = Round(space, point, scale, 0, reinterpret_cast<uint8_t*>(codes), errors);
  AppendHalfOffsets(space, codes);
  return {codes,
          scale,
          1 / scale,
          length + rounded.residual,
          rounded.residual,
          OffsetPerCode(space) * rounded.code_sum,
          rounded.code_sum};
}

// Writes the lengths of a point inside and beyond each prefix.
HWY_INLINE void SplitLengths(const float* point, size_t stride, std::span<const Prefix> prefixes,
                             float* heads, float* tails) {
  const hn::FixedTag<float, 4> d;
  float squares[kMostPrefixes + 1];
  size_t dim = 0;
  for (size_t part = 0; part <= prefixes.size(); ++part) {
    const size_t end = part < prefixes.size() ? prefixes[part].dims : stride;
    const size_t whole = (end - dim) / (4 * kLanes) * (4 * kLanes);
    const float most = whole == 0 ? 0 : SumOver(whole, [&](size_t i, auto sums) HWY_ATTR {
      const auto values = hn::LoadU(Floats(), point + dim + i);
      return hn::MulAdd(values, values, sums);
    });
    auto sums = hn::Zero(d);
    for (dim += whole; dim < end; dim += 4) {
      const auto values = hn::Load(d, point + dim);
      sums = hn::MulAdd(values, values, sums);
    }
    squares[part] = most + hn::ReduceSum(d, sums);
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
