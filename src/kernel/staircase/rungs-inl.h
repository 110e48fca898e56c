// Measures codes that lie in panels, from one rung to the next. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_RUNGS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_RUNGS_INL_H
#undef NEARJOIN_KERNEL_RUNGS_INL_H
#else
#define NEARJOIN_KERNEL_RUNGS_INL_H
#endif

#include "kernel/scan/transposing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

struct CodeSums {
  IntVector squares;
  IntVector codes;
};

// For each of a column's kLanes rows, over its groups from `first` on.
HWY_INLINE CodeSums SumCodes(const Space& space, const TileRows& column, size_t first) {
  const Bytes d8;
  const bool vnni = space.vnni();
  const auto zero_point = hn::Set(d8, ZeroPoint(space));
  CodeSums sums{hn::Zero(Ints()), hn::Zero(Ints())};
  for (size_t group = first; group < column.groups; ++group) {
    const auto stored = hn::LoadU(d8, column.codes + group * column.width * kGroupBytes);
    const auto codes = hn::BitCast(SignedBytes(), hn::Sub(stored, zero_point));
    sums.squares = AddExactProducts(vnni, sums.squares, hn::BitCast(d8, hn::Abs(codes)), hn::Abs(codes));
    sums.codes = AddExactProducts(vnni, sums.codes, hn::Set(d8, 1), codes);
  }
  return sums;
}

HWY_INLINE float MeanOf(const int32_t* values, size_t count) {
  const Floats d;
  auto sums = hn::Zero(d);
  for (size_t i = 0; i < count; i += kLanes)
    sums = hn::Add(sums, hn::ConvertTo(d, hn::LoadN(Ints(), values + i, count - i)));
  return hn::ReduceSum(d, sums) / static_cast<float>(count);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
