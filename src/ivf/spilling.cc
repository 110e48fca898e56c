#include "ivf/spilling.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "base/count_up.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {
namespace {

constexpr size_t kCandidates = 8;
constexpr double kParallelPenalty = 2;

}  // namespace

Spiller::Spiller(const Lists& lists)
    : normalize_(lists.tree().normalize()),
      shortlister_(lists.tree()),
      centroids_(lists.tree().leaves(), lists.tree().dims()) {
  kmeans::Place({CentroidsOf(lists.tree()), CountUpTo(centroids_.size())}, shortlister_.leaves().frame,
                centroids_);
  for (size_t list = 0; list < centroids_.size(); ++list) {
    const double stretch = shortlister_.leaves().panel.StretchOf(list);
    squares_.push_back(stretch * stretch * centroids_.SquaredLength(list));
  }
}

std::pair<uint32_t, uint32_t> Spiller::Choose(const kmeans::Shortlist& nearest) const {
  const kmeans::Panel& panel = shortlister_.leaves().panel;
  const uint32_t first = nearest.entries[0].centre;
  const double least_cost = nearest.entries[0].cost;
  const auto candidates = std::span(nearest.entries).subspan(1, std::min(kCandidates, panel.size() - 1));
  std::array<uint32_t, kCandidates> lists;
  std::ranges::transform(candidates, lists.begin(), &kmeans::Finalists::Entry::centre);
  std::array<int32_t, kCandidates> products;
  centroids_.Products(centroids_[first], {lists.data(), candidates.size()}, products.data());

  const double to_first = std::max(1.0, 2 * nearest.least);
  const double halved = std::ldexp(1, -nearest.halvings);
  std::pair<double, uint32_t> best{std::numeric_limits<double>::infinity(), lists[0]};
  for (size_t i = 0; i < candidates.size(); ++i) {
    const auto [list, cost] = candidates[i];
    const double to_list = to_first + 2 * (cost - least_cost);
    const double between =
        squares_[first] + squares_[list] - 2 * panel.StretchOf(first) * panel.StretchOf(list) * products[i];
    const double product_of_offsets = (to_first + to_list - halved * between) / 2;
    best = std::min(best,
                    {to_list + kParallelPenalty * product_of_offsets * product_of_offsets / to_first, list});
  }
  return {first, best.second};
}

ListsOfRows Spiller::Assign(const Matrix& rows, Pool& pool) const {
  ListsOfRows lists{std::vector<uint32_t>(rows.rows), std::vector<uint32_t>(rows.rows)};
  shortlister_.Show({rows, CountUpTo(rows.rows), normalize_}, pool,
                    [&](size_t row, const kmeans::Shortlist& nearest) {
                      std::tie(lists.firsts[row], lists.seconds[row]) = Choose(nearest);
                    });
  return lists;
}

}  // namespace nearjoin::ivf
