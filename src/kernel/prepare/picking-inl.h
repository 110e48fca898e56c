// Picks the coordinates of a query whose signs a sieve compares. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_PICKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_PICKING_INL_H
#undef NEARJOIN_KERNEL_PICKING_INL_H
#else
#define NEARJOIN_KERNEL_PICKING_INL_H
#endif

#include <algorithm>
#include <cmath>

#include "kernel/prepare/packing.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A query leaves out its coordinates below this share of their root mean square. They are 60% of all, and
// their signs would add about as much noise as they tell.
inline constexpr float kLeastCoordinate = 0.85F;

// Writes PicksOf(stride) places of planes in a block: half for coordinates that are well above zero, and then
// half for those below. Planes that never differ fill each half up. Returns the number of the others.
HWY_INLINE uint32_t PickCoordinates(const float* point, float length, size_t stride, uint16_t* picks) {
  const Floats d;
  const hn::RebindToUnsigned<Floats> du;
  const size_t dims = SignedDims(stride);
  const float least = length * (kLeastCoordinate / std::sqrt(static_cast<float>(stride)));
  HWY_ALIGN uint32_t found[2][kMostSignedDims + kWidestVector];
  size_t counts[2] = {};
  auto places = hn::Mul(hn::Iota(du, 0), hn::Set(du, kPlaneBytes));
  for (const float* next = point + stride - dims; next < point + stride; next += kLanes) {
    const auto values = hn::Load(d, next);
    const hn::Mask<Floats> sides[2] = {hn::Gt(values, hn::Set(d, least)), hn::Lt(values, hn::Set(d, -least))};
    for (size_t side = 0; side < 2; ++side) {
      hn::StoreU(hn::Compress(places, hn::RebindMask(du, sides[side])), du, found[side] + counts[side]);
      counts[side] += hn::CountTrue(d, sides[side]);
    }
    places = hn::Add(places, hn::Set(du, kLanes * kPlaneBytes));
  }
  const size_t half = PicksOf(stride) / 2;
  const hn::CappedTag<uint32_t, kPicksPerStep> some;
  const hn::Rebind<uint16_t, decltype(some)> shorts;
  for (size_t side = 0; side < 2; ++side) {
    const auto filler = hn::Set(some, (dims + side) * kPlaneBytes);
    for (size_t i = 0; i < half; i += hn::Lanes(some)) {
      const auto is_found = hn::Lt(hn::Iota(some, i), hn::Set(some, counts[side]));
      hn::StoreU(hn::TruncateTo(shorts, hn::IfThenElse(is_found, hn::Load(some, found[side] + i), filler)),
                 shorts, picks + side * half + i);
    }
  }
  return std::min(counts[0], half) + std::min(counts[1], half);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
