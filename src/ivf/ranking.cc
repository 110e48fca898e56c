#include "ivf/ranking.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/count_up.h"
#include "kernel/score.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ivf/ranking.cc"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::ivf::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<int32_t, kmeans::Panel::kGroup / 2>;

// Deals the groups' costs round into as many piles as there are minima, and finds the least of each pile.
void Fold(const int32_t* costs, std::span<const uint32_t> groups, std::span<int32_t> minima) {
  const Tag d;
  const size_t lanes = hn::Lanes(d);
  for (size_t pile = 0; pile < minima.size(); pile += 2 * lanes) {
    auto left = hn::Set(d, INT32_MAX);
    auto right = left;
    for (size_t i = pile / kmeans::Panel::kGroup; i < groups.size();
         i += minima.size() / kmeans::Panel::kGroup) {
      const int32_t* some = costs + groups[i] * kmeans::Panel::kGroup + pile % kmeans::Panel::kGroup;
      left = hn::Min(left, hn::LoadU(d, some));
      right = hn::Min(right, hn::LoadU(d, some + lanes));
    }
    hn::StoreU(left, d, &minima[pile]);
    hn::StoreU(right, d, &minima[pile + lanes]);
  }
}

// Raises the groups' costs to `lowest`, and appends the least of each.
void Raise(int32_t* costs, std::span<const uint32_t> groups, int32_t lowest, std::vector<int32_t>& minima) {
  const Tag d;
  for (const uint32_t group : groups) {
    auto least = hn::Set(d, INT32_MAX);
    for (size_t i = group * kmeans::Panel::kGroup; i < (group + 1) * kmeans::Panel::kGroup;
         i += hn::Lanes(d)) {
      const auto raised = hn::Max(hn::LoadU(d, costs + i), hn::Set(d, lowest));
      hn::StoreU(raised, d, costs + i);
      least = hn::Min(least, raised);
    }
    minima.push_back(hn::ReduceMin(d, least));
  }
}

