#include "tools/plain_scores.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace nearjoin::tools {
namespace {

// The sum of term(dim) in the documented order.
template <typename Term>
double Sum(size_t dims, const Term& term) {
  std::array<double, 8> s{};
  size_t dim = 0;
  for (; dim + s.size() <= dims; dim += s.size()) {
    for (size_t lane = 0; lane < s.size(); ++lane) s[lane] += term(dim + lane);
  }
  for (size_t lane = 0; dim + lane < dims; ++lane) s[lane] += term(dim + lane);
  return ((s[0] + s[4]) + (s[2] + s[6])) + ((s[1] + s[5]) + (s[3] + s[7]));
}

double Product(std::span<const double> a, std::span<const double> b) {
  return Sum(b.size(), [&](size_t dim) { return a[dim] * b[dim]; });
}

// A vector's sum of squares as fraction * scale * scale. The scale is a power of two that brings the fraction
// near 1, so that the product of two fractions can neither overflow nor underflow.
struct Squares {
  double fraction = 0;
  double scale = 1;
};

Squares SquaresOf(std::span<const double> vector) {
  const double sum = Product(vector, vector);
  if (sum == 0) return {};
  const double scale = std::ldexp(1.0, std::ilogb(sum) / 2);
  return {sum / scale / scale, scale};
}

}  // namespace

std::vector<double> Widened(const Matrix& rows) {
  return rows.Visit(
      [&](const auto* values) { return std::vector<double>(values, values + rows.rows * rows.dims); });
}

double PlainScore(JobSpec::Metric metric, std::span<const double> query, std::span<const double> row) {
  if (metric == JobSpec::HAMMING)
    return Sum(row.size(), [&](size_t dim) { return query[dim] == row[dim] ? 0.0 : 1.0; });
  if (metric == JobSpec::L2) {
    return std::sqrt(
        Sum(row.size(), [&](size_t dim) { return (query[dim] - row[dim]) * (query[dim] - row[dim]); }));
  }
  if (metric != JobSpec::COSINE) return Product(query, row);
  const Squares a = SquaresOf(query);
  const Squares b = SquaresOf(row);
  const double lengths = std::sqrt(a.fraction * b.fraction) * (a.scale * b.scale);
  // Adding zero turns a negative zero positive.
  return lengths == 0 ? 0 : std::clamp(Product(query, row) / lengths, -1.0, 1.0) + 0.0;
}

}  // namespace nearjoin::tools
