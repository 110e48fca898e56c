#include "ivf/lists.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/count_up.h"
#include "base/hash.h"
#include "ivf/ranking.h"
#include "ivf/sizing.h"
#include "kernel/score.h"
#include "kmeans/branches.h"

namespace nearjoin::ivf {
namespace {

// Lists have drifted once the fit is this much worse.
constexpr double kFarther = 1.08;
constexpr double kLessBalanced = 1.5;
constexpr size_t kRowsForRivals = 256;
constexpr double kRivalExcess = 0.4;  // Of a squared distance.

double Distance(const auto* a, const auto* b, uint32_t dims) {
  return -Merits<Metric::kL2>(a, 0, std::array{b}, dims)[0];
}

// Each row's distance to its centroid.
std::vector<double> Distances(const CentroidTree& tree, const Matrix& sample,
                              std::span<const uint32_t> list_of_row, Pool& pool) {
  const std::vector<uint32_t> all = CountUpTo(sample.rows);
  std::vector<double> distances(sample.rows);
  pool.ParallelRanges(sample.rows, 64, [&](size_t begin, size_t end) {
    std::vector<double> rows((end - begin) * sample.dims);
    kmeans::Widen({sample, std::span(all).subspan(begin, end - begin), tree.stored().normalize()}, rows);
    for (size_t row = begin; row < end; ++row) {
      distances[row] = tree.centroids().Slice(list_of_row[row], 1).Visit([&](const auto* centroid) {
        return Distance(&rows[(row - begin) * sample.dims], centroid, sample.dims);
      });
    }
  });
  return distances;
}

double CountWithin(const Ranking& ranking, double excess) {
  return std::ranges::count_if(std::views::iota(0U, static_cast<uint32_t>(ranking.size())),
                               [&](uint32_t list) { return ranking.ExcessOf(list) <= excess; });
}

// Queries like these rows probe about so many lists for a recall of 0.95: from 0.4 to 1.5 times as many, on
// five sets whose probes ranged from 5 to 130.
double MeanRivals(const CentroidTree& tree, const Matrix& sample, std::span<const uint32_t> unseen) {
  if (unseen.empty() || sample.dims < kFewestSievedDims) return 0;
  const kmeans::PickedRows rows{sample, unseen.first(std::min(unseen.size(), kRowsForRivals)),
                                tree.stored().normalize()};
  const kmeans::Codebook all({tree.centroids(), CountUpTo(tree.leaves())});
  double rivals = 0;
  RankLists(all.panel, rows, all.frame,
            [&](size_t /*row*/, const kmeans::Points& points, size_t point, Ranking& ranking) {
              rivals += CountWithin(ranking,
                                    kRivalExcess * all.panel.DistanceOf(ranking.least_cost(), points, point));
            });
  return rivals / static_cast<double>(rows.size());
}

}  // namespace

Tally TallyRows(const CentroidTree& tree, const Matrix& sample, std::span<const uint32_t> order,
                size_t first_unseen, Pool& pool) {
  std::vector<uint32_t> list_of_row(sample.rows);
  tree.Assign(sample, list_of_row, pool);
  const std::vector<double> distances = Distances(tree, sample, list_of_row, pool);
  std::vector<uint32_t> sizes(tree.leaves());
  for (const uint32_t list : list_of_row) ++sizes[list];
  std::vector<double> spreads(tree.leaves());
  for (const uint32_t row : order)
    spreads[list_of_row[row]] += distances[row] * distances[row] / sizes[list_of_row[row]];

  Tally tally;
  tally.set_unseen_rows(order.size() - first_unseen);
  for (const uint32_t row : order.subspan(first_unseen))
    tally.set_distance(tally.distance() + distances[row] / tally.unseen_rows());
  // The few unseen rows may miss the outliers, and a refresh would take those for drift.
  double of_all = 0;
  for (const uint32_t row : order) of_all += distances[row] / static_cast<double>(order.size());
  tally.set_distance(std::max(tally.distance(), of_all));
  for (uint32_t list = 0; list < sizes.size(); ++list) {
    if (sizes[list] == 0) continue;
    tally.add_lists(list);
    tally.add_rows(sizes[list]);
    tally.add_spreads(spreads[list]);
  }
  tally.set_rivals(MeanRivals(tree, sample, order.subspan(first_unseen)));
  return tally;
}

void Unfold(Lists& lists) {
  if (lists.branches().empty()) return;
  kmeans::Branches branches;
  branches.Swap(lists.mutable_branches());
  *lists.mutable_tree() = kmeans::Graft(branches);
}

StoredTree TreeOf(Lists lists) {
  Unfold(lists);
  return std::move(*lists.mutable_tree());
}

Fit Describe(std::span<const Tally> tallies, Lists& lists) {
  uint32_t count = lists.tree().leaves();
  for (const Branch& branch : lists.branches()) count += branch.tree().leaves();
  std::vector<uint32_t> sizes(count);
  double unseen_rows = 0;
  for (const Tally& tally : tallies) {
    for (int i = 0; i < tally.lists_size(); ++i) sizes[tally.lists(i)] += tally.rows(i);
    unseen_rows += tally.unseen_rows();
  }
  std::vector<double> spreads(count);
  Fit fit;
  lists.clear_rivals();
  for (const Tally& tally : tallies) {
    lists.set_rivals(lists.rivals() + tally.rivals() * (tally.unseen_rows() / std::max(unseen_rows, 1.0)));
    for (int i = 0; i < tally.lists_size(); ++i)
      spreads[tally.lists(i)] +=
          tally.spreads(i) * (static_cast<double>(tally.rows(i)) / sizes[tally.lists(i)]);
    fit.set_distance(fit.distance() + tally.distance() * (tally.unseen_rows() / std::max(unseen_rows, 1.0)));
  }
  lists.mutable_sampled_rows()->Assign(sizes.begin(), sizes.end());
  lists.mutable_spreads()->Assign(spreads.begin(), spreads.end());

  double rows = 0;
  double imbalance = 0;
  for (const double size : sizes) {
    rows += size;
    imbalance += size * size * count;
  }
  fit.set_imbalance(imbalance / std::max(rows * rows, 1.0));
  return fit;
}

bool NeighboursAreAlike(const Matrix& rows) {
  constexpr int kTrials = 1024;
  constexpr int kClearLead = kTrials / 4;
  const size_t half = rows.rows / 2;
  if (half < kTrials) return false;
  int lead = 0;
  rows.Visit([&](const auto* values) {
    for (size_t trial = 0; trial < kTrials; ++trial) {
      const auto* row = values + trial * half / kTrials * rows.dims;
      const double to_next = Distance(row, row + rows.dims, rows.dims);
      const double to_remote = Distance(row, row + half * rows.dims, rows.dims);
      if (to_next != to_remote) lead += to_next < to_remote ? 1 : -1;
    }
  });
  return lead > kClearLead;
}

Lists TrainLists(const Matrix& sample, std::span<const uint32_t> order, uint32_t count, uint32_t choices,
                 Metric metric, uint64_t seed, Pool& pool) {
  // Rows lie nearer to centroids that were trained on them than later rows will.
  const size_t seen = sample.rows - sample.rows / kRowsPerUnseenRow;
  count = std::min<size_t>(count, DivideUp(seen, kFewestRowsPerList));
  const kmeans::PickedRows rows{sample, order.first(seen), metric == Metric::kCosine};
  auto tree = CentroidTree::Train(rows, count, seed, pool);
  tree.Refine(rows, choices, pool);
  if (!sample.is_double) tree.Narrow(pool);
  Lists lists;
  *lists.mutable_tree() = tree.stored();
  *lists.mutable_trained_fit() = Describe(std::array{TallyRows(tree, sample, order, seen, pool)}, lists);
  return lists;
}

double LikelyProbes(const Matrix& rows, uint32_t lists, Metric metric, Pool& pool) {
  constexpr uint32_t kFewLists = 128;
  std::vector<uint32_t> order = CountUpTo(rows.rows);
  std::ranges::sort(order, {}, [](uint32_t row) { return Hash(row); });
  const size_t seen = rows.rows - rows.rows / kRowsPerUnseenRow;
  const auto few = CentroidTree::Train({rows, std::span(order).first(seen), metric == Metric::kCosine},
                                       std::min(lists, kFewLists), /*seed=*/0, pool);
  const double rivals = MeanRivals(few, rows, std::span(order).subspan(seen));
  // Among text embeddings, probes grow as the cube root of the lists. Rounding hides the root's last bits.
  return std::round(rivals * std::cbrt(static_cast<double>(lists) / few.leaves()));
}

// Signs blur a squared distance by about itself over the root of the dims.
bool SignsTellMuch(const Matrix& rows, Metric metric) {
  constexpr double kFewestBlurs = 3.3;
  const std::vector<uint32_t> all = CountUpTo(rows.rows);
  std::vector<uint32_t> asking = CountUpTo(kRowsForRivals);
  for (uint32_t& row : asking) row = row * rows.rows / kRowsForRivals;
  const kmeans::Codebook others({rows, all, metric == Metric::kCosine});
  size_t clear = 0;
  RankLists(others.panel, {rows, asking, metric == Metric::kCosine}, others.frame,
            [&](size_t /*row*/, const kmeans::Points& points, size_t point, Ranking& ranking) {
              // The row itself comes first.
              const double near = ranking.ExcessOf(ranking[2]);
              const double usual = ranking.ExcessOf(ranking[rows.rows / 32]);
              const double blur = (others.panel.DistanceOf(ranking.least_cost(), points, point) + usual) /
                                  std::sqrt(rows.dims);
              clear += usual - near > kFewestBlurs * blur;
            });
  return 4 * clear >= 3 * asking.size();
}

bool Resample(Lists& lists, std::span<const Tally> tallies) {
  const Fit fit = Describe(tallies, lists);
  return fit.distance() <= kFarther * lists.trained_fit().distance() &&
         fit.imbalance() <= kLessBalanced * lists.trained_fit().imbalance();
}

// The root of the imbalance is a norm, so that of a mixture is at most the mixture of the roots.
double DriftBy(const Lists& lists, const Tally& tally, std::span<const uint64_t> rows_of_list) {
  constexpr double kTiny = 1e-30;
  double rows = 0;
  double pairs = 0;
  for (const double size : rows_of_list) {
    rows += size;
    pairs += size * (size - 1);
  }
  const double imbalance = pairs * lists.spreads_size() / std::max(rows * (rows - 1), 1.0);
  const Fit& trained = lists.trained_fit();
  return std::max(
      {0.0, (tally.distance() / (trained.distance() + kTiny) - 1) / (kFarther - 1),
       (std::sqrt(imbalance / (trained.imbalance() + kTiny)) - 1) / (std::sqrt(kLessBalanced) - 1)});
}

}  // namespace nearjoin::ivf
