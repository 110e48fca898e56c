#include "kmeans/shortlister.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>
#include <ranges>
#include <set>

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

// Overlapping clusters in a few of the dims. One point in ten lies in a tight one.
std::vector<float> Blobs(size_t count, uint32_t dims, uint32_t seed) {
  std::mt19937 random(seed);
  std::normal_distribution<float> normal;
  std::vector<float> values;
  for (size_t point = 0; point < count; ++point) {
    std::mt19937 of_cluster(point % 10 == 0 ? 0 : 1 + random() % 300);
    std::normal_distribution<float> centre;
    for (size_t dim = 0; dim < dims; ++dim)
      values.push_back((centre(of_cluster) + (point % 10 == 0 ? 0.02F : 0.8F) * normal(random)) /
                       (1 + dim / 4.0F));
  }
  return values;
}

class Zoned : public testing::Test {
 protected:
  static constexpr uint32_t kZonedDims = 130;
  // The last group has one centre, and the zones' middles are enough to be weighed in bytes.
  static constexpr size_t kZonedCentres = 17'025;

  Zoned() { rows.back() = 1e6; }

  std::vector<uint32_t> Entries(const Shortlister& shortlister, size_t first, size_t count) {
    std::vector<uint32_t> found(count * Shortlist::kLength);
    shortlister.Show({{&rows[first * kZonedDims], count, kZonedDims}, CountUpTo(count)}, pool,
                     [&](size_t row, const Shortlist& nearest) {
                       std::ranges::transform(nearest.entries, &found[row * Shortlist::kLength],
                                              &Finalists::Entry::centre);
                     });
    return found;
  }

  Pool pool{2};
  std::vector<float> centres = Blobs(kZonedCentres, kZonedDims, 1);
  std::vector<float> rows = Blobs(kRows, kZonedDims, 2);
  Matrix matrix{centres.data(), kZonedCentres, kZonedDims};
};

TEST_F(Zoned, NearlyAllRowsFindTheirNearestCentre) {
  const Shortlister shortlister(matrix, pool);
  ASSERT_TRUE(shortlister.has_zones());
  const std::vector<uint32_t> found =
      shortlister.Nearest({{rows.data(), kRows, kZonedDims}, CountUpTo(kRows)}, pool);
  size_t missed = 0;
  for (size_t row = 0; row < kRows; ++row) {
    const auto square = [&](uint32_t centre) {
      double sum = 0;
      for (size_t dim = 0; dim < kZonedDims; ++dim)
        sum += std::pow(rows[row * kZonedDims + dim] - centres[centre * kZonedDims + dim], 2);
      return sum;
    };
    missed += square(found[row]) >
              1.01 * std::ranges::min(CountUpTo(kZonedCentres) | std::views::transform(square));
  }
  EXPECT_LE(missed, kRows / 20);
}

TEST_F(Zoned, ShortlistsAreAlikeOnEveryTargetAndInEveryBatch) {
  const std::vector<uint32_t> expected = Entries(Shortlister(matrix, pool), 0, kRows);
  Pool this_thread;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const Shortlister shortlister(matrix, this_thread);
    std::vector<uint32_t> alone;
    for (size_t row = 0; row < kRows; ++row)
      std::ranges::copy(Entries(shortlister, row, 1), std::back_inserter(alone));
    EXPECT_EQ(alone, expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_F(Zoned, ShortlistsHaveDistinctCentresEvenIfAllAreEqual) {
  for (const bool are_equal : {false, true}) {
    if (are_equal) std::ranges::fill(centres, 1);
    const std::vector<uint32_t> entries = Entries(Shortlister(matrix, pool), 0, kRows);
    EXPECT_LT(std::ranges::max(entries), kZonedCentres);
    for (auto first = entries.begin(); first != entries.end(); first += Shortlist::kLength)
      ASSERT_EQ(std::set(first, first + Shortlist::kLength).size(), Shortlist::kLength);
  }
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
