#include "ivf/ranking.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/count_up.h"
#include "kernel/score.h"
#include "kmeans/tree.h"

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
    auto left = hn::Set(d, INT32_MAX);
    auto right = left;
    for (size_t i = pile; i < costs.size(); i += minima.size()) {
      left = hn::Min(left, hn::LoadU(d, &costs[i]));
      right = hn::Min(right, hn::LoadU(d, &costs[i + lanes]));
    }
    hn::StoreU(left, d, &minima[pile]);
    hn::StoreU(right, d, &minima[pile + lanes]);
  }
}

// Appends the places of the costs that are from `least` to `most`.
void Gather(std::span<const int32_t> costs, int32_t least, int32_t most, std::vector<uint32_t>& places) {
  constexpr size_t kAtOnce = 2048;
  const Tag d;
  for (size_t start = 0; start < costs.size(); start += kAtOnce) {
    int32_t some_places[kAtOnce];
    size_t count = 0;
    for (size_t first = start; first < std::min(start + kAtOnce, costs.size()); first += hn::Lanes(d)) {
      const auto some = hn::LoadU(d, &costs[first]);
      const auto chosen = hn::And(hn::Ge(some, hn::Set(d, least)), hn::Le(some, hn::Set(d, most)));
      hn::StoreU(hn::Compress(hn::Iota(d, first), chosen), d, some_places + count);
      count += hn::CountTrue(d, chosen);
    }
    places.insert(places.end(), some_places, some_places + count);
  }
}

double MeanDistance(const Matrix& centroids, uint32_t list, const std::array<uint32_t, 4>& others) {
  return centroids.Visit([&]<typename T>(const T* values) HWY_ATTR {
    std::array<const T*, 4> rows;
    for (size_t i = 0; i < rows.size(); ++i) rows[i] = values + size_t{others[i]} * centroids.dims;
    double mean = 0;
    for (const double merit :
         Merits<Metric::kL2>(values + size_t{list} * centroids.dims, 0, rows, centroids.dims))
      mean -= merit / rows.size();
    return mean;
  });
}

}  // namespace nearjoin::ivf::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::ivf {

HWY_EXPORT(Fold);
HWY_EXPORT(Gather);
HWY_EXPORT(MeanDistance);

namespace {

constexpr int32_t kHighestCost = kmeans::Panel::kHighestCost;
constexpr double kScoutsPerRoot = 7;  // Of the lists.
// A circle goes up to the cost of this one of a point's finalists among the scouts, which is about the 42nd
// of them all. It then has about six times the root of the lists.
constexpr size_t kLastFinalist = 23;
// A point enters so many zones for each whose middle costs no more than that. See journal/approx-zones.md.
constexpr double kZonesPerNearZone = 0.4;
constexpr size_t kFewestZones = 128;

kmeans::Panel ScoutsAmong(const Matrix& centroids, const kmeans::Codebook& lists) {
  const auto stride = static_cast<uint32_t>(1 + std::sqrt(centroids.rows) / kScoutsPerRoot);
  std::vector<uint32_t> picks = CountUpTo(DivideUp(centroids.rows, stride));
  for (uint32_t& pick : picks) pick *= stride;
  kmeans::Points points(picks.size(), centroids.dims);
  kmeans::Place({centroids, picks}, lists.frame, points);
  kmeans::Panel scouts(points);
  for (size_t scout = 0; scout < picks.size(); ++scout)
    scouts.biases()[scout] = lists.panel.biases()[picks[scout]];
  return scouts;
}

// At least n of the costs are no more than the n-th least of the piles' minima, and seldom many more are.
int32_t BoundOfCheapest(std::span<const int32_t> costs, size_t wanted, std::vector<int32_t>& minima) {
  minima.resize(std::min<size_t>(costs.size(), RoundUp(2 * wanted, kmeans::Panel::kGroup)));
  if (wanted >= minima.size()) return kHighestCost;
  HWY_DYNAMIC_DISPATCH(Fold)(costs, minima);
  hwy::VQSelect(minima.data(), minima.size(), wanted - 1, hwy::SortAscending());
  return std::min(minima[wanted - 1], kHighestCost);
}

}  // namespace

Circles::Circles(const StoredTree& tree, const kmeans::Codebook& lists)
    : zones_(tree, lists.frame), scouts_(ScoutsAmong(CentroidsOf(tree), lists)) {}

std::vector<std::vector<int64_t>> Circles::Around(kmeans::RoughPoints& points,
                                                  const kmeans::RoughPanel& lists) const {
  const size_t count = points.all.size();
  std::vector<kmeans::Finalists> finalists(count);
  rough_scouts_.FindFinalists(points, points.ToAll(scouts_), finalists);
  const kmeans::RoughPanel& middles = zones_.middles();
  const size_t width = middles.fine().padded_size();
  const auto all_costs = hwy::AllocateAligned<int32_t>(count * width);
  middles.Costs(points, points.ToAll(middles.fine()), all_costs.get());

  std::vector<int32_t> highest(count);
  std::vector<int32_t> minima;
  const Ragged<uint32_t> visitors = zones_.Visitors(count, [&](size_t point, std::vector<uint32_t>& entered) {
    const std::span<const int32_t> costs(&all_costs[point * width], width);
    highest[point] = std::min(finalists[point].Sorted()[kLastFinalist].cost, kHighestCost - 1);
    HWY_DYNAMIC_DISPATCH(Gather)(costs, INT32_MIN, highest[point], entered);
    const size_t wanted = std::max<size_t>(kFewestZones, kZonesPerNearZone * entered.size());
    entered.clear();
    HWY_DYNAMIC_DISPATCH(Gather)(costs, INT32_MIN, BoundOfCheapest(costs, wanted, minima), entered);
  });
  std::vector<std::vector<int64_t>> keys(count);
  lists.Collect(points, kmeans::VisitsOf(visitors), highest, keys);
  return keys;
}

