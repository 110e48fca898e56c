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
  size_t counts[4] = {};
  auto places = hn::Mul(hn::Iota(du, 0), hn::Set(du, kPlaneBytes));
  for (const float* next = point + stride - dims; next < point + stride; next += kLanes) {
    const auto values = hn::Load(d, next);
    const auto above = hn::Gt(values, twice);
    const auto below = hn::Lt(values, hn::Neg(twice));
    const hn::Mask<Floats> kinds[4] = {hn::AndNot(above, hn::Gt(values, once)),
                                       hn::AndNot(below, hn::Lt(values, hn::Neg(once))), above, below};
#pragma unroll
    for (size_t kind = 0; kind < 4; ++kind) {
      hn::StoreU(hn::Compress(places, hn::RebindMask(du, kinds[kind])), du, found[kind] + counts[kind]);
      counts[kind] += hn::CountTrue(d, kinds[kind]);
    }
    places = hn::Add(places, hn::Set(du, kLanes * kPlaneBytes));
  }
  const hn::CappedTag<uint32_t, kHalfStep> some;
  const hn::Rebind<uint16_t, decltype(some)> shorts;
  Picked picked = {};
  for (size_t kind = 0; kind < 4; ++kind) {
    const size_t side = kind % 2;
    const size_t room = picking.PicksOf(stride, kind / 2) / 2;
    const auto filler = hn::Set(some, (dims + side) * kPlaneBytes);
    for (size_t i = 0; i < room; i += hn::Lanes(some)) {
      const auto is_found = hn::Lt(hn::Iota(some, i), hn::Set(some, counts[kind]));
      hn::StoreU(hn::TruncateTo(shorts, hn::IfThenElse(is_found, hn::Load(some, found[kind] + i), filler)),
                 shorts, picks + (i / kHalfStep + side) * kHalfStep + i);
    }
    picked[kind / 2] += std::min(counts[kind], room);
    picks += side * 2 * room;
  }
  return picked;
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
