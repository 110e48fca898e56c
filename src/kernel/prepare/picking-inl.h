// Picks the coordinates of a query whose signs a sieve compares. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_PICKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_PICKING_INL_H
#undef NEARJOIN_KERNEL_PICKING_INL_H
#else
#define NEARJOIN_KERNEL_PICKING_INL_H
#endif

#include <algorithm>
#include <bit>
#include <cmath>

#include "kernel/prepare/picking.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// As RoundQuery, with only what a sieve reads. The values and the scale are the same on every target.
HWY_INLINE QueryCode RoundSteadily(const float* point, float length, size_t stride, int8_t* values) {
  const Floats d;
  auto largest = hn::Set(d, kFinestScale * kQueryCodes.largest);
  for (size_t dim = 0; dim < stride; dim += 4 * kLanes) {
    const auto size = [&](size_t i) HWY_ATTR { return hn::Abs(hn::Load(d, point + dim + i * kLanes)); };
    largest = hn::Max(largest, hn::Max(hn::Max(size(0), size(1)), hn::Max(size(2), size(3))));
  }
  const float most = hn::ReduceMax(d, largest);
  const float scale = most * (1 / kQueryCodes.largest);
  const float inverse = kQueryCodes.largest / most;
  const hn::Repartition<int16_t, Ints> shorts;
  const hn::Repartition<int8_t, Ints> bytes;
  auto squares = hn::Zero(d);
  auto sums = hn::Zero(Ints());
  for (size_t dim = 0; dim < stride; dim += 4 * kLanes) {
    hn::Vec<Ints> codes[4];
    auto some_squares = hn::Zero(d);
#pragma unroll
    for (size_t i = 0; i < 4; ++i) {
      const auto exact = hn::Load(d, point + dim + i * kLanes);
      codes[i] = hn::NearestIntInRange(Ints(), hn::Mul(exact, hn::Set(d, inverse)));
      const auto error = hn::NegMulAdd(hn::ConvertTo(d, codes[i]), hn::Set(d, scale), exact);
      some_squares = hn::MulAdd(error, error, some_squares);
    }
    sums = hn::Add(sums, hn::Add(hn::Add(codes[0], codes[1]), hn::Add(codes[2], codes[3])));
    squares = hn::Add(squares, some_squares);
    hn::Store(hn::OrderedDemote2To(bytes, hn::OrderedDemote2To(shorts, codes[0], codes[1]),
                                   hn::OrderedDemote2To(shorts, codes[2], codes[3])),
              bytes, values + dim);
  }
  const float residual = Length(hn::ReduceSum(d, squares));
  return {values, scale, inverse, length + residual, residual, 0, hn::ReduceSum(Ints(), sums)};
}

// Marks the coordinates that count twice, and then all that are picked; each above zero and then below.
// Of normal values, about the share s lies beyond 2.45 - 2.55 sqrt(s) deviations.
HWY_INLINE void MarkLargest(const Picking& picking, const int8_t* values, float usual, size_t stride,
                            uint64_t (&marks)[4][kMostSignedDims / 64]) {
  const hn::Repartition<int8_t, Ints> d;
  const hn::FixedTag<float, 4> d4;
  const hn::Rebind<int32_t, decltype(d4)> ints4;
  const size_t dims = SignedDims(stride);
  const auto twice = static_cast<float>(picking.twice);
  const auto all = static_cast<float>(picking.picks - 1);
  const auto wanted = hn::Sqrt(hn::Dup128VecFromValues(d4, twice, twice, all, all));
  const auto rate = hn::Set(d4, 2.55F * usual / std::sqrt(static_cast<float>(dims)));
  auto bars = hn::Sub(hn::Set(d4, 2.45F * usual), hn::Mul(rate, wanted));
  for (int corrections = 0;; ++corrections) {
    HWY_ALIGN int32_t least[4];
    hn::Store(hn::Clamp(hn::ConvertTo(ints4, bars), hn::Zero(ints4), hn::Set(ints4, 126)), ints4, least);
    int32_t counts[4] = {};
#pragma nounroll
    for (size_t first = 0; first < dims; first += 64) {
#pragma unroll
      for (size_t kind = 0; kind < 4; ++kind) {
        uint64_t bits = 0;
#pragma unroll
        for (size_t dim = 0; dim < 64; dim += hn::Lanes(d)) {
          const auto some = hn::Load(d, values + first + dim);
          bits |= hn::BitsFromMask(d, kind % 2 == 0 ? hn::Gt(some, hn::Set(d, least[kind]))
                                                    : hn::Lt(some, hn::Set(d, -least[kind])))
                  << dim;
        }
        marks[kind][first / 64] = bits;
        counts[kind] += 2 * std::popcount(bits);
      }
    }
    if (corrections == picking.corrections) return;
    const auto found = hn::Dup128VecFromValues(ints4, counts[0], counts[1], counts[2], counts[3]);
    bars = hn::Add(bars, hn::Mul(rate, hn::Sub(hn::Sqrt(hn::ConvertTo(d4, found)), wanted)));
  }
}

