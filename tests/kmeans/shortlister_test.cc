#include "kmeans/shortlister.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>
#include <ranges>
#include <set>

#include "base/count_up.h"
#include "kmeans/tree.h"

namespace nearjoin::kmeans {
namespace {

constexpr uint32_t kDims = 130;
constexpr size_t kRows = 200;

// Overlapping clusters in a few of the dims. One point in ten lies in a tight one.
std::vector<float> Blobs(size_t count, uint32_t seed) {
  std::mt19937 random(seed);
  std::normal_distribution<float> normal;
  std::vector<float> values;
  for (size_t point = 0; point < count; ++point) {
    std::mt19937 of_cluster(point % 10 == 0 ? 0 : 1 + random() % 300);
    std::normal_distribution<float> centre;
    for (size_t dim = 0; dim < kDims; ++dim)
      values.push_back((centre(of_cluster) + (point % 10 == 0 ? 0.02F : 0.8F) * normal(random)) /
                       (1 + dim / 4.0F));
  }
  return values;
}

struct Case {
  uint32_t leaves;
  size_t levels;
  bool has_outliers = false;
};

// The last row lies far outside the frame.
class ShortlisterTest : public testing::TestWithParam<Case> {
 protected:
  ShortlisterTest() { rows_.back() = 1e6; }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  CentroidTree Train() {
    std::vector<float> sample = Blobs(3 * GetParam().leaves, 1);
    for (size_t row = 7; GetParam().has_outliers && row < 40; row += 10) sample[row * kDims + row] = 1e5;
    return CentroidTree::Train({sample.data(), sample.size() / kDims, kDims}, GetParam().leaves, false, 0,
                               pool_);
  }
  PickedRows Rows(size_t first, size_t count) const {
    return {{rows_.data(), kRows, kDims}, std::span(all_).subspan(first, count)};
  }
  std::vector<uint32_t> Entries(const Shortlister& shortlister, size_t first, size_t count) {
    std::vector<uint32_t> found(count * Shortlist::kLength);
    shortlister.Show(Rows(first, count), pool_, [&](size_t row, const Shortlist& nearest) {
      std::ranges::transform(nearest.entries, &found[row * Shortlist::kLength], &Finalists::Entry::centre);
    });
    return found;
  }
  // Of all rows but the last.
  size_t CountMisplaced(std::span<const uint32_t> leaves) const {
    size_t misplaced = 0;
    for (size_t row = 0; row + 1 < kRows; ++row) {
      const auto square = [&](uint32_t leaf) {
        double sum = 0;
        for (size_t dim = 0; dim < kDims; ++dim) {
          const double offset = rows_[row * kDims + dim] - tree_.stored().centres(leaf * kDims + dim);
          sum += offset * offset;
        }
        return sum;
      };
      misplaced += square(leaves[row]) >
                   1.01 * std::ranges::min(CountUpTo(tree_.leaves()) | std::views::transform(square));
    }
    return misplaced;
  }

  Pool pool_{2};
  const std::vector<uint32_t> all_ = CountUpTo(kRows);
  std::vector<float> rows_ = Blobs(kRows, 2);
  const CentroidTree tree_ = Train();
  const Shortlister shortlister_{tree_.stored()};
};

TEST_P(ShortlisterTest, FindsTheNearestLeafFarMoreOftenThanADescent) {
  ASSERT_EQ(shortlister_.levels_of_zones(), GetParam().levels);
  ASSERT_EQ(shortlister_.leaves().panel.HasStretches(), GetParam().has_outliers);
  std::vector<uint32_t> leaves(kRows);
  tree_.Assign(Rows(0, kRows).matrix, leaves, pool_);
  const size_t by_descent = CountMisplaced(leaves);
  shortlister_.Nearest(Rows(0, kRows), leaves, pool_);
  EXPECT_LE(CountMisplaced(leaves), GetParam().levels == 0 ? 0 : by_descent / 3);
  EXPECT_GT(by_descent, kRows / 20);
}

TEST_P(ShortlisterTest, GivesDistinctLeavesAlikeOnEveryTargetAndInEveryBatch) {
  const std::vector<uint32_t> expected = Entries(shortlister_, 0, kRows);
  EXPECT_LT(std::ranges::max(expected), tree_.leaves());
  for (auto first = expected.begin(); first != expected.end(); first += Shortlist::kLength)
    ASSERT_EQ(std::set(first, first + Shortlist::kLength).size(), Shortlist::kLength);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const Shortlister shortlister(tree_.stored());
    std::vector<uint32_t> alone;
    for (size_t row = 0; row < kRows; ++row)
      std::ranges::copy(Entries(shortlister, row, 1), std::back_inserter(alone));
    EXPECT_EQ(alone, expected) << hwy::TargetName(target);
    EXPECT_EQ(Entries(shortlister, 0, kRows), expected) << hwy::TargetName(target);
  }
}

// The last group has one leaf.
INSTANTIATE_TEST_SUITE_P(Sizes, ShortlisterTest,
                         testing::Values(Case{289, 0}, Case{2017, 1}, Case{2017, 1, true}, Case{33'025, 2}));

}  // namespace
}  // namespace nearjoin::kmeans
