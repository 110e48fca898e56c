#include "kmeans/shortlister.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "base/count_up.h"
#include "kmeans/axes.h"

namespace nearjoin::kmeans {
namespace {

constexpr uint32_t kDims = 300;
constexpr size_t kCentres = 1501;
constexpr size_t kRows = 150;

// The centres and then the rows. Each dimension is `decay` times as wide as the one before. Every fifth lies
// in a tight cluster that spreads only in the last dimensions, and the last lies far outside the frame.
struct Cloud {
  explicit Cloud(double decay) : values((kCentres + kRows) * kDims) {
    std::mt19937 random(1);
    std::normal_distribution<float> normal;
    for (size_t i = 0; i < values.size(); ++i) {
      const size_t dim = i % kDims;
      values[i] = static_cast<float>(normal(random) * std::pow(decay, dim));
      if (i / kDims % 5 == 1) values[i] = values[dim] + (dim > 250 ? 0.02F * normal(random) : 0);
      if (i + kDims >= values.size()) values[i] *= 100;
    }
  }

  Matrix all() const { return {values.data(), kCentres + kRows, kDims}; }
  Matrix centres() const { return all().Slice(0, kCentres); }

  double Square(size_t row, size_t centre) const {
    double square = 0;
    for (size_t dim = 0; dim < kDims; ++dim)
      square += std::pow(values[(kCentres + row) * kDims + dim] - values[centre * kDims + dim], 2);
    return square;
  }

  std::vector<std::vector<uint32_t>> Shortlists(size_t first, size_t count, Pool& pool) const {
    std::vector<std::vector<uint32_t>> found(count);
    Shortlister(centres(), pool)
        .Show({all().Slice(kCentres + first, count), CountUpTo(count)}, pool,
              [&](size_t row, const Shortlist& nearest) {
                for (const auto entry : nearest.entries) found[row].push_back(entry.centre);
              });
    return found;
  }

  std::vector<float> values;
};

TEST(Shortlister, FindsTheNearestCentreWithOrWithoutShadows) {
  Pool pool(2);
  for (const double decay : {0.8, 0.985, 1.0}) {
    SCOPED_TRACE(decay);
    const Cloud cloud(decay);
    EXPECT_EQ(Shortlister(cloud.centres(), pool).has_shadows(), decay < 1);
    size_t missed = 0;
    for (size_t row = 0; const auto& shortlist : cloud.Shortlists(0, kRows, pool)) {
      const auto square = [&](uint32_t centre) { return cloud.Square(row, centre); };
      missed += square(shortlist[0]) > 1.01 * square(std::ranges::min(CountUpTo(kCentres), {}, square));
      ++row;
    }
    EXPECT_LE(missed, 2);
  }
}

TEST(Shortlister, IsAlikeOnEveryTargetAndInEveryBatch) {
  Pool pool(3);
  Pool this_thread;
  const Cloud cloud(0.99);
  const auto expected = cloud.Shortlists(0, kRows, pool);
  for (const size_t row : {65, 70, 149}) EXPECT_EQ(cloud.Shortlists(row, 1, pool)[0], expected[row]);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(cloud.Shortlists(0, kRows, this_thread), expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Axes, AreSquareAndHoldWhatTheWidestDimensionsDo) {
  constexpr size_t kCount = 64;
  Pool pool(2);
  for (const double decay : {0.0, 0.8, 0.99}) {
    SCOPED_TRACE(decay);
    const Axes axes = FindAxes(Shortlister(Cloud(decay).centres(), pool).centres(), kCount, pool);
    EXPECT_NEAR(axes.share, 1 - std::pow(decay, 2 * kCount), 0.07);
    for (size_t axis = 0; axis < kCount; ++axis) {
      for (size_t earlier = 0; earlier < axis; ++earlier)
        ASSERT_NEAR(std::ldexp(axes.points.Product(axis, earlier), -2 * Axes::kLengthBits), 0, 0.01);
    }
  }
}

}  // namespace
}  // namespace nearjoin::kmeans
