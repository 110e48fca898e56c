#include "kmeans/lattice.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/count_up.h"

namespace nearjoin::kmeans {
namespace {

constexpr size_t kRows = 300;

// The last rows are zero, tiny, far outside the lattice, and too long to square in float32.
std::vector<float> RowsAround(float offset, float size, uint32_t dims) {
  std::mt19937 random(dims);
  std::normal_distribution<float> normal;
  std::vector<float> values(kRows * dims);
  for (float& value : values) value = size * (offset + normal(random));
  for (size_t row = kRows; const float length : {0.0F, 1e-30F, 100 * size * (offset + 1), 1e30F}) {
    --row;
    for (size_t dim = 0; dim < dims; ++dim) values[row * dims + dim] = length * normal(random);
  }
  return values;
}

Points Placed(const PickedRows& rows, const Frame& frame) {
  Points points(rows.size(), rows.matrix.dims);
  Place(rows, frame, points);
  return points;
}

TEST(Lattice, PlacesFloatsAsDoublesWithinTwoStepsAndAlikeOnEveryTarget) {
  const std::vector<uint32_t> all = CountUpTo(kRows);
  for (const uint32_t dims : {5, 16, 37, 300}) {
    for (const auto& [offset, size] :
         {std::pair(0.F, 1.F), {300.F, 1.F}, {1e5F, 1.F}, {1.F, 1e-20F}, {1.F, 1e20F}}) {
      const std::vector<float> floats = RowsAround(offset, size, dims);
      const std::vector<double> doubles(floats.begin(), floats.end());
      for (const bool normalize : {false, true}) {
        SCOPED_TRACE(testing::Message() << dims << " " << offset << " " << size << " " << normalize);
        const PickedRows rows{{floats.data(), kRows, dims}, all, normalize};
        const Frame frame = Frame::Around(rows);
        const Points points = Placed(rows, frame);
        const Points expected = Placed({{doubles.data(), kRows, dims, true}, all, normalize}, frame);
        ASSERT_EQ(points.halvings, expected.halvings);
        for (size_t i = 0; i < points.values.size(); ++i)
          ASSERT_NEAR(points.values[i], expected.values[i], 2);
        for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
          hwy::SetSupportedTargetsForTest(target);
          EXPECT_EQ(Placed(rows, frame).values, points.values) << hwy::TargetName(target);
        }
        hwy::SetSupportedTargetsForTest(0);
      }
    }
  }
}

TEST(Lattice, FindsTheNearestCentreFarOutsideTheFrameAndAlikeOnEveryTarget) {
  constexpr uint32_t kDims = 16;
  constexpr size_t kCentres = 100;
  std::mt19937 random(0);
  std::normal_distribution<double> normal;
  std::vector<double> values(20 * kCentres * kDims);
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t row = i / kDims;
    values[i] = normal(random) * (row % 4 == 3 ? std::pow(3, row % 9) * 30 : 1);
  }
  const Matrix matrix{values.data(), values.size() / kDims, kDims, true};
  const std::vector<uint32_t> all = CountUpTo(matrix.rows);
  const PickedRows rows{matrix, all};
  const Frame frame = Frame::Around(rows.Slice(0, kCentres));
  const Panel panel(Placed(rows.Slice(0, kCentres), frame));
  const auto find_nearest = [&] {
    std::vector<uint32_t> nearest(matrix.rows);
    panel.Nearest(Placed(rows, frame), 0, nearest);
    return nearest;
  };

  const std::vector<uint32_t> nearest = find_nearest();
  for (size_t row = 0; row < matrix.rows; ++row) {
    std::vector<double> squares(kCentres);
    for (size_t i = 0; i < kCentres * kDims; ++i)
      squares[i / kDims] += std::pow(values[i] - values[row * kDims + i % kDims], 2);
    ASSERT_LE(squares[nearest[row]], 1.02 * std::ranges::min(squares)) << row;
  }
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(find_nearest(), nearest) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace nearjoin::kmeans