// Appends a key for each of the groups' lists that costs more than `above`, and `most` at most.
void Gather(const int32_t* costs, std::span<const uint32_t> groups, int32_t above, int32_t most,
            std::vector<int64_t>& keys) {
  constexpr size_t kGroup = kmeans::Panel::kGroup;
  constexpr size_t kAtOnce = 64;
  const Tag d;
  for (; !groups.empty(); groups = groups.subspan(std::min(kAtOnce, groups.size()))) {
    int32_t lists[kAtOnce * kGroup];
    size_t count = 0;
    for (const uint32_t group : groups.first(std::min(kAtOnce, groups.size()))) {
      for (size_t first = group * kGroup; first < (group + size_t{1}) * kGroup; first += hn::Lanes(d)) {
        const auto some = hn::LoadU(d, &costs[first]);
        const auto chosen = hn::And(hn::Gt(some, hn::Set(d, above)), hn::Le(some, hn::Set(d, most)));
        hn::StoreU(hn::Compress(hn::Iota(d, first), chosen), d, lists + count);
        count += hn::CountTrue(d, chosen);
      }
    }
    keys.resize(keys.size() + count);
    std::transform(lists, lists + count, keys.end() - static_cast<ptrdiff_t>(count),
                   [&](int32_t list) { return int64_t{costs[list]} << 32 | list; });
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
HWY_EXPORT(Raise);
HWY_EXPORT(Gather);
HWY_EXPORT(MeanDistance);

// The groups around one point of a batch, in the order of their nearest landmarks.
class Circles {
 public:
  // What all the points share.
  struct Batch {
    const kmeans::Panel& lists;
    const Landmarks& landmarks;
    const kmeans::Points& points;
    int32_t* costs;
  };

  Circles(const Batch& batch, uint32_t point)
      : batch_(batch),
        point_(point),
        landmarks_(batch.landmarks.groups.size()),
        places_(batch.lists.padded_size() / kmeans::Panel::kGroup, kNowhere) {}

  // Starts on another point, and returns its first groups, whose costs the caller writes.
  std::span<const uint32_t> Reset(std::span<const int32_t> landmark_costs, size_t groups) {
    for (const uint32_t group : order_) places_[group] = kNowhere;
    order_.clear();
    minima_.clear();
    landmarks_.Reset(landmark_costs, nullptr, 3 * groups / 2);
    landmarks_met_ = 0;
    Order(groups);
    return order_;
  }

  // Those of the present circle.
  std::span<const uint32_t> groups() const { return std::span(order_).first(minima_.size()); }
  bool Has(uint32_t group) const { return places_[group] < minima_.size(); }

  // Goes on to the next circle, whose new lists cost `lowest` or more. Returns the highest cost that it
  // ranks.
  int32_t Widen(int32_t lowest) {
    const size_t inner = minima_.size();
    const size_t count = std::min(places_.size(), std::max(kFirstCircle, inner + inner / 3));
    size_t weighed = order_.size();
    for (Order(count); weighed < count; ++weighed)
      batch_.lists.GroupCosts(batch_.points, {&point_, 1}, order_[weighed], batch_.costs);
    HWY_DYNAMIC_DISPATCH(Raise)(batch_.costs + point_ * batch_.lists.padded_size(),
                                std::span(order_).subspan(inner, count - inner), lowest, minima_);
    if (count == places_.size()) return kmeans::Panel::kHighestCost;
    fringe_.assign(minima_.end() - static_cast<ptrdiff_t>(count / 2), minima_.end());
    const size_t exceptions = fringe_.size() / kGroupsPerException;
    hwy::VQSelect(fringe_.data(), fringe_.size(), exceptions, hwy::SortAscending());
    return std::max(lowest, fringe_[exceptions]) - 1;
  }

 private:
  static constexpr uint32_t kNowhere = UINT32_MAX;
  static constexpr size_t kFirstCircle = 32;
  // Of so many groups on the fringe, which is the outer half, one may have a list that is ranked.
  static constexpr size_t kGroupsPerException = 32;

  void Order(size_t groups) {
    while (order_.size() < groups) {
      const uint32_t group = batch_.landmarks.groups[landmarks_[landmarks_met_++]];
      if (places_[group] != kNowhere) continue;
      places_[group] = order_.size();
      order_.push_back(group);
    }
  }

  Batch batch_;
  uint32_t point_;
  Ranking landmarks_;
  size_t landmarks_met_ = 0;
  std::vector<uint32_t> order_;   // The groups whose costs are written.
  std::vector<uint32_t> places_;  // In that order, by group.
  std::vector<int32_t> minima_;   // In the same order.
  std::vector<int32_t> fringe_;
};

namespace {

// Weighs as many groups around each point as most have needed lately. Near points share each group's reading.
void WeighAhead(const Circles::Batch& batch, std::span<Circles> circles) {
  const size_t width = batch.landmarks.panel.padded_size();
  int32_t* landmark_costs = batch.costs + batch.points.size() * batch.lists.padded_size();
  batch.landmarks.rough.Costs(batch.points, circles.size(), landmark_costs);
  std::vector<std::span<const uint32_t>> groups(circles.size());
  for (size_t point = 0; point < circles.size(); ++point)
    groups[point] =
        circles[point].Reset({landmark_costs + point * width, width}, batch.landmarks.usual_groups);
  Pool this_thread;
  const Ragged<uint32_t> points =
      GroupByKey(circles.size(), batch.lists.padded_size() / kmeans::Panel::kGroup, this_thread,
                 [&](size_t point, const auto& emit) {
                   for (const uint32_t group : groups[point]) emit(group, point);
                 });
  for (size_t group = 0; group < points.size(); ++group) {
    if (!points[group].empty()) batch.lists.GroupCosts(batch.points, points[group], group, batch.costs);
  }
}

size_t UsualGroups(std::span<const Circles> circles) {
  std::vector<size_t> counts;
  for (const Circles& each : circles) counts.push_back(each.groups().size());
  std::ranges::sort(counts);
  return counts[counts.size() * 3 / 4];
}

}  // namespace

Ranking::Ranking(size_t lists)
    : lists_(lists), all_groups_(CountUpTo(DivideUp(lists, kmeans::Panel::kGroup))) {}

void Ranking::Reset(std::span<const int32_t> costs, Circles* circles, size_t likely) {
  // A circle that ranks fewer lists may have been lucky.
  constexpr size_t kFewestSure = 8;
  costs_ = costs;
  circles_ = circles;
  asked_ = 0;
  do {
    sorted_.clear();
    sorted_up_to_ = INT32_MIN;
    sure_up_to_ = circles != nullptr ? circles->Widen(INT32_MIN + 1) : kmeans::Panel::kHighestCost;
    groups_ = circles != nullptr ? circles->groups() : all_groups_;
    SortWithinCircle(std::max(likely, 2 * kFewestSure));
  } while (sorted_.size() < std::min(lists_, kFewestSure));
}

size_t Ranking::CountCheaperThan(uint32_t list) {
  while ((circles_ != nullptr && !circles_->Has(list / kmeans::Panel::kGroup)) ||
         sorted_up_to_ < costs_[list])
    SortFurther();
  return std::ranges::lower_bound(sorted_, int64_t{costs_[list]} << 32) - sorted_.begin();
}

double Ranking::Spacing(const Matrix& centroids) {
  std::array<uint32_t, 4> next;
  for (size_t i = 0; i < next.size(); ++i) next[i] = (*this)[std::min(i + 1, lists_ - 1)];
  return HWY_DYNAMIC_DISPATCH(MeanDistance)(centroids, (*this)[0], next);
}

void Ranking::SortFurther() {
  while (sorted_up_to_ == sure_up_to_) {
    sure_up_to_ = circles_->Widen(sure_up_to_ + 1);
    groups_ = circles_->groups();
  }
  SortWithinCircle(3 * sorted_.size());
}

// At least n lists cost no more than the n-th least of the piles' minima, and seldom many more do.
void Ranking::SortWithinCircle(size_t wanted) {
  const size_t known = sorted_.size();
  const int32_t above = std::exchange(sorted_up_to_, sure_up_to_);
  minima_.resize(
      std::min<size_t>(groups_.size() * kmeans::Panel::kGroup, RoundUp(2 * wanted, kmeans::Panel::kGroup)));
  if (wanted < minima_.size()) {
    HWY_DYNAMIC_DISPATCH(Fold)(costs_.data(), groups_, minima_);
    hwy::VQSelect(minima_.data(), minima_.size(), wanted - 1, hwy::SortAscending());
    sorted_up_to_ = std::min(sorted_up_to_, minima_[wanted - 1]);
  }
  HWY_DYNAMIC_DISPATCH(Gather)(costs_.data(), groups_, above, sorted_up_to_, sorted_);
  hwy::VQSort(sorted_.data() + known, sorted_.size() - known, hwy::SortAscending());
}

// Many rows share each reading of the centroids, but their costs should stay in the second-level cache.
size_t RowsRankedTogether(size_t lists) { return lists <= 2048 ? 64 : 32; }

void RankLists(const kmeans::Panel& lists, const kmeans::PickedRows& rows, const kmeans::Frame& frame,
               const std::function<void(size_t, const kmeans::Points&, size_t, Ranking&)>& take,
               Shortcut shortcut) {
  const auto [landmarks, rough] = shortcut;
  const size_t width = lists.padded_size();
  const size_t batch = std::min(rows.size(), RowsRankedTogether(width));
  kmeans::Points points(batch, rows.matrix.dims);
  const auto costs = hwy::AllocateAligned<int32_t>(
      batch * (width + (landmarks != nullptr ? landmarks->panel.padded_size() : 0)));
  std::vector<Circles> circles;
  for (uint32_t point = 0; landmarks != nullptr && point < batch; ++point)
    circles.emplace_back(Circles::Batch{lists, *landmarks, points, costs.get()}, point);
  Ranking ranking(lists.size());
  for (size_t first = 0; first < rows.size(); first += batch) {
    const size_t count = std::min(batch, rows.size() - first);
    kmeans::Place(rows.Slice(first, count), frame, points);
    if (landmarks != nullptr) {
      WeighAhead({lists, *landmarks, points, costs.get()}, std::span(circles).first(count));
    } else if (rough != nullptr) {
      rough->Costs(points, count, costs.get());
    } else {
      lists.Costs(points, 0, count, costs.get());
    }
    for (size_t point = 0; point < count; ++point) {
      ranking.Reset({&costs[point * width], width}, landmarks != nullptr ? &circles[point] : nullptr,
                    ranking.asked() * 5 / 4);
      take(first + point, points, point, ranking);
    }
    if (landmarks != nullptr) landmarks->usual_groups = UsualGroups(std::span(circles).first(count));
  }
}

}  // namespace nearjoin::ivf
#endif
