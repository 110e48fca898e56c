#include "kmeans/rough_panel.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "base/count_up.h"
#include "kmeans/codebook.h"

namespace nearjoin::kmeans {
namespace {

// A third of the rows lie in one tight cluster, and some have equal values, which could overflow a sum. The
// last lies far outside the frame. The first rows are the centres.
class RoughPanelTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr size_t kCentres = 301;
  static constexpr size_t kPoints = 77;

  std::vector<float> MakeValues() const {
    std::mt19937 random(dims_);
    std::normal_distribution<float> normal;
    std::vector<float> values((kCentres + kPoints) * dims_);
    for (size_t i = 0; i < values.size(); ++i) {
      const size_t row = i / dims_;
      values[i] = row % 3 == 1 ? values[i % dims_] + 0.04F * normal(random) : normal(random);
      if (row % 50 == 2) values[i] = 0.5F + static_cast<float>(row) / 400;
      if (row + 1 == kCentres + kPoints) values[i] *= 100;
    }
    return values;
  }
  void SetUp() override { Place(rows_.Slice(kCentres, kPoints), codebook_.frame, points_); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  std::vector<int32_t> Costs() const {
    std::vector<int32_t> costs(kPoints * width_);
    RoughPoints rough(points_, kPoints);
    RoughPanel(codebook_.panel).Costs(rough, rough.ToAll(codebook_.panel), costs.data());
    return costs;
  }
  std::vector<std::vector<uint32_t>> FinalistsOf(size_t first, size_t count) const {
    std::vector<std::vector<uint32_t>> all(count);
    Points points(count, dims_);
    Place(rows_.Slice(kCentres + first, count), codebook_.frame, points);
    std::vector<Finalists> finalists(count);
    RoughPoints rough(points, count);
    RoughPanel(codebook_.panel).FindFinalists(rough, rough.ToAll(codebook_.panel), finalists);
    for (size_t row = 0; row < count; ++row) {
      for (const auto entry : finalists[row].Sorted()) all[row].push_back(entry.centre);
      EXPECT_EQ(finalists[row].First(), all[row][0]);
    }
    return all;
  }
  double Square(size_t point, size_t centre) const {
    double square = 0;
    for (size_t dim = 0; dim < dims_; ++dim)
      square += std::pow(values_[(kCentres + point) * dims_ + dim] - values_[centre * dims_ + dim], 2);
    return square;
  }

  const uint32_t dims_ = GetParam();
  const std::vector<float> values_ = MakeValues();
  const std::vector<uint32_t> all_ = CountUpTo(kCentres + kPoints);
  const PickedRows rows_{{values_.data(), all_.size(), dims_}, all_};
  const Codebook codebook_{rows_.Slice(0, kCentres)};
  const size_t width_ = codebook_.panel.padded_size();
  Points points_{kPoints, dims_};
};

TEST_P(RoughPanelTest, GivesNearlyTrueDistancesAlsoInsideATightCluster) {
  const std::vector<int32_t> costs = Costs();
  std::vector<int32_t> fine(costs.size());
  codebook_.panel.Costs(points_, 0, kPoints, fine.data());
  EXPECT_EQ(costs != fine, RoughPanel::Suits(kCentres, dims_));
  for (size_t point = 0; point < kPoints; ++point) {
    const double unit = std::ldexp(2, points_.halvings[point]) / std::pow(codebook_.frame.scale, 2);
    for (size_t centre = 0; centre < kCentres; ++centre) {
      const double square = unit * codebook_.panel.DistanceOf(costs[point * width_ + centre], points_, point);
      ASSERT_NEAR(square / Square(point, centre), 1, 0.03) << point << " " << centre;
    }
    EXPECT_EQ(costs[point * width_ + kCentres], INT32_MAX);
  }
}

TEST_P(RoughPanelTest, EachFinalistIsAboutTheNearestInItsPlace) {
  for (size_t point = 0; const std::vector<uint32_t>& finalists : FinalistsOf(0, kPoints)) {
    for (const uint32_t finalist : finalists) {
      ASSERT_LE(Square(point, finalists[0]), 1.01 * Square(point, finalist));
      for (size_t centre = finalist % Panel::kGroup; centre < kCentres; centre += Panel::kGroup)
        ASSERT_LE(Square(point, finalist), 1.01 * Square(point, centre)) << point;
    }
    ++point;
  }
}

TEST_P(RoughPanelTest, IsAlikeOnEveryTargetAndInEveryBatch) {
  const auto costs = Costs();
  const auto finalists = FinalistsOf(0, kPoints);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_TRUE(Costs() == costs);
    EXPECT_EQ(FinalistsOf(0, kPoints), finalists);
    for (const size_t point : {39, 40, 76}) EXPECT_EQ(FinalistsOf(point, 1)[0], finalists[point]);
  }
}

INSTANTIATE_TEST_SUITE_P(Dims, RoughPanelTest, testing::Values(37, 128, 301, 1536));

}  // namespace
}  // namespace nearjoin::kmeans
