// Float32 work in sixteen lanes on every target, and with no fused multiply-add, so that it rounds alike.
// Compiled once for each target.
#if defined(NEARJOIN_KERNEL_STEADY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_STEADY_INL_H
#undef NEARJOIN_KERNEL_STEADY_INL_H
#else
#define NEARJOIN_KERNEL_STEADY_INL_H
#endif

#include <hwy/highway.h>

#include "kernel/array.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using Sixteen [[gnu::vector_size(kWidestVector * sizeof(float)), gnu::may_alias]] = float;

HWY_INLINE Sixteen* AsSixteens(float* point) { return reinterpret_cast<Sixteen*>(point); }
HWY_INLINE const Sixteen* AsSixteens(const float* point) { return reinterpret_cast<const Sixteen*>(point); }

// Of the products or, if kApart, of the squared differences. The stride is a multiple of 32.
template <bool kApart = false>
HWY_INLINE float SteadyProduct(const float* a, const float* b, size_t stride) {
  Sixteen even = {};
  Sixteen odd = {};
  const auto add = [&](size_t i, Sixteen& sums) HWY_ATTR {
    const Sixteen difference = AsSixteens(a)[i] - AsSixteens(b)[i];
    sums += kApart ? difference * difference : AsSixteens(a)[i] * AsSixteens(b)[i];
  };
  for (size_t i = 0; i < stride / kWidestVector; i += 2) {
    add(i, even);
    add(i + 1, odd);
  }
  const Sixteen all = even + odd;
  const auto eight = __builtin_shufflevector(all, all, 0, 1, 2, 3, 4, 5, 6, 7) +
                     __builtin_shufflevector(all, all, 8, 9, 10, 11, 12, 13, 14, 15);
  const auto four =
      __builtin_shufflevector(eight, eight, 0, 1, 2, 3) + __builtin_shufflevector(eight, eight, 4, 5, 6, 7);
  return (four[0] + four[2]) + (four[1] + four[3]);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
