// Measures codes that lie in panels, at each rung. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_RUNGS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_RUNGS_INL_H
#undef NEARJOIN_KERNEL_RUNGS_INL_H
#else
#define NEARJOIN_KERNEL_RUNGS_INL_H
#endif

#include <span>

#include "kernel/scan/transposing-inl.h"
#include "kernel/staircase/query_groups.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// For a column of kLanes rows and each rung, calls take(rung, tails, sums) with the squared lengths of the
// codes beyond the prefix, and their sums inside it.
template <typename Take>
HWY_INLINE void MeasureRungs(const Space& space, const TileRows& column, std::span<const uint32_t> rungs,
                             const Take& take) {
  const Bytes d8;
  const bool vnni = space.vnni();
  const auto zero_point = hn::Set(d8, ZeroPoint(space));
  IntVector heads[kMostRungs];
  IntVector sums[kMostRungs];
  auto head = hn::Zero(Ints());
  auto sum = hn::Zero(Ints());
  const auto add = [&](size_t first, size_t count) HWY_ATTR __attribute__((always_inline)) {
    auto squares = hn::Zero(Ints());
    for (size_t group = first; group < first + count; ++group) {
      const auto stored = hn::LoadU(d8, column.codes + group * column.width * kGroupBytes);
      const auto codes = hn::BitCast(SignedBytes(), hn::Sub(stored, zero_point));
      squares = AddExactProducts(vnni, squares, hn::BitCast(d8, hn::Abs(codes)), hn::Abs(codes));
      sum = AddExactProducts(vnni, sum, hn::Set(d8, 1), codes);
    }
    head = hn::Add(head, squares);
  };
  size_t group = 0;
  for (size_t rung = 0; rung < rungs.size(); ++rung) {
    // Each block's sums start afresh, so that they need not wait for the one before.
    for (; (group + kBlockGroups) * kGroupBytes <= rungs[rung]; group += kBlockGroups)
      add(group, kBlockGroups);
    for (; group * kGroupBytes < rungs[rung]; ++group) add(group, 1);
    heads[rung] = head;
    sums[rung] = sum;
  }
  for (size_t rung = 0; rung < rungs.size(); ++rung)
    take(rung, hn::ConvertTo(Floats(), hn::Sub(head, heads[rung])), sums[rung]);
}

HWY_INLINE float MeanOf(const float* values, size_t count) {
  const Floats d;
  auto sums = hn::Zero(d);
  for (size_t i = 0; i < count; i += kLanes) sums = hn::Add(sums, hn::LoadN(d, values + i, count - i));
  return hn::ReduceSum(d, sums) / static_cast<float>(count);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
