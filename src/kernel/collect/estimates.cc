#include "kernel/collect/estimates.h"

#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/collect/estimates.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Bisects on the value, which needs no branch that depends on a single candidate.
float Bisect(const float* values, size_t count, size_t k) {
  const Floats d;
  const size_t whole = (count - 1) / kLanes * kLanes;
  const auto in_last = hn::FirstN(d, count - whole);
  const auto last = hn::IfThenElse(in_last, hn::LoadU(d, values + whole), hn::Set(d, values[0]));
  auto lows = last;
  auto highs = last;
  for (size_t i = 0; i < whole; i += kLanes) {
    lows = hn::Min(lows, hn::LoadU(d, values + i));
    highs = hn::Max(highs, hn::LoadU(d, values + i));
  }
  float low = hn::ReduceMin(d, lows);
  float high = hn::ReduceMax(d, highs);
  if (k == 1) return high;

  constexpr int kMostSteps = 24;
  size_t reaching_low = count;
  for (int step = 0; step < kMostSteps && reaching_low > k + k / 16; ++step) {
    const float middle = 0.5F * (low + high);
    const auto bar = hn::Set(d, middle);
    size_t reaching = hn::CountTrue(d, hn::And(in_last, hn::Ge(last, bar)));
    for (size_t i = 0; i < whole; i += kLanes)
      reaching += hn::CountTrue(d, hn::Ge(hn::LoadU(d, values + i), bar));
    const bool enough = __builtin_unpredictable(reaching >= k);
    low = enough ? middle : low;
    high = enough ? high : middle;
    reaching_low = enough ? reaching : reaching_low;
  }
  return low;
}

float ReachedByBest(const Estimates& estimates, size_t k) {
  // The maxima of several times k disjoint subsets hold nearly all of the best k.
  constexpr size_t kMostSubsets = 512;
  const size_t subsets = RoundUp(4 * k, kLanes);
  if (subsets > kMostSubsets || estimates.size < 3 * subsets)
    return Bisect(estimates.lows, estimates.size, k);
  const Floats d;
  HWY_ALIGN float maxima[kMostSubsets];
  for (size_t subset = 0; subset < subsets; subset += kLanes) {
    auto best = hn::LoadU(d, estimates.lows + subset);
    for (size_t i = subset + subsets; i + kLanes <= estimates.size; i += subsets) {
      best = hn::Max(best, hn::LoadU(d, estimates.lows + i));
    }
    hn::Store(best, d, maxima + subset);
  }
  return Bisect(maxima, subsets, k);
}

void DropBelow(float floor, Estimates& estimates) {
  const Floats d;
  const hn::RebindToUnsigned<Floats> du;
  const Estimates all = estimates;
  size_t kept = 0;
  for (size_t i = 0; i < all.size; i += kLanes) {
    const auto uppers = hn::LoadU(d, all.uppers + i);
    const auto keep =
        hn::And(hn::Ge(uppers, hn::Set(d, floor)), hn::FirstN(d, std::min(kLanes, all.size - i)));
    hn::StoreU(hn::Compress(uppers, keep), d, all.uppers + kept);
    hn::StoreU(hn::Compress(hn::LoadU(d, all.lows + i), keep), d, all.lows + kept);
    hn::StoreU(hn::Compress(hn::LoadU(du, all.rows + i), hn::RebindMask(du, keep)), du, all.rows + kept);
    if (all.caps != nullptr) hn::StoreU(hn::Compress(hn::LoadU(d, all.caps + i), keep), d, all.caps + kept);
    kept += hn::CountTrue(d, keep);
  }
  estimates.size = kept;
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(ReachedByBest);
HWY_EXPORT(DropBelow);

float ReachedByBest(const Estimates& estimates, size_t k) {
  return HWY_DYNAMIC_DISPATCH(ReachedByBest)(estimates, k);
}

void DropBelow(float floor, Estimates& estimates) { HWY_DYNAMIC_DISPATCH(DropBelow)(floor, estimates); }

}  // namespace nearjoin::kernel
#endif
