#include "ivf/costs.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>

#include "kmeans/lattice.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ivf/costs.cc"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::ivf::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<int32_t, kmeans::Panel::kGroup / 2>;

int32_t Least(std::span<const int32_t> costs) {
  const Tag d;
  auto least = hn::LoadU(d, costs.data());
  for (size_t i = 0; i < costs.size(); i += 2 * hn::Lanes(d)) {
    least = hn::Min(least, hn::Min(hn::LoadU(d, &costs[i]), hn::LoadU(d, &costs[i + hn::Lanes(d)])));
  }
  return hn::ReduceMin(d, least);
}

size_t Count(std::span<const int32_t> costs, int32_t most) {
  const Tag d;
  size_t count = 0;
  for (size_t i = 0; i < costs.size(); i += hn::Lanes(d)) {
    count += hn::CountTrue(d, hn::Le(hn::LoadU(d, &costs[i]), hn::Set(d, most)));
  }
  return count;
}

// Appends a key for each cheap list: its cost, and below that its number.
void Find(std::span<const int32_t> costs, int32_t most, std::vector<int64_t>& keys) {
  const Tag d;
  for (size_t i = 0; i < costs.size(); i += hn::Lanes(d)) {
    uint64_t cheap = hn::BitsFromMask(d, hn::Le(hn::LoadU(d, &costs[i]), hn::Set(d, most)));
    for (; cheap != 0; cheap &= cheap - 1) {
      const int64_t list = i + std::countr_zero(cheap);
      keys.push_back(int64_t{costs[list]} << 32 | list);
    }
  }
}

}  // namespace nearjoin::ivf::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::ivf {

HWY_EXPORT(Least);
HWY_EXPORT(Count);
HWY_EXPORT(Find);

int32_t LeastCost(std::span<const int32_t> costs) { return HWY_DYNAMIC_DISPATCH(Least)(costs); }

size_t CountCostsUpTo(std::span<const int32_t> costs, int32_t most) {
  return HWY_DYNAMIC_DISPATCH(Count)(costs, most);
}

void ListsCostingUpTo(std::span<const int32_t> costs, int32_t most, std::vector<uint32_t>& lists) {
  std::vector<int64_t> keys;
  keys.reserve(128);
  HWY_DYNAMIC_DISPATCH(Find)(costs, most, keys);
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  lists.assign(keys.begin(), keys.end());
}

}  // namespace nearjoin::ivf
#endif
