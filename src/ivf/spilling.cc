#include "ivf/spilling.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/count_up.h"
#include "ivf/ranking.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {
namespace {

constexpr size_t kGrain = 1536;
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

ListsOfRows Spiller::Assign(const Matrix& rows, Pool& pool) const {
  ListsOfRows lists{std::vector<uint32_t>(rows.rows), std::vector<uint32_t>(rows.rows)};
  const std::vector<uint32_t> all = CountUpTo(rows.rows);
  const kmeans::Panel& panel = codebook_.panel;
  pool.ParallelRanges(rows.rows, kGrain, [&](size_t begin, size_t end) {
    RankLists(panel, {rows, std::span(all).subspan(begin, end - begin), normalize_}, codebook_.frame,
              [&](size_t i, const kmeans::Points& points, size_t point, Ranking& ranking) {
                const uint32_t first = lists.firsts[begin + i] = ranking[0];
                const double to_first = std::max(1.0, 2 * CostOfDistance(panel, points, point, ranking));
                const double halved = std::ldexp(1, -panel.HalvingsOfCosts(points.halvings[point]));
                double least = std::numeric_limits<double>::infinity();
                for (size_t rank = 1; rank < std::min(kCandidates + 1, ranking.size()); ++rank) {
                  const uint32_t list = ranking[rank];
                  const double to_list = to_first + 2 * ranking.ExcessOf(list);
                  const double between =
                      squares_[first] + squares_[list] -
                      2 * panel.StretchOf(first) * panel.StretchOf(list) * centroids_.Product(first, list);
                  const double product_of_offsets = (to_first + to_list - halved * between) / 2;
                  const double loss =
                      to_list + kParallelPenalty * product_of_offsets * product_of_offsets / to_first;
                  if (loss >= least) continue;
                  least = loss;
                  lists.seconds[begin + i] = list;
                }
              });
  });
  return lists;
}

}  // namespace nearjoin::ivf
