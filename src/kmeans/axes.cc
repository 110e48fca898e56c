#include "kmeans/axes.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace nearjoin::kmeans {
namespace {

constexpr size_t kMostPoints = 2048;
constexpr int kIterations = 3;
constexpr float kLength = 1 << Axes::kLengthBits;

using Rows = std::vector<std::vector<float>>;

double SquaredLength(std::span<const float> row) {
  return std::inner_product(row.begin(), row.end(), row.begin(), 0.0);
}

// A row that is `length` long would become kLength long.
void Round(std::span<const float> row, double length, int16_t* out) {
  const auto scale = static_cast<float>(length > 0 ? kLength / length : 0);
  for (const float value : row) *out++ = static_cast<int16_t>(value * scale);
}

// The product of each of the points with each of the panel's centres.
Rows Multiply(const Points& points, const Panel& panel, Pool& pool) {
  Rows products(points.size(), std::vector<float>(panel.size()));
  pool.ParallelRanges(points.size(), 8, [&](size_t begin, size_t end) {
    std::vector<int32_t> costs((end - begin) * panel.padded_size());
    panel.Costs(points, begin, end - begin, costs.data());
    for (size_t point = begin; point < end; ++point) {
      std::ranges::transform(panel.biases(), std::span(costs).subspan((point - begin) * panel.padded_size()),
                             products[point].begin(), std::minus());
    }
  });
  return products;
}

// Gram and Schmidt's method, twice over. What is left of a row that lies among the earlier ones is only
// rounding.
void MakeSquare(Rows rows, Points& axes) {
  constexpr double kLeastLeft = 0.001;
  for (size_t axis = 0; axis < axes.size(); ++axis) {
    const std::span<float> row = rows[axis];
    double length = std::sqrt(SquaredLength(row));
    const double least = kLeastLeft * length;
    for (int pass = 0; pass < 2; ++pass) {
      Round(row, length, axes[axis]);
      const double unit = length / kLength / kLength / kLength;
      for (size_t earlier = 0; earlier < axis; ++earlier) {
        const auto along = static_cast<float>(axes.Product(axis, earlier) * unit);
        const int16_t* values = axes[earlier];
        for (size_t dim = 0; dim < row.size(); ++dim) row[dim] -= along * values[dim];
      }
      length = std::sqrt(SquaredLength(row));
    }
    Round(row, length > least ? length : 0, axes[axis]);
  }
}

// Some of the points less their mean, with a row for each dimension.
Rows CentredColumns(const Points& points) {
  const size_t count = std::min(points.size(), kMostPoints);
  Rows columns(points.dims, std::vector<float>(count));
  for (size_t i = 0; i < count; ++i) {
    const int16_t* values = points[i * points.size() / count];
    for (size_t dim = 0; dim < points.dims; ++dim) columns[dim][i] = values[dim];
  }
  for (std::vector<float>& column : columns) {
    const auto mean = static_cast<float>(std::accumulate(column.begin(), column.end(), 0.0) / count);
    for (float& value : column) value -= mean;
  }
  return columns;
}

}  // namespace

// The power method, from some of the points.
Axes FindAxes(const Points& points, size_t count, Pool& pool) {
  const Rows values = CentredColumns(points);
  Points rows(values[0].size(), points.dims);
  Points columns(points.dims, rows.size());
  double longest = 0;
  for (const auto& column : values) longest = std::max(longest, std::sqrt(SquaredLength(column)));
  for (size_t dim = 0; dim < points.dims; ++dim) {
    Round(values[dim], longest, columns[dim]);
    // Halved, since a point may lie twice as far from the mean as from the origin.
    for (size_t row = 0; row < rows.size(); ++row)
      rows[row][dim] = static_cast<int16_t>(values[dim][row] / 2);
  }
  const Panel by_row(rows);
  const Panel by_column(columns);

  Axes axes{Points(count, points.dims)};
  Rows starts;
  for (size_t axis = 0; axis < count; ++axis) {
    const int16_t* row = rows[axis * rows.size() / count];
    starts.emplace_back(row, row + rows.dims);
  }
  MakeSquare(std::move(starts), axes.points);
  Points weights(count, rows.size());
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    const Rows along = Multiply(axes.points, by_row, pool);
    for (size_t axis = 0; axis < count; ++axis)
      Round(along[axis], std::sqrt(SquaredLength(along[axis])), weights[axis]);
    MakeSquare(Multiply(weights, by_column, pool), axes.points);
  }

  double variance = 1;
  for (size_t row = 0; row < rows.size(); ++row) variance += rows.SquaredLength(row);
  for (const auto& along : Multiply(axes.points, by_row, pool))
    axes.share += SquaredLength(along) / kLength / kLength / variance;
  return axes;
}

}  // namespace nearjoin::kmeans
