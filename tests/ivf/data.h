// Seeded vectors, and their true neighbours by plain brute force.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "ivf/calibration.h"
#include "ivf/lists.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {

struct Vectors {
  static constexpr uint32_t kDims = 12;
  std::vector<double> values;

  Matrix matrix() const { return {values.data(), values.size() / kDims, kDims, true}; }
  const double* operator[](size_t row) const { return &values[row * kDims]; }
};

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

// Lower is nearer.
inline double Remoteness(Metric metric, const double* a, const double* b) {
  double product = 0, square = 0, distance = 0;
  for (size_t dim = 0; dim < Vectors::kDims; ++dim) {
    product += a[dim] * b[dim];
    square += b[dim] * b[dim];
    distance += (a[dim] - b[dim]) * (a[dim] - b[dim]);
  }
  if (metric == Metric::kL2) return distance;
  return metric == Metric::kDot ? -product : -product / std::sqrt(square);
}

inline Truth Answer(const Vectors& queries, const Vectors& base, const Lists& lists, Metric metric,
                    size_t k) {
  Pool pool;
  std::vector<uint32_t> list_of_row(base.matrix().rows);
  CentroidTree(lists.tree(), pool).Assign(base.matrix(), list_of_row, pool);
  Truth truth{.queries = queries.matrix(), .k = static_cast<uint32_t>(k)};
  std::vector<std::pair<double, uint32_t>> rows(list_of_row.size());
  for (size_t query = 0; query < truth.queries.rows; ++query) {
    for (size_t row = 0; row < rows.size(); ++row) {
      rows[row] = {Remoteness(metric, queries[query], base[row]), list_of_row[row]};
    }
    std::ranges::partial_sort(rows, rows.begin() + k);
    std::vector<uint32_t> found(k);
    for (size_t rank = 0; rank < k; ++rank) found[rank] = rows[rank].second;
    truth.lists.Append(found);
  }
  return truth;
}

}  // namespace nearjoin::ivf
