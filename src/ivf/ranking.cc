#include "ivf/ranking.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ivf/ranking.cc"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::ivf::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<int32_t, kmeans::Panel::kGroup / 2>;

// Deals the costs round into as many piles as there are minima, and finds the least of each pile.
void Fold(std::span<const int32_t> costs, std::span<int32_t> minima) {
  const Tag d;
  const size_t lanes = hn::Lanes(d);
  for (size_t pile = 0; pile < minima.size(); pile += 2 * lanes) {
    auto left = hn::LoadU(d, &costs[pile]);
    auto right = hn::LoadU(d, &costs[pile + lanes]);
    for (size_t i = pile + minima.size(); i < costs.size(); i += minima.size()) {
      left = hn::Min(left, hn::LoadU(d, &costs[i]));
      right = hn::Min(right, hn::LoadU(d, &costs[i + lanes]));
    }
    hn::StoreU(left, d, &minima[pile]);
    hn::StoreU(right, d, &minima[pile + lanes]);
  }
}

// Appends a key for each list that costs more than `above`, and `most` at most.
void Gather(std::span<const int32_t> costs, int32_t above, int32_t most, std::vector<int64_t>& keys) {
  const Tag d;
  for (size_t first = 0; first < costs.size(); first += kmeans::Panel::kGroup) {
    uint64_t chosen = 0;
    for (size_t i = 0; i < kmeans::Panel::kGroup; i += hn::Lanes(d)) {
      const auto some = hn::LoadU(d, &costs[first + i]);
      chosen |= hn::BitsFromMask(d, hn::And(hn::Gt(some, hn::Set(d, above)), hn::Le(some, hn::Set(d, most))))
                << i;
    }
    for (; chosen != 0; chosen &= chosen - 1) {
      const int64_t list = first + std::countr_zero(chosen);
      keys.push_back(int64_t{costs[list]} << 32 | list);
    }
  }
}

}  // namespace nearjoin::ivf::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::ivf {

HWY_EXPORT(Fold);
HWY_EXPORT(Gather);

void Ranking::Reset(std::span<const int32_t> costs) {
  costs_ = costs;
  sorted_.clear();
  SortFurther();
}

size_t Ranking::CountCheaperThan(uint32_t list) {
  const int64_t first_key = int64_t{costs_[list]} << 32;
  while (sorted_.back() < first_key) SortFurther();
  return std::ranges::lower_bound(sorted_, first_key) - sorted_.begin();
}

// At least n lists cost no more than the n-th least of the piles' minima, and seldom many more do.
void Ranking::SortFurther() {
  constexpr size_t kFewest = 16;
  const size_t known = sorted_.size();
  const size_t wanted = std::min(lists_, std::max(kFewest, 3 * known));
  minima_.resize(std::min<size_t>(costs_.size(), RoundUp(2 * wanted, kmeans::Panel::kGroup)));
  HWY_DYNAMIC_DISPATCH(Fold)(costs_, minima_);
  hwy::VQSelect(minima_.data(), minima_.size(), wanted - 1, hwy::SortAscending());
  const auto above = known > 0 ? static_cast<int32_t>(sorted_.back() >> 32) : INT32_MIN;
  HWY_DYNAMIC_DISPATCH(Gather)(costs_, above, minima_[wanted - 1], sorted_);
  hwy::VQSort(sorted_.data() + known, sorted_.size() - known, hwy::SortAscending());
}

// Many rows share each reading of the centroids, which outgrow the second-level cache. Their costs must not,
// unless that leaves so few rows that the reading is most of the work.
size_t RowsRankedTogether(size_t lists) {
  const size_t cached = kMiB / 2 / sizeof(int32_t) / std::max<size_t>(lists, 1) / 8 * 8;
  return cached < 16 ? 40 : std::min<size_t>(cached, 64);
}

void RankLists(const kmeans::Panel& lists, const kmeans::PickedRows& rows, const kmeans::Frame& frame,
               const std::function<void(size_t, const kmeans::Points&, size_t, Ranking&)>& take) {
  const size_t width = lists.padded_size();
  const size_t batch = std::min(rows.size(), RowsRankedTogether(width));
  kmeans::Points points(batch, rows.matrix.dims);
  hwy::AlignedVector<int32_t> costs(batch * width);
  Ranking ranking(lists.size());
  for (size_t first = 0; first < rows.size(); first += batch) {
    const size_t count = std::min(batch, rows.size() - first);
    kmeans::Place(rows.Slice(first, count), frame, points);
    lists.Costs(points, 0, count, costs.data());
    for (size_t point = 0; point < count; ++point) {
      ranking.Reset({&costs[point * width], width});
      take(first + point, points, point, ranking);
    }
  }
}

}  // namespace nearjoin::ivf
#endif
