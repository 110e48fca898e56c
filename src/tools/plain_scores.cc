#include "tools/plain_scores.h"

#include <algorithm>
#include <cmath>

namespace nearjoin::tools {
namespace {

// For each of `Width` places, the sum of term(dim, place) in the documented order.
template <size_t Width, typename Term>
std::array<double, Width> Sums(size_t dims, const Term& term) {
  std::array<std::array<double, Width>, 8> s;
  for (size_t lane = 0; lane < s.size(); ++lane) {
    std::array<double, Width> sums{};
    for (size_t dim = lane; dim < dims; dim += s.size()) {
      for (size_t i = 0; i < Width; ++i) sums[i] += term(dim, i);
    }
    s[lane] = sums;
  }
  std::array<double, Width> totals;
  for (size_t i = 0; i < Width; ++i) {
    totals[i] = ((s[0][i] + s[4][i]) + (s[2][i] + s[6][i])) + ((s[1][i] + s[5][i]) + (s[3][i] + s[7][i]));
  }
  return totals;
}

}  // namespace

std::vector<double> Widened(const Matrix& rows) {
  return rows.Visit(
      [&](const auto* values) { return std::vector<double>(values, values + rows.rows * rows.dims); });
}

Squares SquaresOf(std::span<const double> vector) {
  const double sum = Sums<1>(vector.size(), [&](size_t dim, size_t) { return vector[dim] * vector[dim]; })[0];
  if (sum == 0) return {};
  const double scale = std::ldexp(1.0, std::ilogb(sum) / 2);
  return {sum / scale / scale, scale};
}

void QueryTile::Set(size_t place, std::span<const double> query) {
  for (size_t dim = 0; dim < query.size(); ++dim) columns_[dim][place] = query[dim];
  squares_[place] = SquaresOf(query);
}

QueryTile::Values QueryTile::Scores(std::span<const double> row, Squares row_squares) const {
  if (metric_ == JobSpec::L2) {
    Values scores = Sums<kQueries>(row.size(), [&](size_t dim, size_t i) {
      return (columns_[dim][i] - row[dim]) * (columns_[dim][i] - row[dim]);
    });
    for (double& score : scores) score = std::sqrt(score);
    return scores;
  }
  Values scores =
      Sums<kQueries>(row.size(), [&](size_t dim, size_t i) { return columns_[dim][i] * row[dim]; });
  for (size_t i = 0; metric_ == JobSpec::COSINE && i < kQueries; ++i) {
    const double lengths =
        std::sqrt(squares_[i].fraction * row_squares.fraction) * (squares_[i].scale * row_squares.scale);
    // Adding zero turns a negative zero positive.
    scores[i] = lengths == 0 ? 0 : std::clamp(scores[i] / lengths, -1.0, 1.0) + 0.0;
  }
  return scores;
}

}  // namespace nearjoin::tools
