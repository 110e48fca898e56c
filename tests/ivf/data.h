// Seeded vectors, and their true neighbours by plain brute force.
#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>
#include <vector>

#include "base/count_up.h"
#include "ivf/calibration.h"
#include "ivf/lists.h"
#include "kmeans/lattice.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {

struct Vectors {
  static constexpr uint32_t kDims = 12;
  std::vector<double> values;

  Matrix matrix() const { return {values.data(), values.size() / kDims, kDims, true}; }
  const double* operator[](size_t row) const { return &values[row * kDims]; }
  void Append(const Vectors& more) { values.insert(values.end(), more.values.begin(), more.values.end()); }
};

// Rows around `clusters` centres, which `world` fixes.
inline Vectors Blobs(size_t rows, size_t clusters, double spread, uint64_t world, uint64_t seed) {
  std::mt19937_64 places(world), random(seed);
  std::normal_distribution<double> place, noise;
  std::vector<double> centres(clusters * Vectors::kDims);
  for (double& value : centres) value = place(places);
  Vectors vectors{std::vector<double>(rows * Vectors::kDims)};
  for (size_t i = 0; i < vectors.values.size(); ++i)
    vectors.values[i] = centres[i % centres.size()] + spread * noise(random);
  return vectors;
}

// Forty clusters, the same in every call. Every `hot_every`th row is in the first, which is tight.
inline Vectors Clustered(size_t rows, size_t hot_every, uint64_t seed) {
  constexpr size_t kClusters = 40;
  std::mt19937_64 world(0), random(seed);
  std::normal_distribution<double> place, noise;
  std::vector<double> centres(kClusters * Vectors::kDims);
  for (double& value : centres) value = place(world);
  Vectors vectors;
  for (size_t row = 0; row < rows; ++row) {
    const size_t cluster = row % hot_every == 0 ? 0 : 1 + random() % (kClusters - 1);
    for (size_t dim = 0; dim < Vectors::kDims; ++dim) {
      vectors.values.push_back(centres[cluster * Vectors::kDims + dim] +
                               (cluster == 0 ? 0.02 : 0.4) * noise(random));
    }
  }
  return vectors;
}

inline double Merit(Metric metric, const double* query, const double* row) {
  double product = 0, query_square = 0, row_square = 0, distance = 0;
  for (size_t dim = 0; dim < Vectors::kDims; ++dim) {
    product += query[dim] * row[dim];
    query_square += query[dim] * query[dim];
    row_square += row[dim] * row[dim];
    distance += (query[dim] - row[dim]) * (query[dim] - row[dim]);
  }
  if (metric == Metric::kL2) return -std::sqrt(distance);
  return metric == Metric::kDot ? product : product / std::sqrt(query_square * row_square);
}

// A base in lists, searched by brute force.
class Joiner {
 public:
  static constexpr uint32_t kNeighbours = 10;
  static constexpr double kNoThreshold = -std::numeric_limits<double>::infinity();

  Joiner(const Vectors& base, const Lists& lists, Metric metric)
      : base_(base), lists_(lists), metric_(metric) {
    Pool pool;
    std::vector<uint32_t> list_of_row(base.matrix().rows);
    CentroidTree(lists.tree(), pool).Assign(base.matrix(), list_of_row, pool);
    rows_of_list_ = GroupBy(list_of_row, lists.tree().leaves());
  }

  Truth Answer(const Vectors& queries, double threshold = kNoThreshold) const {
    Truth truth{.queries = queries.matrix(), .sought_share = 1.0 * kNeighbours / base_.matrix().rows};
    for (size_t query = 0; query < truth.queries.rows; ++query) {
      const auto best = Best(queries[query], CountUpTo(rows_of_list_.size()));
      std::vector<uint32_t> lists;
      for (const auto& [merit, list] : best) {
        if (merit >= threshold) lists.push_back(list);
      }
      truth.lists.Append(lists);
      truth.floors.push_back(std::max(threshold, best.back().first));
    }
    return truth;
  }

  // The merit of each query's nearest row, the highest first.
  std::vector<double> Bests(const Vectors& queries) const {
    std::vector<double> bests(queries.matrix().rows);
    for (size_t query = 0; query < bests.size(); ++query)
      bests[query] = Best(queries[query], CountUpTo(rows_of_list_.size())).front().first;
    std::ranges::sort(bests, std::greater());
    return bests;
  }

  // Runs both rounds as a join does. Queries with no match do not count.
  double RecallOf(const Truth& truth, const ProbeRule& rule, double threshold = kNoThreshold) const {
    Pool pool;
    const Router router(lists_, metric_, rule.spread_weight());
    const FirstRound first = router.Probe(truth.queries, rule, pool);
    std::vector<double> floors(truth.queries.rows, threshold);
    for (size_t query = 0; query < floors.size(); ++query) {
      const auto found =
          Best(static_cast<const double*>(truth.queries.Slice(query, 1).data), first.lists[query]);
      if (found.size() == kNeighbours) floors[query] = std::max(threshold, found.back().first);
    }
    const Ragged<uint32_t> further = router.ProbeFurther(truth.queries, first, floors, rule, pool);
    double sum = 0, matched = 0;
    for (size_t query = 0; query < floors.size(); ++query) {
      double matches = 0, found = 0;
      for (const uint32_t list : truth.lists[query]) {
        ++matches;
        found += std::ranges::count(first.lists[query], list) + std::ranges::count(further[query], list);
      }
      matched += matches > 0;
      sum += matches > 0 ? found / matches : 0;
    }
    return sum / matched;
  }

 private:
  // Merits, each with its row's list.
  std::vector<std::pair<double, uint32_t>> Best(const double* query, std::span<const uint32_t> lists) const {
    std::vector<std::pair<double, uint32_t>> rows;
    for (const uint32_t list : lists) {
      for (const uint32_t row : rows_of_list_[list])
        rows.emplace_back(Merit(metric_, query, base_[row]), list);
    }
    const size_t kept = std::min<size_t>(kNeighbours, rows.size());
    std::ranges::partial_sort(rows, rows.begin() + kept, std::greater());
    rows.resize(kept);
    return rows;
  }

  const Vectors& base_;
  const Lists& lists_;
  Metric metric_;
  Ragged<uint32_t> rows_of_list_;
};

inline Lists TrainOnAll(const Matrix& rows, uint32_t count, uint32_t choices, Metric metric, Pool& pool) {
  return TrainLists(rows, CountUpTo(rows.rows), count, choices, metric, /*seed=*/0, pool);
}

inline bool ResampleAll(Lists& lists, const Matrix& rows, Pool& pool) {
  return Resample(
      lists, std::array{TallyRows(CentroidTree(lists.tree(), pool), rows, CountUpTo(rows.rows), 0, pool)});
}

}  // namespace nearjoin::ivf
