#include "ivf/spilling.h"

#include <gtest/gtest.h>

#include "ivf/data.h"
#include "ivf/limits.h"
#include "ivf/sizing.h"

namespace nearjoin::ivf {
namespace {

double Distance(const double* a, const double* b) { return -Merit(Metric::kL2, a, b); }

TEST(Spilling, NeedsAQueryForFourRowsUnlessTheRecallIsHigh) {
  EXPECT_FALSE(SpillingPays(350'000, 2'000'000, 1870, /*rivals=*/140, 0.95));
  EXPECT_TRUE(SpillingPays(500'000, 2'000'000, 1870, /*rivals=*/140, 0.95));
  EXPECT_TRUE(SpillingPays(350'000, 2'000'000, 1870, /*rivals=*/140, 0.99));
}

TEST(ListsToSeek, AreMoreOnlyForManyProbesAndQueriesAndWithinAWorkersMemory) {
  const auto lists_for = [](uint64_t queries, uint32_t dims, double probes) {
    return ListsToSeek(queries, 1'500'000'000, dims, 50'000, probes);
  };
  EXPECT_EQ(lists_for(120'000'000, 256, 20), 50'000);
  EXPECT_EQ(lists_for(1'000'000, 256, 250), 50'000);
  EXPECT_NEAR(lists_for(120'000'000, 256, 250), 128'000, 1000);
  EXPECT_NEAR(lists_for(120'000'000, 1024, 250), 64'000, 1000);
}

TEST(Spiller, GivesTheNearestListAndThenOneInAnotherDirection) {
  Pool pool(2);
  const Vectors base = Blobs(6000, 1, 1, 0, 1);
  const Lists lists = TrainOnAll(base.matrix(), 200, 32, Metric::kL2, pool);
  const auto* values = static_cast<const double*>(CentroidsOf(lists.tree()).data);
  const auto centroid = [&](uint32_t list) { return values + list * Vectors::kDims; };
  const auto [firsts, seconds] = Spiller(lists).Assign(base.matrix(), pool);

  double along_second = 0;
  double along_next = 0;
  for (size_t row = 0; row < firsts.size(); ++row) {
    std::vector<uint32_t> nearest = CountUpTo(lists.tree().leaves());
    const auto distance_to = [&](uint32_t list) { return Distance(base[row], centroid(list)); };
    std::ranges::partial_sort(nearest, nearest.begin() + 2, {}, distance_to);
    ASSERT_NEAR(distance_to(firsts[row]), distance_to(nearest[0]), 0.002);
    ASSERT_NE(firsts[row], seconds[row]);
    const auto product_of_offsets = [&](uint32_t list) {
      return std::abs(std::pow(distance_to(nearest[0]), 2) + std::pow(distance_to(list), 2) -
                      std::pow(Distance(centroid(nearest[0]), centroid(list)), 2));
    };
    along_second += product_of_offsets(seconds[row]);
    along_next += product_of_offsets(nearest[1]);
  }
  EXPECT_LT(along_second, 0.8 * along_next);
}

TEST(Spiller, GetsListsThatFitItsRowsBetterAndCountThemAsItDoes) {
  Pool pool(2);
  const Vectors base = Blobs(20'000, 1, 1, 0, 1);
  const Vectors later = Blobs(5000, 1, 1, 0, 2);
  const auto train = [&](uint32_t choices) {
    return TrainLists(base.matrix(), CountUpTo(20'000), 600, choices, Metric::kL2, /*seed=*/0, pool);
  };
  const auto distance_under = [&](const Lists& lists) {
    double sum = 0;
    for (size_t row = 0; const uint32_t list : Spiller(lists).Assign(later.matrix(), pool).firsts)
      sum += Distance(later[row++], lists.tree().centres().data() + list * Vectors::kDims);
    return sum;
  };
  const Lists lists = train(CentroidTree::kSeek);
  EXPECT_LT(distance_under(lists), distance_under(train(32)));
  const Ragged<uint32_t> members = GroupBy(Spiller(lists).Assign(base.matrix(), pool).firsts, 600);
  for (int list = 0; list < lists.sampled_rows_size(); ++list)
    ASSERT_EQ(lists.sampled_rows(list), members[list].size());
}

TEST(LimitForWorstTenth, HeedsOnlyTheQueriesThatMissMost) {
  Ragged<double> priorities;
  for (int query = 0; query < 18; ++query) priorities.Append(std::vector<double>{0, 0, 1, 9});
  priorities.Append(std::vector<double>{0, 2, 4, 6});
  priorities.Append(std::vector<double>{0, 3, 5, INFINITY});
  EXPECT_EQ(LimitForWorstTenth(priorities, 0.5), 3);
  EXPECT_EQ(LimitForWorstTenth(priorities, 0.75), 5);
  EXPECT_EQ(LimitForWorstTenth(priorities, 0.8), 9);
  EXPECT_EQ(LimitForWorstTenth(priorities, 0.9), INFINITY);
}

TEST(LikelyProbes, AreManyTimesMoreWithoutClusters) {
  constexpr uint32_t kDims = 192;
  constexpr size_t kRows = 4096;
  std::mt19937_64 random(0);
  std::normal_distribution<float> normal;
  std::vector<float> noise(kRows * kDims);
  std::ranges::generate(noise, [&] { return normal(random); });
  std::vector<float> clusters = noise;
  for (size_t i = 0; i < clusters.size(); ++i) clusters[i] += 3 * noise[i % (64 * kDims)];
  Pool pool;
  EXPECT_GT(LikelyProbes({noise.data(), kRows, kDims}, 1024, Metric::kCosine, pool), 150);
  EXPECT_LT(LikelyProbes({clusters.data(), kRows, kDims}, 1024, Metric::kCosine, pool), 15);
}

}  // namespace
}  // namespace nearjoin::ivf