// Writes the places of planes in a block: first for the coordinates that count once, and then for the others.
// Planes that never differ fill the steps up. The code is from RoundSteadily.
HWY_INLINE Picked PickCoordinates(const Picking& picking, const QueryCode& code, float length, size_t stride,
                                  uint16_t* picks) {
  const hn::RebindToUnsigned<Floats> d;
  const size_t dims = SignedDims(stride);
  uint64_t marks[4][kMostSignedDims / 64];
  MarkLargest(picking, code.values + stride - dims,
              length * code.inverse_scale / std::sqrt(static_cast<float>(stride)), stride, marks);
  // On each side, the largest come first.
  HWY_ALIGN uint32_t found[2][kMostSignedDims + kWidestVector];
  uint32_t* ends[2] = {found[0], found[1]};
#pragma unroll
  for (size_t lesser = 0; lesser < 2; ++lesser) {
    auto places = hn::Mul(hn::Iota(d, 0), hn::Set(d, kPlaneBytes));
#pragma nounroll
    for (size_t word = 0; word < dims / 64; ++word) {
#pragma unroll
      for (size_t dim = 0; dim < 64;
           dim += kLanes, places = hn::Add(places, hn::Set(d, kLanes * kPlaneBytes))) {
#pragma unroll
        for (size_t side = 0; side < 2; ++side) {
          const uint64_t all = lesser == 0 ? marks[side][word] : marks[2 + side][word] & ~marks[side][word];
          const uint64_t bits = all >> dim & ((1U << kLanes) - 1);
          hn::StoreU(hn::CompressBits(places, reinterpret_cast<const uint8_t*>(&bits)), d, ends[side]);
          ends[side] += std::popcount(bits);
        }
      }
    }
  }
  const size_t rooms[2] = {picking.once / 2, picking.twice / 2};
  Picked picked = {};
#pragma unroll
  for (size_t side = 0; side < 2; ++side) {
    const size_t count = std::min<size_t>(ends[side] - found[side], rooms[0] + rooms[1]);
    picked[0] += count - std::min(count, rooms[1]);
    picked[1] += std::min(count, rooms[1]);
#pragma nounroll
    do {
      hn::StoreU(hn::Set(d, (dims + side) * kPlaneBytes), d, ends[side]);
    } while ((ends[side] += kLanes) < found[side] + rooms[0] + rooms[1]);
  }
  const hn::CappedTag<uint32_t, kHalfStep> some;
  const hn::Rebind<uint16_t, decltype(some)> shorts;
#pragma unroll
  for (size_t twice = 0; twice < 2; ++twice) {
#pragma nounroll
    for (size_t i = 0; i < rooms[twice]; i += kHalfStep, picks += kStepPicks) {
#pragma unroll
      for (size_t j = 0; j < kStepPicks; j += hn::Lanes(some)) {
        const uint32_t* from = found[j / kHalfStep] + (1 - twice) * rooms[1] + i + j % kHalfStep;
        hn::StoreU(hn::TruncateTo(shorts, hn::Load(some, from)), shorts, picks + j);
      }
    }
  }
  return picked;
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
