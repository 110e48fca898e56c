#include "ivf/lists.h"

#include <algorithm>
#include <array>

#include "base/count_up.h"
#include "kernel/score.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {
namespace {

constexpr size_t kFewestRowsPerList = 4;
// Lists have drifted once the fit is this much worse.
constexpr double kFarther = 1.08;
constexpr double kLessBalanced = 1.5;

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

// Fills in what the sample tells about each list. The distance is that of the rows from `first_unseen` on in
// the order.
Fit Describe(const CentroidTree& tree, const Matrix& sample, std::span<const uint32_t> order,
             size_t first_unseen, Lists& lists, Pool& pool) {
  std::vector<uint32_t> list_of_row(sample.rows);
  tree.Assign(sample, list_of_row, pool);
  const std::vector<double> distances = Distances(tree, sample, list_of_row, pool);
  std::vector<uint32_t> sizes(tree.leaves());
  for (const uint32_t list : list_of_row) ++sizes[list];
  std::vector<double> spreads(tree.leaves());
  double distance = 0;
  for (size_t rank = 0; const uint32_t row : order) {
    spreads[list_of_row[row]] += distances[row] * distances[row] / sizes[list_of_row[row]];
    if (rank++ >= first_unseen) distance += distances[row] / (sample.rows - first_unseen);
  }
  lists.mutable_sampled_rows()->Assign(sizes.begin(), sizes.end());
  lists.mutable_spreads()->Assign(spreads.begin(), spreads.end());

  double imbalance = 0;
  for (const double size : sizes) imbalance += size * size * sizes.size();
  const double rows = std::max<double>(sample.rows, 1);
  Fit fit;
  fit.set_distance(distance);
  fit.set_imbalance(imbalance / (rows * rows));
  return fit;
}

}  // namespace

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
  *lists.mutable_trained_fit() = Describe(tree, sample, order, seen, lists, pool);
  return lists;
}

bool Resample(Lists& lists, const Matrix& sample, std::span<const uint32_t> order, Pool& pool) {
  const Fit fit = Describe(CentroidTree(lists.tree(), pool), sample, order, 0, lists, pool);
  return fit.distance() <= kFarther * lists.trained_fit().distance() &&
         fit.imbalance() <= kLessBalanced * lists.trained_fit().imbalance();
}

}  // namespace nearjoin::ivf
