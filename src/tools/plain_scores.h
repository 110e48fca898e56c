// Scores as docs/kernel.md defines them, written apart from the kernel so that each checks the other.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "plan/job.pb.h"

namespace nearjoin::tools {

std::vector<double> Widened(const Matrix& rows);
double Length(std::span<const double> vector);

// A few queries side by side, so that plain loops over them vectorise.
class QueryTile {
 public:
  static constexpr size_t kQueries = 16;
  using Values = std::array<double, kQueries>;

  QueryTile(JobSpec::Metric metric, size_t dims) : metric_(metric), columns_(dims) {}

  void Set(size_t place, std::span<const double> query);

  // `row_length` is Length(row).
  Values Scores(std::span<const double> row, double row_length) const;

 private:
  JobSpec::Metric metric_;
  std::vector<Values> columns_;
  Values lengths_{};
};

}  // namespace nearjoin::tools
