// Scores as docs/kernel.md defines them, written apart from the kernel so that each checks the other.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "plan/job.pb.h"

namespace nearjoin::tools {

std::vector<double> Widened(const Matrix& rows);

// A vector's sum of squares as fraction * scale * scale. The scale is a power of two that brings the fraction
// near 1, so that the product of two fractions can neither overflow nor underflow.
struct Squares {
  double fraction = 0;
  double scale = 1;
};

Squares SquaresOf(std::span<const double> vector);

// A few queries side by side, so that plain loops over them vectorise.
class QueryTile {
 public:
  static constexpr size_t kQueries = 16;
  using Values = std::array<double, kQueries>;

  QueryTile(JobSpec::Metric metric, size_t dims) : metric_(metric), columns_(dims) {}

  void Set(size_t place, std::span<const double> query);

  // `row_squares` is SquaresOf(row).
  Values Scores(std::span<const double> row, Squares row_squares) const;

 private:
  JobSpec::Metric metric_;
  std::vector<Values> columns_;
  std::array<Squares, kQueries> squares_;
};

}  // namespace nearjoin::tools
