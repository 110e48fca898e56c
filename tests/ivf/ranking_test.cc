#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <set>

#include "ivf/data.h"

namespace nearjoin::ivf {
namespace {

// So many lists that the router goes by zones. Some lie far outside the lattice's frame, as do some
// queries.
class CirclesTest : public testing::Test {
 protected:
  static Vectors WithOutliers(Vectors rows, size_t every) {
    for (size_t i = 0; i < rows.values.size(); ++i)
      rows.values[i] *= i / Vectors::kDims % every == 1 ? 300 : 1;
    return rows;
  }
  static const Lists& ManyLists() {
    Pool pool;
    static const Lists lists =
        TrainOnAll(WithOutliers(Clustered(40000, 40000, 1), 2000).matrix(), 8403, 64, Metric::kL2, pool);
    return lists;
  }
  Ragged<uint32_t> Probe(const Matrix& queries, double limit) {
    ProbeRule rule;
    rule.mutable_limits()->resize(ManyLists().spreads_size(), limit);
    return router_.Probe(queries, rule, pool_).lists;
  }
  void SetUp() override { ASSERT_TRUE(router_.has_circles()); }

  Pool pool_{3};
  Router router_{ManyLists(), Metric::kL2, 0};
  Vectors queries_ = WithOutliers(Clustered(600, 600, 2), 200);
};

TEST_F(CirclesTest, FindsNearlyAllOfTheNearestLists) {
  for (const Vectors& queries : {queries_, Blobs(200, 200, 1, 5, 6)}) {
    const Ragged<uint32_t> probes = Probe(queries.matrix(), 5);
    ASSERT_GT(probes.values.size(), 10 * probes.size());
    double found = 0;
    for (size_t query = 0; query < probes.size(); ++query) {
      std::vector<double> merits(ManyLists().spreads_size());
      for (size_t list = 0; list < merits.size(); ++list)
        merits[list] =
            Merit(Metric::kL2, queries[query], ManyLists().tree().centres().data() + list * Vectors::kDims);
      std::vector<double> best = merits;
      std::ranges::sort(best, std::greater());
      for (const uint32_t list : probes[query])
        found += merits[list] >= best[probes[query].size() - 1] ? 1.0 / probes[query].size() : 0;
    }
    EXPECT_GE(found / probes.size(), 0.98);
  }
}

TEST_F(CirclesTest, RanksEachListOnceAndRatesItAsItIsProbed) {
  const Matrix queries = queries_.matrix().Slice(0, 70);
  const Ragged<uint32_t> all = Probe(queries, 1e300);
  const Ragged<Rating> ratings = router_.Rate(queries, all, pool_);
  for (const double limit : {0.0, 5.0, 100.0}) {
    const Ragged<uint32_t> probes = Probe(queries, limit);
    for (size_t query = 0; query < all.size(); ++query) {
      ASSERT_EQ(std::set(all[query].begin(), all[query].end()).size(), ManyLists().spreads_size());
      ASSERT_TRUE(std::ranges::is_sorted(ratings[query], {}, &Rating::excess));
      const size_t within = std::ranges::count_if(
          ratings[query], [&](const Rating& rating) { return rating.priority <= limit; });
      ASSERT_TRUE(std::ranges::equal(probes[query], all[query].first(within))) << limit;
    }
  }
}

TEST_F(CirclesTest, GivesAQueryTheSameListsInBothRoundsAloneAndOnEveryTarget) {
  ProbeRule rule;
  rule.mutable_limits()->resize(ManyLists().spreads_size(), 1);
  rule.set_reach(0.1);
  rule.mutable_strays()->set_sampled_rows(10);
  rule.mutable_strays()->set_missed_share(0.05);
  const auto both_rounds = [&](const Matrix& queries) {
    const FirstRound first = router_.Probe(queries, rule, pool_);
    return std::array{first.lists,
                      router_.ProbeFurther(queries, first, std::vector(queries.rows, -3.0), rule, pool_)};
  };
  const auto together = both_rounds(queries_.matrix());
  ASSERT_GT(together[1].values.size(), together[0].values.size());
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t query = 1; query < together[0].size(); query += 10) {
      const auto alone = both_rounds(queries_.matrix().Slice(query, 1));
      for (const size_t round : {0, 1})
        EXPECT_TRUE(std::ranges::equal(alone[round][0], together[round][query])) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace nearjoin::ivf
