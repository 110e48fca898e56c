#include "kernel/prepare/short_rotation.h"

#include <algorithm>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/short_rotation.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/register_tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Writes the code of a point's offset, and returns the offset's length. Overwrites the point.
HWY_INLINE float RoundOffset(float* point, const float* anchor, size_t stride, int16_t* code) {
  const Floats d;
  const hn::Rebind<int16_t, Ints> d16;
  const float length = Length(SquaredDistance(point, anchor, stride, point));
  const auto inverse = hn::Set(d, kShortOffsetLength / length);
  for (size_t dim = 0; dim < stride; dim += kLanes)
    hn::Store(hn::DemoteTo(d16, hn::NearestInt(hn::Mul(hn::Load(d, point + dim), inverse))), d16, code + dim);
  return length;
}

template <typename Form>
float RotateOffsetsAs(const ShortRotation& rotation, size_t stride, const float* anchor, const float* image,
                      float* points, size_t count) {
  constexpr size_t kAtOnce = 4 * kTileQueries;
  const Floats d;
  const Array<int16_t> codes(kAtOnce * stride);
  float units[kAtOnce];
  float longest = 0;
  for (size_t first = 0; first < count; first += kAtOnce, points += kAtOnce * stride) {
    const size_t size = std::min(kAtOnce, count - first);
    for (size_t i = 0; i < size; ++i) {
      const float length = RoundOffset(points + i * stride, anchor, stride, &codes[i * stride]);
      units[i] = length * (rotation.scale / kShortOffsetLength);
      longest = std::max(longest, length);
    }
    const float* ahead = points + size * stride;
    const float* end = points + std::min(2 * kAtOnce, count - first) * stride;
    for (size_t output = 0; output < stride; output += kTileRows) {
      const TileRows columns{
          reinterpret_cast<const uint8_t*>(&rotation.codes[ShortRotation::PlaceOf(0, output, stride)]),
          ShortRotation::kPanelOutputs, stride / 2};
      for (size_t tile = 0; tile < size; tile += kTileQueries) {
        const int8_t* offsets[kTileQueries];
        for (size_t i = 0; i < kTileQueries; ++i)
          offsets[i] = reinterpret_cast<const int8_t*>(&codes[std::min(tile + i, size - 1) * stride]);
        const RegisterTile<kTileQueries, kTileVectors, Form> products(offsets, stride, columns);
        products.ForEach([&](size_t i, size_t v) HWY_ATTR {
          const size_t dim = output + v * kLanes;
          if (ahead < end) PrefetchFar(std::exchange(ahead, ahead + kLanes), 1);
          if (tile + i >= size || dim >= stride) return;
          hn::Store(hn::MulAdd(hn::ConvertTo(d, products.sums[i][v]), hn::Set(d, units[tile + i]),
                               hn::Load(d, image + dim)),
                    d, points + (tile + i) * stride + dim);
        });
      }
    }
  }
  return longest;
}

float RotateOffsets(const ShortRotation& rotation, bool vnni, size_t stride, const float* anchor,
                    const float* image, float* points, size_t count) {
  return WithForm<true>(vnni, [&]<typename Form>(Form) {
    return RotateOffsetsAs<Form>(rotation, stride, anchor, image, points, count);
  });
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(RotateOffsets);

float ShortRotation::Apply(bool vnni, size_t stride, const float* anchor, const float* image, float* points,
                           size_t count) const {
  return HWY_DYNAMIC_DISPATCH(RotateOffsets)(*this, vnni, stride, anchor, image, points, count);
}

}  // namespace nearjoin::kernel
#endif
