#include "ivf/calibration.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <set>

#include "base/count_up.h"
#include "ivf/data.h"
#include "ivf/limits.h"

namespace nearjoin::ivf {
namespace {

TEST(Calibration, ReachesTheRecallOnOtherQueriesAndOnHotOnesAlone) {
  Pool pool(2);
  const Vectors base = Clustered(16000, 5, 1);
  const Vectors sample = Clustered(512, 5, 2);
  const Vectors others = Clustered(1500, 5, 3);
  const Vectors hot = Clustered(800, 1, 4);
  for (const Metric metric : {Metric::kCosine, Metric::kDot, Metric::kL2}) {
    const Lists lists = TrainOnAll(base.matrix().Slice(0, 8000), 240, 64, metric, pool);
    const Joiner joiner(base, lists, metric);
    const Truth seen = joiner.Answer(sample), unseen = joiner.Answer(others), unseen_hot = joiner.Answer(hot);
    for (const double recall : {0.8, 0.95, 0.99}) {
      SCOPED_TRACE(testing::Message() << "metric " << static_cast<int>(metric) << ", recall " << recall);
      const ProbeRule rule = Calibrate(lists, metric, seen, recall, {}, pool);
      const Quality quality = Evaluate(lists, metric, unseen, rule, pool);
      EXPECT_GE(quality.mean_recall, recall - 0.005);
      EXPECT_LE(quality.mean_recall, recall + 0.08);
      EXPECT_LE(quality.worst_tenth_recall, quality.mean_recall);
      // Evaluate knows only the final floors, which call for fewer lists than the first round's do.
      EXPECT_NEAR(joiner.RecallOf(unseen, rule), quality.mean_recall + 0.01, 0.015);
      EXPECT_LE(quality.share, 0.2);
      EXPECT_GE(Evaluate(lists, metric, unseen_hot, rule, pool).mean_recall, recall - 0.005);
    }
  }
}

// Each query keeps so few of its matches, in turn, as a quarter of the base would give it.
Truth Thinned(const Truth& truth) {
  Truth thin = truth;
  thin.lists = {};
  thin.is_of_part = true;
  for (size_t query = 0; query < truth.lists.size(); ++query)
    thin.lists.Append(std::array{truth.lists[query][query % 5], truth.lists[query][5 + query % 5]});
  return thin;
}

TEST(Calibration, FewMatchesThatStandForAllCostFewProbesAndPassTheCheck) {
  Pool pool(2);
  for (const size_t clusters : {1, 40}) {
    SCOPED_TRACE(testing::Message() << clusters << " clusters");
    const Vectors base = Blobs(24000, clusters, 0.2, 0, 1), sample = Blobs(1536, clusters, 0.2, 0, 2),
                  others = Blobs(2000, clusters, 0.2, 0, 3);
    const Lists lists = TrainOnAll(base.matrix(), 800, 64, Metric::kL2, pool);
    const Joiner joiner(base, lists, Metric::kL2);
    const Truth seen = joiner.Answer(sample), unseen = joiner.Answer(others);
    const auto quality_from = [&](const Truth& truth) {
      return Evaluate(lists, Metric::kL2, unseen, Calibrate(lists, Metric::kL2, truth, 0.9, {}, pool), pool);
    };
    const Quality whole = quality_from(seen), thin = quality_from(Thinned(seen));
    // Small groups pay for their margins, which a test below demands.
    EXPECT_LE(thin.share, (clusters == 1 ? 1.15 : 1.5) * whole.share);
    // The check has a quarter as many queries, and so twice the error.
    EXPECT_GE(thin.mean_recall - 3 * 2 * thin.standard_error, 0.9);
  }
}

// Of 24 large clusters among many small ones, with so many sampled queries each, at a recall of 0.9.
size_t ClustersThatFewMatchesLeaveShort(size_t sampled) {
  constexpr size_t kClusters = 4;
  Pool pool(2);
  Vectors base = Blobs(12000, kClusters, 0.2, 1, 1);
  base.Append(Blobs(12000, 200, 0.2, 0, 1));
  const Lists lists = TrainOnAll(base.matrix(), 600, 64, Metric::kL2, pool);
  const Joiner joiner(base, lists, Metric::kL2);
  const Vectors others = Blobs(300 * kClusters, kClusters, 0.2, 1, 3);
  std::vector<Vectors> by_cluster(kClusters);
  for (size_t row = 0; row < others.matrix().rows; ++row)
    by_cluster[row % kClusters].Append({{others[row], others[row] + Vectors::kDims}});
  std::vector<Truth> unseen(kClusters);
  std::ranges::transform(by_cluster, unseen.begin(),
                         [&](const Vectors& queries) { return joiner.Answer(queries); });
  size_t short_ones = 0;
  for (uint64_t seed = 4; seed < 10; ++seed) {
    Vectors sample = Blobs(sampled * kClusters, kClusters, 0.2, 1, seed);
    sample.Append(Blobs(900, 200, 0.2, 0, seed));
    const ProbeRule rule = Calibrate(lists, Metric::kL2, Thinned(joiner.Answer(sample)), 0.9, {}, pool);
    for (const Truth& cluster : unseen)
      short_ones += Evaluate(lists, Metric::kL2, cluster, rule, pool).mean_recall < 0.9 ? 1 : 0;
  }
  return short_ones;
}

TEST(Calibration, FewMatchesGiveEachClusterTheWholeMargin) {
  EXPECT_EQ(ClustersThatFewMatchesLeaveShort(70), 0);
}

// Fifty matches leave more to chance than any margin can cover.
TEST(Calibration, FewMatchesStillShowWhichQueriesFormACluster) {
  EXPECT_LE(ClustersThatFewMatchesLeaveShort(25), 4);
}

// The rule comes from queries that each find their neighbours in one list. The group's lie in many.
void ExpectSecondRoundToServe(const Vectors& group, const Vectors& added_rows, Metric metric) {
  Pool pool;
  SCOPED_TRACE(testing::Message() << "metric " << static_cast<int>(metric));
  Vectors base = Blobs(12000, 100, 0.1, 0, 1);
  const Vectors sample = Blobs(400, 100, 0.1, 0, 2);
  Lists lists = TrainOnAll(base.matrix(), 100, 1024, metric, pool);
  base.Append(added_rows);
  ResampleAll(lists, base.matrix(), pool);
  const Joiner joiner(base, lists, metric);
  const Truth seen = joiner.Answer(sample), of_group = joiner.Answer(group);
  ProbeRule rule = Calibrate(lists, metric, seen, 0.95, {}, pool);
  const double missed = 1 - joiner.RecallOf(of_group, rule);
  EXPECT_LE(missed, 0.1);
  EXPECT_LE(Evaluate(lists, metric, seen, rule, pool).share, 0.03);
  rule.clear_reach();
  EXPECT_GT(1 - joiner.RecallOf(of_group, rule), 3 * missed);
}

TEST(Calibration, ServesUnsampledQueriesNearClustersThatCameAfterTheLists) {
  for (const Metric metric : {Metric::kCosine, Metric::kL2}) {
    ExpectSecondRoundToServe(Blobs(200, 5, 0.4, 7, 3), Blobs(400, 5, 0.4, 7, 4), metric);
  }
}

TEST(Calibration, ServesUnsampledQueriesInAThinPartOfTheBase) {
  for (const Metric metric : {Metric::kCosine, Metric::kL2}) {
    ExpectSecondRoundToServe(Blobs(200, 200, 0.7, 8, 3), Blobs(400, 400, 0.7, 9, 4), metric);
  }
}

TEST(Calibration, ServesUnsampledQueriesThatPointBetweenClustersUnderDot) {
  ExpectSecondRoundToServe(Blobs(200, 200, 0.7, 8, 3), {}, Metric::kDot);
}

TEST(Calibration, LeavesOrdinaryQueriesToTheFirstRound) {
  Pool pool;
  const Vectors base = Blobs(16000, 1, 1, 0, 1), sample = Blobs(512, 1, 1, 0, 2);
  for (const Metric metric : {Metric::kCosine, Metric::kDot, Metric::kL2}) {
    const Lists lists = TrainOnAll(base.matrix(), 240, 64, metric, pool);
    const Truth seen = Joiner(base, lists, metric).Answer(sample);
    ProbeRule rule = Calibrate(lists, metric, seen, 0.8, {}, pool);
    const Quality both = Evaluate(lists, metric, seen, rule, pool);
    rule.clear_reach();
    EXPECT_LE(both.mean_probes, 2 + 1.3 * Evaluate(lists, metric, seen, rule, pool).mean_probes);
    EXPECT_LE(both.mean_recall, 0.87);
  }
}

TEST(Calibration, ReachesTheRecallOnTheMatchesOfAThreshold) {
  Pool pool;
  const Vectors base = Blobs(16000, 40, 0.4, 0, 1), sample = Blobs(512, 40, 0.4, 0, 2),
                others = Blobs(3000, 40, 0.4, 0, 3);
  const Lists lists = TrainOnAll(base.matrix(), 240, 64, Metric::kL2, pool);
  const Joiner joiner(base, lists, Metric::kL2);
  Truth seen = joiner.Answer(sample), unseen = joiner.Answer(others);
  const auto share = [&](const ProbeRule& rule) {
    return Evaluate(lists, Metric::kL2, unseen, rule, pool).share;
  };
  const double plain_share = share(Calibrate(lists, Metric::kL2, seen, 0.95, {}, pool));
  const std::vector<double> bests = joiner.Bests(others);
  for (const size_t matched : {2500, 1500, 900}) {
    seen = joiner.Answer(sample, bests[matched]);
    unseen = joiner.Answer(others, bests[matched]);
    ASSERT_GE(seen.CountMatched(), FewestToVouch(0.95));
    const ProbeRule rule = Calibrate(lists, Metric::kL2, seen, 0.95, {}, pool);
    EXPECT_GE(joiner.RecallOf(unseen, rule, bests[matched]), 0.945) << matched;
    EXPECT_LE(share(rule), 1.25 * plain_share) << matched;
  }
}

TEST(Calibration, MeasuresOnlyTheMatches) {
  Pool pool;
  const Vectors base = Blobs(4000, 1, 1, 0, 1), queries = Blobs(300, 1, 1, 0, 2);
  const Lists lists = TrainOnAll(base.matrix(), 60, 64, Metric::kL2, pool);
  const Joiner joiner(base, lists, Metric::kL2);
  ProbeRule rule;
  rule.set_nprobe(2);
  const Quality all = Evaluate(lists, Metric::kL2, joiner.Answer(queries), rule, pool);

  const double threshold = joiner.Bests(queries)[9];
  const Truth truth = joiner.Answer(queries, threshold);
  const Quality rare = Evaluate(lists, Metric::kL2, truth, rule, pool);
  EXPECT_EQ(rare.queries, 10);
  EXPECT_DOUBLE_EQ(rare.mean_recall, joiner.RecallOf(truth, rule, threshold));
  EXPECT_EQ(rare.mean_probes, all.mean_probes);
}

TEST(Router, GoesFurtherUnderDotEvenIfTheNextListShowsNoSpread) {
  Pool pool;
  const Vectors queries = Blobs(50, 1, 1, 0, 2);
  Lists lists = TrainOnAll(Blobs(4000, 1, 1, 0, 1).matrix(), 60, 64, Metric::kDot, pool);
  for (int list = 0; list < lists.spreads_size(); list += 2) lists.set_spreads(list, 0);
  ProbeRule rule;
  rule.mutable_limits()->resize(lists.spreads_size(), 0);
  rule.set_reach(1);
  const FirstRound first = Router(lists, Metric::kDot, 0).Probe(queries.matrix(), rule, pool);
  for (const Outlook& outlook : first.outlooks)
    EXPECT_TRUE(std::isfinite(outlook.NextReach(outlook.centre + 1, Metric::kDot)));
}

TEST(Router, SurroundsNearlyAllNeighboursWithFewLists) {
  Pool pool(2);
  Vectors base = Clustered(20000, 10, 1);
  base.Append(Blobs(300, 1, 2, 5, 6));
  Vectors queries = Clustered(200, 5, 2);
  queries.Append(Blobs(50, 1, 2, 5, 7));
  const std::vector<uint32_t> all = CountUpTo(queries.matrix().rows);
  for (const Metric metric : {Metric::kL2, Metric::kCosine, Metric::kDot}) {
    const Lists lists = TrainOnAll(base.matrix(), 600, 192, metric, pool);
    const Truth truth = Joiner(base, lists, metric).Answer(queries);
    const Ragged<uint32_t> around = Router(lists, metric, 0)
                                        .Surround(queries.matrix(), std::span(all).subspan(1),
                                                  Joiner::kNeighbours, base.matrix().rows, pool);
    size_t surrounded = 0;
    std::array<int, 2> misses = {};
    for (const uint32_t query : all) {
      if (around[query].empty()) continue;
      ++surrounded;
      EXPECT_LE(around[query].size(), kMostSurrounding * 600);
      for (const uint32_t list : truth.lists[query])
        misses[query / 200] += std::ranges::count(around[query], list) == 1 ? 0 : 1;
    }
    EXPECT_EQ(misses[0], 0);
    EXPECT_LE(misses[1], 1) << "of the 500 neighbours in the thin cloud, where descent misplaces rows";
    EXPECT_TRUE(around[0].empty());
    EXPECT_TRUE(metric == Metric::kDot ? surrounded == 0 : surrounded >= 150) << surrounded;
  }
}

TEST(Lists, OfFloatsAreStoredAsFloatsAndPlaceRowsAsDoublesWould) {
  Pool pool;
  const Vectors rows = Clustered(4000, 10, 1);
  const std::vector<float> floats(rows.values.begin(), rows.values.end());
  const Matrix sample{floats.data(), rows.matrix().rows, Vectors::kDims};
  const StoredTree narrow = TrainOnAll(sample, 150, 64, Metric::kL2, pool).tree();
  EXPECT_TRUE(narrow.centres().empty());
  StoredTree wide = narrow;
  wide.mutable_centres()->Assign(narrow.float_centres().begin(), narrow.float_centres().end());
  wide.clear_float_centres();
  std::vector<uint32_t> by_narrow(sample.rows), by_wide(sample.rows);
  CentroidTree(narrow, pool).Assign(sample, by_narrow, pool);
  CentroidTree(wide, pool).Assign(sample, by_wide, pool);
  EXPECT_EQ(by_narrow, by_wide);
  EXPECT_GT(std::set(by_narrow.begin(), by_narrow.end()).size(), 140);
}

TEST(Lists, DependOnlyOnTheRowsInTheirOrder) {
  Pool pool(3);
  const Vectors rows = Clustered(4000, 10, 1);
  std::vector<uint32_t> order = CountUpTo(4000);
  std::ranges::shuffle(order, std::mt19937(1));
  Vectors moved = rows;
  for (size_t rank = 0; rank < order.size(); ++rank)
    std::copy_n(&rows.values[rank * Vectors::kDims], Vectors::kDims,
                &moved.values[order[rank] * Vectors::kDims]);
  EXPECT_EQ(TrainLists(moved.matrix(), order, 150, 64, Metric::kCosine, 0, pool).SerializeAsString(),
            TrainOnAll(rows.matrix(), 150, 64, Metric::kCosine, pool).SerializeAsString());
}

TEST(Lists, TellASortedTableFromAShuffledOne) {
  Vectors rows = Clustered(8000, 10, 1);
  EXPECT_FALSE(NeighboursAreAlike(rows.matrix()));
  for (size_t i = 0; i < rows.values.size(); ++i) rows.values[i] += 3 * std::floor(i / 600.0);
  EXPECT_TRUE(NeighboursAreAlike(rows.matrix()));
}

TEST(Lists, SuitFreshRowsOfTheSameKindButNotShiftedOnes) {
  Pool pool;
  const Lists trained = TrainOnAll(Clustered(8000, 10, 1).matrix(), 240, 64, Metric::kL2, pool);
  Vectors later = Clustered(8000, 10, 2);
  Lists lists = trained;
  EXPECT_TRUE(ResampleAll(lists, later.matrix(), pool));
  for (size_t i = 0; i < later.values.size() / 5; ++i) later.values[i] += 2;
  EXPECT_FALSE(ResampleAll(lists, later.matrix(), pool));
  EXPECT_FALSE(ResampleAll(lists, Clustered(8000, 2, 3).matrix(), pool));
}

}  // namespace
}  // namespace nearjoin::ivf
