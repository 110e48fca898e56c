// Picks the coordinates of a query whose signs a sieve compares. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_PICKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_PICKING_INL_H
#undef NEARJOIN_KERNEL_PICKING_INL_H
#else
#define NEARJOIN_KERNEL_PICKING_INL_H
#endif

#include <algorithm>
#include <cmath>

#include "kernel/prepare/picking.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Writes the places of planes in a block: first for the coordinates that count once, and then for the others.
// Planes that never differ fill the steps up.
HWY_INLINE Picked PickCoordinates(const Picking& picking, const float* point, float length, size_t stride,
                                  uint16_t* picks) {
  const Floats d;
  const hn::RebindToUnsigned<Floats> du;
  const size_t dims = SignedDims(stride);
  const float usual = length / std::sqrt(static_cast<float>(stride));
  const auto once = hn::Set(d, picking.least[0] * usual);
  const auto twice = hn::Set(d, picking.least[1] * usual);
  HWY_ALIGN uint32_t found[4][kMostSignedDims + kWidestVector];
  uint32_t* ends[4] = {found[0], found[1], found[2], found[3]};
  auto places = hn::Mul(hn::Iota(du, 0), hn::Set(du, kPlaneBytes));
  for (const float* next = point + stride - dims; next < point + stride; next += kLanes) {
    const auto values = hn::Load(d, next);
    const auto above = hn::Gt(values, twice);
    const auto below = hn::Lt(values, hn::Neg(twice));
    const hn::Mask<Floats> kinds[4] = {hn::AndNot(above, hn::Gt(values, once)),
                                       hn::AndNot(below, hn::Lt(values, hn::Neg(once))), above, below};
#pragma unroll
    for (size_t kind = 0; kind < 4; ++kind) {
      hn::StoreU(hn::Compress(places, hn::RebindMask(du, kinds[kind])), du, ends[kind]);
      ends[kind] += hn::CountTrue(d, kinds[kind]);
    }
    places = hn::Add(places, hn::Set(du, kLanes * kPlaneBytes));
  }
  const hn::CappedTag<uint32_t, kHalfStep> some;
  const hn::Rebind<uint16_t, decltype(some)> shorts;
  Picked picked = {};
#pragma unroll
  for (size_t twice = 0; twice < 2; ++twice) {
    const size_t room = picking.PicksOf(stride, twice) / 2;
#pragma unroll
    for (size_t side = 0; side < 2; ++side) {
      uint32_t* first = found[2 * twice + side];
      uint32_t* end = ends[2 * twice + side];
      picked[twice] += std::min<size_t>(end - first, room);
#pragma nounroll
      do {
        hn::StoreU(hn::Set(du, (dims + side) * kPlaneBytes), du, end);
      } while ((end += kLanes) < first + room);
    }
#pragma nounroll
    for (size_t i = 0; i < room; i += kHalfStep, picks += kStepPicks) {
#pragma unroll
      for (size_t j = 0; j < kStepPicks; j += hn::Lanes(some)) {
        const uint32_t* from = found[2 * twice + j / kHalfStep] + i + j % kHalfStep;
        hn::StoreU(hn::TruncateTo(shorts, hn::Load(some, from)), shorts, picks + j);
      }
    }
  }
  return picked;
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
