#include "ivf/router.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <set>

#include "ivf/data.h"

namespace nearjoin::ivf {
namespace {

class RouterTest : public testing::TestWithParam<Metric> {
 protected:
  ProbeRule WithLimit(double limit) const {
    ProbeRule rule;
    rule.mutable_limits()->resize(lists_.spreads_size(), limit);
    return rule;
  }
  static ProbeRule WithProbes(uint32_t nprobe) {
    ProbeRule rule;
    rule.set_nprobe(nprobe);
    return rule;
  }
  Ragged<uint32_t> Probe(const ProbeRule& rule, double spread_weight = 0.25) {
    return Router(lists_, GetParam(), spread_weight).Probe(queries_.matrix(), rule, pool_).lists;
  }
  // The lists of both rounds, for queries that all have the same floor.
  Ragged<uint32_t> ProbeTwice(const Matrix& queries, double floor, std::span<const uint32_t> own = {},
                              bool spills = false) {
    ProbeRule rule = WithLimit(UsualLimit() / 10);
    rule.set_reach(0.4);
    const Router router(lists_, GetParam(), 0.25);
    FirstRound first = router.Probe(queries, rule, pool_);
    if (!own.empty()) first.AddOwnLists(own, spills);
    const Ragged<uint32_t> further =
        router.ProbeFurther(queries, first, std::vector(queries.rows, floor), rule, pool_);
    Ragged<uint32_t> both;
    for (size_t query = 0; query < queries.rows; ++query) {
      std::vector lists(first.lists[query].begin(), first.lists[query].end());
      lists.insert(lists.end(), further[query].begin(), further[query].end());
      both.Append(lists);
    }
    return both;
  }
  // One that sends some queries further.
  static double UsualFloor() { return GetParam() == Metric::kL2 ? -2 : GetParam() == Metric::kDot ? 8 : 0.8; }
  // Under dot, priorities are in the lattice's units.
  static double UsualLimit() { return GetParam() == Metric::kDot ? 1e8 : 3; }

