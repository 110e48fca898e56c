#include "ivf/spilling.h"

#include <algorithm>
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
      codebook_({CentroidsOf(lists.tree()), CountUpTo(lists.tree().leaves())}),
      centroids_(lists.tree().leaves(), lists.tree().dims()) {
  kmeans::Place({CentroidsOf(lists.tree()), CountUpTo(centroids_.size())}, codebook_.frame, centroids_);
  for (size_t list = 0; list < centroids_.size(); ++list) {
    const double stretch = codebook_.panel.StretchOf(list);
    squares_.push_back(stretch * stretch * centroids_.SquaredLength(list));
  }
}

std::pair<uint32_t, uint32_t> Spiller::Choose(const kmeans::Points& points, size_t point,
                                              const kmeans::Finalists& finalists) const {
  const kmeans::Panel& panel = codebook_.panel;
  const auto sorted = finalists.Sorted();
  const uint32_t first = sorted[0].centre;
  const double least_cost = sorted[0].cost;
  const double to_first = std::max(1.0, 2 * panel.DistanceOf(least_cost, points, point));
  const double halved = std::ldexp(1, -panel.HalvingsOfCosts(points.halvings[point]));
  std::pair<double, uint32_t> best{std::numeric_limits<double>::infinity(), sorted[1].centre};
  for (const auto [list, cost] : std::span(sorted).subspan(1, std::min(kCandidates, panel.size() - 1))) {
    const double to_list = to_first + 2 * (cost - least_cost);
    const double between =
        squares_[first] + squares_[list] -
        2 * panel.StretchOf(first) * panel.StretchOf(list) * centroids_.Product(first, list);
    const double product_of_offsets = (to_first + to_list - halved * between) / 2;
    best = std::min(best,
                    {to_list + kParallelPenalty * product_of_offsets * product_of_offsets / to_first, list});
  }
  return {first, best.second};
}

ListsOfRows Spiller::Assign(const Matrix& rows, Pool& pool) const {
  ListsOfRows lists{std::vector<uint32_t>(rows.rows), std::vector<uint32_t>(rows.rows)};
  rough_.ShowFinalists(
      {rows, CountUpTo(rows.rows), normalize_}, codebook_.frame, pool,
      [&](size_t row, const kmeans::Points& points, size_t point, const kmeans::Finalists& finalists) {
        std::tie(lists.firsts[row], lists.seconds[row]) = Choose(points, point, finalists);
      });
  return lists;
}

}  // namespace nearjoin::ivf
