#include "ivf/calibration.h"

#include <gtest/gtest.h>

#include "ivf/data.h"

namespace nearjoin::ivf {
namespace {

TEST(Calibration, ReachesTheRecallOnOtherQueriesAndOnHotOnesAlone) {
  Pool pool(2);
  const Vectors base = Clustered(16000, 5, 1);
  const Vectors sample = Clustered(512, 5, 2);
  const Vectors others = Clustered(1500, 5, 3);
  const Vectors hot = Clustered(800, 1, 4);
  for (const Metric metric : {Metric::kCosine, Metric::kDot, Metric::kL2}) {
    const Lists lists = TrainLists(base.matrix().Slice(0, 8000), 240, 64, metric, 0, pool);
    const auto answer = [&](const Vectors& queries) { return Answer(queries, base, lists, metric, 10); };
    const Truth seen = answer(sample), unseen = answer(others), unseen_hot = answer(hot);
    for (const double recall : {0.8, 0.95, 0.99}) {
      SCOPED_TRACE(testing::Message() << "metric " << static_cast<int>(metric) << ", recall " << recall);
      const ProbeRule rule = Calibrate(lists, metric, seen, recall, {}, pool);
      const Quality quality = Evaluate(lists, metric, unseen, rule, pool);
      EXPECT_GE(quality.mean_recall, recall - 0.005);
      EXPECT_LE(quality.mean_recall, recall + 0.08);
      EXPECT_LE(quality.worst_tenth_recall, quality.mean_recall);
      EXPECT_LE(quality.share, 0.2);
      EXPECT_GE(Evaluate(lists, metric, unseen_hot, rule, pool).mean_recall, recall - 0.005);
    }
  }
}

TEST(Lists, TellASortedTableFromAShuffledOne) {
  Vectors rows = Clustered(8000, 10, 1);
  EXPECT_FALSE(NeighboursAreAlike(rows.matrix()));
  for (size_t i = 0; i < rows.values.size(); ++i) rows.values[i] += 3 * std::floor(i / 600.0);
  EXPECT_TRUE(NeighboursAreAlike(rows.matrix()));
}

TEST(Lists, SuitFreshRowsOfTheSameKindButNotShiftedOnes) {
  Pool pool;
  const Lists trained = TrainLists(Clustered(8000, 10, 1).matrix(), 240, 64, Metric::kL2, 0, pool);
  Vectors later = Clustered(8000, 10, 2);
  Lists lists = trained;
  EXPECT_TRUE(Resample(lists, later.matrix(), pool));
  for (size_t i = 0; i < later.values.size() / 5; ++i) later.values[i] += 2;
  EXPECT_FALSE(Resample(lists, later.matrix(), pool));
  EXPECT_FALSE(Resample(lists, Clustered(8000, 2, 3).matrix(), pool));
}

}  // namespace
}  // namespace nearjoin::ivf
