#include "kernel/prepare/length_classes.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

#include "kernel/score.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kSampleRows = 63;
constexpr int kMedianClass = kOrdinaryClasses / 2;
constexpr size_t kGrain = 8192;

double MedianOf(std::vector<double>& values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

template <typename T>
double Distance(const std::vector<double>& from, const T* row) {
  return -Merits<Metric::kL2>(from.data(), 0, std::array{row}, from.size())[0];
}

// `ratio` is a length over the median one.
uint8_t ClassOf(double ratio, Metric metric) {
  // The median lies in the middle of its class, so that rows of one length stay in their order.
  const int half_octaves = std::ilogb(std::clamp(ratio * ratio * std::numbers::sqrt2, 0x1p-8, 0x1p33));
  if (half_octaves > kMedianClass) return kOrdinaryClasses + (half_octaves - kMedianClass - 1) / 8;
  return metric == Metric::kDot ? kMedianClass - half_octaves : kMedianClass + half_octaves;
}

}  // namespace

Array<uint8_t> ClassifyByLength(const Vectors& base, Metric metric, Pool& pool) {
  const Sample sample = base.Draw(kSampleRows);
  std::vector<double> middle(base.dims());
  std::vector<double> values(sample.matrix.rows);
  sample.matrix.Visit([&](const auto* rows) {
    for (size_t dim = 0; metric == Metric::kL2 && dim < base.dims(); ++dim) {
      for (size_t row = 0; row < values.size(); ++row) values[row] = rows[row * base.dims() + dim];
      middle[dim] = MedianOf(values);
    }
    for (size_t row = 0; row < values.size(); ++row) values[row] = Distance(middle, rows + row * base.dims());
  });
  std::erase(values, 0.0);
  if (values.empty()) return {};
  const double median = MedianOf(values);
  // Lengths that hardly differ are not worth reading the rows out of order.
  const bool even = std::ranges::max(values) < 2 * median;

  Array<uint8_t> classes(base.rows());
  base.ForEachSlice(kGrain, pool, [&](const Matrix& slice, uint32_t first) {
    slice.Visit([&](const auto* rows) {
      for (size_t row = 0; row < slice.rows; ++row) {
        const double length = Distance(middle, rows + row * slice.dims);
        classes[first + row] = even && length < 4 * median ? kMedianClass : ClassOf(length / median, metric);
      }
    });
  });
  return classes;
}

}  // namespace nearjoin::kernel