void Ranking::Reset(std::span<int32_t> costs) {
  costs_ = costs;
  weigh_all_ = nullptr;
  circle_ = lists_;
  sorted_.clear();
  SortFurther(std::exchange(asked_, 0) * 5 / 4);
}

void Ranking::Reset(std::span<int32_t> costs, std::vector<int64_t>& circle, std::function<void()> weigh_all) {
  costs_ = costs;
  weigh_all_ = std::move(weigh_all);
  sorted_.swap(circle);
  circle_ = sorted_.size();
  hwy::VQSort(sorted_.data(), sorted_.size(), hwy::SortAscending());
  for (const int64_t key : sorted_) costs_[static_cast<uint32_t>(key)] = static_cast<int32_t>(key >> 32);
  if (sorted_.empty()) SortFurther(0);
}

size_t Ranking::CountCheaperThan(uint32_t list) {
  const auto is_ranked = [&] {
    return std::ranges::binary_search(sorted_, int64_t{costs_[list]} << 32 | list);
  };
  while (!is_ranked()) SortFurther(3 * sorted_.size());
  return std::ranges::lower_bound(sorted_, int64_t{costs_[list]} << 32) - sorted_.begin();
}

double Ranking::Spacing(const Matrix& centroids) {
  std::array<uint32_t, 4> next;
  for (size_t i = 0; i < next.size(); ++i) next[i] = (*this)[std::min(i + 1, lists_ - 1)];
  return HWY_DYNAMIC_DISPATCH(MeanDistance)(centroids, (*this)[0], next);
}

void Ranking::SortFurther(size_t wanted) {
  constexpr size_t kFewestWanted = 16;
  const size_t known = sorted_.size();
  const int32_t lowest = known > 0 ? static_cast<int32_t>(sorted_.back() >> 32) + 1 : INT32_MIN;
  if (weigh_all_) {
    std::exchange(weigh_all_, nullptr)();
    for (int32_t& cost : costs_) cost = std::max(cost, lowest);
    for (const int64_t key : sorted_) costs_[static_cast<uint32_t>(key)] = static_cast<int32_t>(key >> 32);
  }
  gathered_.clear();
  HWY_DYNAMIC_DISPATCH(Gather)(costs_, lowest,
                               BoundOfCheapest(costs_, std::max(wanted, kFewestWanted), minima_), gathered_);
  for (const uint32_t list : gathered_) sorted_.push_back(int64_t{costs_[list]} << 32 | list);
  hwy::VQSort(sorted_.data() + known, sorted_.size() - known, hwy::SortAscending());
}

// Many rows share each reading of the centroids, but their costs should stay in the second-level cache.
size_t RowsRankedTogether(size_t lists) { return lists <= 2048 ? 64 : 32; }

void RankLists(const kmeans::Panel& lists, const kmeans::PickedRows& rows, const kmeans::Frame& frame,
               const std::function<void(size_t, const kmeans::Points&, size_t, Ranking&)>& take,
               Shortcut shortcut) {
  const auto [rough, circles] = shortcut;
  const size_t width = lists.padded_size();
  const size_t batch = circles != nullptr ? rows.size() : std::min(rows.size(), RowsRankedTogether(width));
  kmeans::Points points(batch, rows.matrix.dims);
  const auto costs = hwy::AllocateAligned<int32_t>((circles != nullptr ? 1 : batch) * width);
  std::fill_n(costs.get(), width, 0);
  Ranking ranking(lists.size());
  for (size_t first = 0; first < rows.size(); first += batch) {
    const size_t count = std::min(batch, rows.size() - first);
    kmeans::Place(rows.Slice(first, count), frame, points);
    kmeans::RoughPoints rough_points(points, count);
    std::vector<std::vector<int64_t>> keys;
    if (circles != nullptr) {
      keys = circles->Around(rough_points, *rough);
    } else if (rough != nullptr) {
      rough->Costs(rough_points, rough_points.ToAll(lists), costs.get());
    } else {
      lists.Costs(points, 0, count, costs.get());
    }
    for (size_t point = 0; point < count; ++point) {
      const auto weigh_all = [&] {
        kmeans::Points one(1, points.dims);
        kmeans::Place(rows.Slice(first + point, 1), frame, one);
        kmeans::RoughPoints alone(one, 1);
        rough->Costs(alone, alone.ToAll(lists), costs.get());
      };
      if (circles != nullptr) {
        ranking.Reset({costs.get(), width}, keys[point], weigh_all);
      } else {
        ranking.Reset({&costs[point * width], width});
      }
      take(first + point, points, point, ranking);
    }
  }
}

}  // namespace nearjoin::ivf
#endif
