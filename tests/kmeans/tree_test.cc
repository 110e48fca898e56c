#include "kmeans/tree.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "kmeans/branches.h"

namespace nearjoin {
namespace {

struct Data {
  uint32_t dims;
  std::vector<double> values;

  Matrix matrix() const { return {values.data(), values.size() / dims, dims, true}; }
};

// Row r belongs to cluster r % clusters.
Data Clustered(size_t rows, uint32_t dims, size_t clusters, double spread) {
  std::mt19937_64 random(rows);
  std::normal_distribution<double> normal;
  std::vector<double> centres(clusters * dims);
  for (double& value : centres) value = normal(random);
  Data data{dims, std::vector<double>(rows * dims)};
  for (size_t i = 0; i < data.values.size(); ++i) {
    data.values[i] = centres[i % centres.size()] + spread * normal(random);
  }
  return data;
}

std::vector<uint32_t> LeavesOf(const CentroidTree& tree, const Matrix& rows, Pool& pool) {
  std::vector<uint32_t> leaves(rows.rows);
  tree.Assign(rows, leaves, pool);
  return leaves;
}

std::vector<uint32_t> Partition(const Data& data, uint32_t leaves, bool normalize, size_t threads = 0) {
  Pool pool(threads);
  const auto tree = CentroidTree::Train(data.matrix(), leaves, normalize, 1, pool);
  EXPECT_LE(tree.leaves(), leaves);
  return LeavesOf(tree, data.matrix(), pool);
}

size_t LargestLeaf(const std::vector<uint32_t>& leaves) {
  std::vector<size_t> sizes(std::ranges::max(leaves) + 1);
  for (const uint32_t leaf : leaves) ++sizes[leaf];
  return std::ranges::max(sizes);
}

TEST(CentroidTree, IsTheSameOnEveryTargetAndThreadCount) {
  for (const uint32_t dims : {1, 7, 64, 99}) {
    const Data data = Clustered(6000, dims, 30, 0.5);
    const auto expected = Partition(data, 300, dims > 7);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_EQ(Partition(data, 300, dims > 7, 3), expected) << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(CentroidTree, AssignsToTheNearestOfFewLeaves) {
  const Data data = Clustered(2000, 19, 1, 1);
  Pool pool;
  const auto tree = CentroidTree::Train(data.matrix(), 50, false, 1, pool);
  for (const double stretch : {1.0, 1e3, 1e100}) {
    Data rows = data;
    for (double& value : rows.values) value *= stretch;
    const auto leaves = LeavesOf(tree, rows.matrix(), pool);
    const auto* centres = static_cast<const double*>(tree.centroids().data);
    for (size_t row = 0; row < leaves.size(); ++row) {
      std::vector<double> costs(tree.leaves());
      for (size_t i = 0; i < costs.size() * 19; ++i) {
        costs[i / 19] += centres[i] * (centres[i] / 2 - rows.values[row * 19 + i % 19]);
      }
      ASSERT_NEAR(costs[leaves[row]], std::ranges::min(costs), 0.01 * stretch);
    }
  }
}

TEST(CentroidTree, RefiningBringsRowsToTheirNearestLeaf) {
  const Data data = Clustered(8000, 10, 1, 1);
  Pool pool(2);
  const auto share_at_nearest = [&](uint32_t choices) {
    auto tree = CentroidTree::Train(data.matrix(), 400, false, 1, pool);
    tree.Refine(data.matrix(), choices, pool);
    const auto leaves = LeavesOf(tree, data.matrix(), pool);
    const auto* centres = static_cast<const double*>(tree.centroids().data);
    double share = 0;
    for (size_t row = 0; row < leaves.size(); ++row) {
      std::vector<double> squares(tree.leaves());
      for (size_t i = 0; i < squares.size() * 10; ++i) {
        squares[i / 10] += std::pow(centres[i] - data.values[row * 10 + i % 10], 2);
      }
      if (squares[leaves[row]] == std::ranges::min(squares)) share += 1.0 / leaves.size();
    }
    return share;
  };
  EXPECT_LT(share_at_nearest(0), 0.9);
  EXPECT_GT(share_at_nearest(100), 0.95);
  EXPECT_GT(share_at_nearest(400), 0.995);
}

TEST(CentroidTree, BalancesAtAnyScaleOffsetAndTightness) {
  for (const double scale : {1e-149, 1.0, 1e140}) {
    for (const double spread : {1.0, 1e-2, 1e-7}) {
      Data data = Clustered(20000, 16, 5, spread);
      for (double& value : data.values) value = (value + 1e5) * scale;
      EXPECT_LE(LargestLeaf(Partition(data, 400, false)), 4 * 50) << scale << " " << spread;
    }
  }
}

TEST(CentroidTree, IgnoresOutliersAndZeros) {
  Data data = Clustered(8000, 12, 20, 0.5);
  for (size_t i = 0; i < 12; ++i) {
    data.values[i] *= 1e149;
    data.values[12 + i] *= 1e-149;
    data.values[24 + i] = 0;
  }
  for (const bool normalize : {false, true}) EXPECT_LE(LargestLeaf(Partition(data, 200, normalize)), 4 * 40);
}

TEST(CentroidTree, KeepsCopiesTogetherAndStillPartsTheRest) {
  Data data = Clustered(8000, 12, 20, 0.5);
  for (size_t i = 4000 * 12; i < data.values.size(); ++i) data.values[i] = data.values[i % 12];
  const auto leaves = Partition(data, 100, false);
  EXPECT_EQ(std::set(leaves.begin() + 4000, leaves.end()), std::set{leaves[0]});
  EXPECT_LE(LargestLeaf({leaves.begin(), leaves.begin() + 4000}), 4 * 40);
}

TEST(CentroidTree, NormalizesLengthsAway) {
  const Data data = Clustered(3000, 8, 10, 0.5);
  Data stretched = data;
  for (size_t i = 0; i < data.values.size(); ++i) stretched.values[i] *= 1 << (i / 8 % 20);
  EXPECT_EQ(Partition(stretched, 150, true), Partition(data, 150, true));
}

TEST(CentroidTree, CopesWithTinySamples) {
  for (const size_t rows : {0, 1, 2, 5}) {
    Pool pool;
    const auto tree = CentroidTree::Train(Clustered(rows, 3, 1, 1).matrix(), 10, false, 1, pool);
    EXPECT_EQ(tree.leaves(), std::max<size_t>(rows, 1));
    EXPECT_LT(std::ranges::max(LeavesOf(tree, Clustered(99, 3, 1, 1).matrix(), pool)), tree.leaves());
  }
}

TEST(CentroidTree, AssignsAlikeHoweverFewCodebooksItKeeps) {
  const Data data = Clustered(8000, 10, 1, 1);
  Pool pool(2);
  auto tree = CentroidTree::Train(data.matrix(), 400, false, 1, pool);
  tree.Refine(data.matrix(), 100, pool);
  for (const uint64_t bytes : {0, 10'000}) {
    const CentroidTree frugal(std::make_shared<StoredTree>(tree.stored()), bytes, pool);
    EXPECT_EQ(LeavesOf(frugal, data.matrix(), pool), LeavesOf(tree, data.matrix(), pool));
  }
}

kmeans::Branches TrainInBranches(const Data& data, uint32_t leaves, uint32_t choices, Pool& pool) {
  const Matrix sample = data.matrix();
  const TreeTop top = TrainTop({sample, CountUpTo(sample.rows / 4)}, leaves, 16, 1, pool);
  const Ragged<uint32_t> rows = GroupBy(LeavesOf({top.tree(), pool}, sample, pool), top.tree().leaves());
  kmeans::Branches grown;
  for (uint32_t branch = 0; branch < rows.size(); ++branch)
    grown.Add(kmeans::GrowBranch(top, branch, {sample, rows[branch]}, choices, 1, pool));
  std::vector<google::protobuf::RepeatedPtrField<Pull>> pulls_on(rows.size());
  for (uint32_t branch = 0; branch < rows.size(); ++branch) {
    for (size_t other = 0;
         Pull& pull : kmeans::LinkBranch(grown, branch, {sample, rows[branch]}, choices, pool))
      pulls_on[other++].Add(std::move(pull));
  }
  kmeans::Branches settled;
  for (const auto& pulls : pulls_on) settled.Add(kmeans::SettleBranch(pulls));
  return settled;
}

double MeanSquaredDistance(const CentroidTree& tree, const Data& data, Pool& pool) {
  const auto leaves = LeavesOf(tree, data.matrix(), pool);
  const auto* centres = static_cast<const double*>(tree.centroids().data);
  double sum = 0;
  for (size_t i = 0; i < data.values.size(); ++i)
    sum += std::pow(data.values[i] - centres[leaves[i / data.dims] * data.dims + i % data.dims], 2);
  return sum / leaves.size();
}

TEST(Branches, FitNewRowsAsWellAsOneTreeDoesInAThirdOfItsBytes) {
  const Data sample = Clustered(16000, 64, 1, 1);
  Pool pool(2);
  auto whole = CentroidTree::Train(sample.matrix(), 500, false, 1, pool);
  whole.Refine(sample.matrix(), 96, pool);
  const kmeans::Branches branches = TrainInBranches(sample, 500, 96, pool);
  const CentroidTree grafted(kmeans::Graft(branches), pool);
  EXPECT_EQ(grafted.leaves(), 500);
  // The dimensions are independent, so taking each from another row gives new rows of the same cluster.
  Data unseen = sample;
  for (size_t i = 0; i < unseen.values.size(); ++i)
    unseen.values[i] = sample.values[(i + 64 * 997 * (i % 64)) % sample.values.size()];
  EXPECT_LT(MeanSquaredDistance(grafted, unseen, pool), 1.005 * MeanSquaredDistance(whole, unseen, pool));
  size_t bytes = 0;
  for (const Branch& branch : branches)
    bytes += branch.offsets().size() + branch.steps_size() * sizeof(double);
  EXPECT_LT(bytes, 500 * 64 * sizeof(float) / 3);
}

TEST(Branches, BalanceAtAnyScaleOffsetAndTightnessOnAnyTarget) {
  for (const double scale : {1e-149, 1.0, 1e140}) {
    for (const double spread : {1.0, 1e-2, 1e-7}) {
      Data data = Clustered(20000, 16, 5, spread);
      for (double& value : data.values) value = (value + 1e5) * scale;
      const auto partition = [&](size_t threads) {
        Pool pool(threads);
        return LeavesOf({kmeans::Graft(TrainInBranches(data, 400, 0, pool)), pool}, data.matrix(), pool);
      };
      const auto leaves = partition(0);
      EXPECT_LE(LargestLeaf(leaves), 4 * 50) << scale << " " << spread;
      hwy::SetSupportedTargetsForTest(hwy::SupportedAndGeneratedTargets().back());
      EXPECT_EQ(partition(3), leaves);
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

TEST(Branches, CopeWithTinySamples) {
  for (const size_t rows : {0, 1, 8, 40}) {
    Pool pool;
    const CentroidTree tree(kmeans::Graft(TrainInBranches(Clustered(rows, 3, 1, 1), 20, 8, pool)), pool);
    EXPECT_LE(tree.leaves(), std::clamp<size_t>(rows, 1, 20));
    EXPECT_LT(std::ranges::max(LeavesOf(tree, Clustered(99, 3, 1, 1).matrix(), pool)), tree.leaves());
  }
}

}  // namespace
}  // namespace nearjoin
