#include "kernel/prepare/strays.h"

#include <algorithm>
#include <array>

#include "base/choices.h"
#include "kernel/score.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kSampleRows = 7;
// Both are ratios of squared distances, to the cell's usual one.
constexpr double kFarRowOfTightCell = 256;
constexpr uint32_t kStray = 25;

// Between the directions under cosine.
template <typename T>
double SquaredDistance(const Vectors& base, Metric metric, uint32_t from, uint32_t to) {
  const auto* one = static_cast<const T*>(base[from]);
  const std::array other{static_cast<const T*>(base[to])};
  if (metric == Metric::kCosine)
    return 2 - 2 * Merits<Metric::kCosine>(one, SumOfSquares(one, base.dims()), other, base.dims())[0];
  const double distance = Merits<Metric::kL2>(one, 0, other, base.dims())[0];
  return distance * distance;
}

template <typename T>
uint32_t Partition(const Vectors& base, Metric metric, std::span<uint32_t> rows) {
  const auto sampled = [&](size_t number) { return rows[number * rows.size() / kSampleRows]; };
  // The pivot is the sampled row whose median distance from the others is the least.
  std::pair<double, uint32_t> tightest(INFINITY, 0);
  for (size_t one = 0; one < kSampleRows; ++one) {
    std::array<double, kSampleRows> squares;
    for (size_t other = 0; other < kSampleRows; ++other)
      squares[other] = SquaredDistance<T>(base, metric, sampled(one), sampled(other));
    std::ranges::sort(squares);
    tightest = std::min(tightest, {squares[kSampleRows / 2], sampled(one)});
  }
  const auto [usual, pivot] = tightest;
  // If nearly all of the base is as tight, only the pivot's length tells how far other rows may be.
  double farthest =
      metric == Metric::kCosine ? 1 : SumOfSquares(static_cast<const T*>(base[pivot]), base.dims());
  for (size_t number = 0; number < 2 * kSampleRows; ++number)
    farthest =
        std::max(farthest, SquaredDistance<T>(base, metric, pivot, number * base.rows() / (2 * kSampleRows)));
  if (!Pays("tight cell", farthest > kFarRowOfTightCell * usual)) return 0;
  const double limit = SizeOf("stray", 1, kStray) * usual;
  const auto strays = std::ranges::stable_partition(
      rows, [&](uint32_t row) { return SquaredDistance<T>(base, metric, pivot, row) <= limit; });
  return 2 * strays.size() <= rows.size() ? strays.size() : 0;
}

}  // namespace

uint32_t PartitionStrays(const Vectors& base, Metric metric, std::span<uint32_t> rows) {
  return base.is_double() ? Partition<double>(base, metric, rows) : Partition<float>(base, metric, rows);
}

}  // namespace nearjoin::kernel
