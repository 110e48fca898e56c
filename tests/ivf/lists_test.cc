#include "ivf/lists.h"

#include <gtest/gtest.h>

#include <random>

#include "ivf/data.h"

namespace nearjoin::ivf {
namespace {

TEST(Lists, QueriesInALargeClusterAreExpectedToProbeMore) {
  constexpr uint32_t kDims = 128;
  constexpr size_t kRows = 16384;
  std::mt19937_64 random(0);
  std::normal_distribution<float> noise;
  // Every other row is in the first cluster, and the rest are in 32 small ones.
  std::vector<float> values(kRows * kDims);
  for (size_t row = 0; row < kRows; ++row) {
    for (uint32_t dim = 0; dim < kDims; ++dim) values[row * kDims + dim] = noise(random);
    values[row * kDims + (row % 2 == 0 ? 0 : 1 + row / 2 % 32)] += 100;
  }
  Pool pool;
  const Matrix rows{values.data(), kRows, kDims, false};
  const Lists lists = TrainOnAll(rows, 64, 64, Metric::kL2, pool);
  std::vector<uint32_t> list_of_row(2);
  CentroidTree(lists.tree(), pool).Assign(rows.Slice(0, 2), list_of_row, pool);

  const std::vector<double> probes = RelativeProbes(lists, pool);
  EXPECT_GT(probes.at(list_of_row[0]), 4 * probes.at(list_of_row[1]));
  EXPECT_GE(std::ranges::min(probes), 1);
}

TEST(Lists, SignsTellMuchOnlyWhereNeighboursStandOut) {
  constexpr uint32_t kDims = 256;
  std::mt19937 random(1);
  std::normal_distribution<float> noise;
  for (const uint32_t filled_dims : {32U, kDims}) {
    std::vector<float> values(size_t{2048} * kDims);
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = i % kDims < filled_dims ? noise(random) : values[i - filled_dims];
    EXPECT_EQ(SignsTellMuch({values.data(), 2048, kDims}, Metric::kCosine), filled_dims < kDims);
  }
}

}  // namespace
}  // namespace nearjoin::ivf