  Pool pool_{2};
  Vectors base_ = Clustered(5000, 10, 1);
  Vectors queries_ = Clustered(301, 5, 2);
  Lists lists_ = TrainOnAll(base_.matrix(), 150, 64, GetParam(), pool_);
};

TEST_P(RouterTest, SharingTheSeekersCentroidsChangesNeitherProbesNorOwnLists) {
  constexpr uint32_t kDims = 11 * Vectors::kDims;  // Enough for bytes to pay.
  const Vectors values = Blobs(11 * 6000, 1000, 0.7, 1, 1);
  const Matrix rows{values.values.data(), 6000, kDims, true};
  const Lists lists = TrainLists(rows, CountUpTo(rows.rows), 300, CentroidTree::kSeek, GetParam(), 0, pool_);
  const CentroidTree tree(lists.tree(), pool_);
  ASSERT_NE(tree.seeker(), nullptr);
  std::vector<uint32_t> before(rows.rows), after(rows.rows);
  tree.Assign(rows, before, pool_);
  ProbeRule rule;
  rule.mutable_limits()->resize(lists.spreads_size(), UsualLimit());
  const auto probes_of = [&](PackedLists packed, double weight) {
    return Router(packed, GetParam(), weight).Probe(rows.Slice(0, 200), rule, pool_).lists.values;
  };
  for (const double weight : {0.5, 0.0})
    EXPECT_EQ(probes_of({lists, tree.seeker()}, weight), probes_of(lists, weight));
  tree.Assign(rows, after, pool_);
  EXPECT_EQ(after, before);
}

TEST_P(RouterTest, RanksListsAsBruteForceDoes) {
  const Ragged<uint32_t> probes = Probe(WithLimit(1e300), 0);
  const double* centroids = lists_.tree().centres().data();
  for (size_t query = 0; query < probes.size(); ++query) {
    ASSERT_EQ(std::set(probes[query].begin(), probes[query].end()).size(), lists_.tree().leaves());
    std::vector<double> vector(queries_[query], queries_[query] + Vectors::kDims);
    const double length = std::sqrt(std::inner_product(vector.begin(), vector.end(), vector.begin(), 0.0));
    for (double& value : vector) value /= GetParam() == Metric::kL2 ? 1 : length;
    const Metric ranked_by = GetParam() == Metric::kDot ? Metric::kDot : Metric::kL2;
    double previous = 1e9;
    for (const uint32_t list : probes[query]) {
      const double merit = Merit(ranked_by, vector.data(), centroids + list * Vectors::kDims);
      ASSERT_LE(merit, previous + 1e-3 * (1 + std::abs(previous)));
      previous = merit;
    }
  }
}

TEST_P(RouterTest, AddsOwnListsToBothRoundsWithoutRepeatingAny) {
  const Matrix queries = queries_.matrix();
  const Ragged<uint32_t> ranked = Probe(WithLimit(1e300));
  const Ragged<uint32_t> without = ProbeTwice(queries, UsualFloor());
  std::vector<uint32_t> own(queries.rows);
  for (size_t query = 0; query < own.size(); ++query) own[query] = ranked[query][query % 12];
  for (const bool spills : {false, true}) {
    const Ragged<uint32_t> with = ProbeTwice(queries, UsualFloor(), own, spills);
    for (size_t query = 0; query < own.size(); ++query) {
      std::set expected(without[query].begin(), without[query].end());
      expected.insert(own[query]);
      ASSERT_TRUE(std::ranges::is_permutation(with[query], expected)) << query;
      ASSERT_EQ(with[query].front(), spills ? own[query] : without[query].front());
    }
  }
}

TEST_P(RouterTest, AnswersOnlyTheFirstQueriesIfTheirProbesFillItsRoom) {
  const Matrix queries = base_.matrix();
  const Router router(lists_, GetParam(), 0.25);
  ProbeRule rule = WithLimit(UsualLimit());
  rule.set_reach(1);
  const Ragged<uint32_t> all = router.Probe(queries, rule, pool_).lists;
  EXPECT_EQ(router.Probe(queries, rule, pool_, all.values.size()).lists, all);
  for (const size_t room : {size_t{0}, size_t{100}, all.values.size() / 4}) {
    const auto [some, outlooks] = router.Probe(queries, rule, pool_, room);
    ASSERT_EQ(outlooks.size(), some.size());
    ASSERT_GT(some.size(), 0);
    EXPECT_LE(some.values.size(), 2 * (room + lists_.tree().leaves()));
    for (size_t query = 0; query < some.size(); ++query)
      ASSERT_TRUE(std::ranges::equal(some[query], all[query]));
  }
}

TEST_P(RouterTest, AFixedNumberOfListsAreTheNearestWhateverTheLengthsOfTheRows) {
  const Metric ranked_by = GetParam() == Metric::kDot ? Metric::kDot : Metric::kL2;
  for (const auto& [every, factor] : {std::pair(1, 1.0), {50, 1e3}, {3, 1e2}, {3, 1e-5}, {20, 1e30}}) {
    Vectors rows = base_;
    for (size_t i = 0; i < rows.values.size(); ++i)
      rows.values[i] *= i / Vectors::kDims % every == 0 ? factor : 1;
    const Lists lists = TrainOnAll(rows.matrix(), 150, 64, GetParam(), pool_);
    const Matrix queries = rows.matrix().Slice(0, 300);
    const Ragged<uint32_t> probes = Router(lists, GetParam(), 0).Probe(queries, WithProbes(3), pool_).lists;
    for (size_t query = 0; query < queries.rows; ++query) {
      std::vector<double> vector(rows[query], rows[query] + Vectors::kDims);
      const double length = std::sqrt(std::inner_product(vector.begin(), vector.end(), vector.begin(), 0.0));
      for (double& value : vector) value /= GetParam() == Metric::kL2 ? 1 : length;
      std::vector<double> merits(lists.tree().leaves());
      for (size_t list = 0; list < merits.size(); ++list)
        merits[list] = Merit(ranked_by, vector.data(), lists.tree().centres().data() + list * Vectors::kDims);
      std::vector<double> best = merits;
      std::ranges::sort(best, std::greater());
      ASSERT_EQ(probes[query].size(), 3);
      for (size_t rank = 0; rank < 3; ++rank)
        ASSERT_NEAR(merits[probes[query][rank]], best[rank], 1e-9 * std::abs(best[rank])) << factor;
    }
  }
}

TEST_P(RouterTest, ProbesExactlyTheListsWithinTheLimit) {
  const Ragged<uint32_t> all = Probe(WithLimit(1e300));
  ASSERT_EQ(all.values.size(), all.size() * lists_.tree().leaves());
  const auto ratings = Router(lists_, GetParam(), 0.25).Rate(queries_.matrix(), all, pool_);
  for (const double limit : {0.0, UsualLimit() / 10, UsualLimit(), 1e300}) {
    const Ragged<uint32_t> probes = Probe(WithLimit(limit));
    for (size_t query = 0; query < all.size(); ++query) {
      const size_t within = std::ranges::count_if(
          ratings[query], [&](const Rating& rating) { return rating.priority <= limit; });
      ASSERT_TRUE(std::ranges::equal(probes[query], all[query].first(within))) << limit;
    }
  }
}

TEST_P(RouterTest, WidensJustUntilTheListsHoldEnoughRows) {
  const Ragged<uint32_t> all = Probe(WithProbes(1000), 0);
  for (const uint64_t rows : {1, 50, 700, 5000, 5001}) {
    ProbeRule rule = WithProbes(2);
    rule.set_sampled_rows(rows);
    const Ragged<uint32_t> probes = Probe(rule, 0);
    for (size_t query = 0; query < all.size(); ++query) {
      size_t needed = 0;
      for (uint64_t held = 0; needed < all[query].size() && (needed < 2 || held < rows); ++needed) {
        held += lists_.sampled_rows(all[query][needed]);
      }
      ASSERT_TRUE(std::ranges::equal(probes[query], all[query].first(needed))) << rows;
    }
  }
}

TEST_P(RouterTest, GoesOnDownTheRankingAsFarAsTheFloorCallsFor) {
  const Ragged<uint32_t> all = Probe(WithLimit(1e300));
  const Ragged<uint32_t> some = ProbeTwice(queries_.matrix(), UsualFloor());
  for (size_t query = 0; query < all.size(); ++query) {
    ASSERT_TRUE(std::ranges::equal(some[query], all[query].first(some[query].size())));
  }
  const Ragged<uint32_t> first = Probe(WithLimit(UsualLimit() / 10));
  EXPECT_GT(some.values.size(), first.values.size());
  EXPECT_LT(some.values.size(), all.values.size() / 2);
  EXPECT_EQ(ProbeTwice(queries_.matrix(), 1e9), first);
  EXPECT_EQ(ProbeTwice(queries_.matrix(), -std::numeric_limits<double>::infinity()), all);
}

TEST_P(RouterTest, TreatsEachQueryByItself) {
  const Ragged<uint32_t> together = ProbeTwice(queries_.matrix(), UsualFloor());
  for (size_t query = 0; query < together.size(); query += 7) {
    ASSERT_TRUE(
        std::ranges::equal(ProbeTwice(queries_.matrix().Slice(query, 1), UsualFloor())[0], together[query]));
  }
}

TEST_P(RouterTest, IsTheSameOnEveryTargetEvenForExtremeQueries) {
  for (size_t dim = 0; dim < Vectors::kDims; ++dim) {
    queries_.values[dim] = 0;
    queries_.values[Vectors::kDims + dim] *= 1e149;
    queries_.values[2 * size_t{Vectors::kDims} + dim] *= 1e-149;
  }
  const Ragged<uint32_t> expected = ProbeTwice(queries_.matrix(), UsualFloor());
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(ProbeTwice(queries_.matrix(), UsualFloor()), expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

INSTANTIATE_TEST_SUITE_P(Metrics, RouterTest, testing::Values(Metric::kCosine, Metric::kDot, Metric::kL2));

}  // namespace
}  // namespace nearjoin::ivf
