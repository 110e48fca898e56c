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
  // Under dot, priorities are in the lattice's units.
  static double UsualLimit() { return GetParam() == Metric::kDot ? 1e8 : 3; }

  Pool pool_{2};
  Vectors base_ = Clustered(5000, 10, 1);
  Vectors queries_ = Clustered(301, 5, 2);
  Lists lists_ = TrainLists(base_.matrix(), 150, 64, GetParam(), 0, pool_);
};

TEST_P(RouterTest, RanksListsAsBruteForceDoes) {
  const Ragged<uint32_t> probes = Probe(WithProbes(1000), 0);
  const double* centroids = lists_.tree().centres().data();
  for (size_t query = 0; query < probes.size(); ++query) {
    ASSERT_EQ(std::set(probes[query].begin(), probes[query].end()).size(), lists_.tree().leaves());
    std::vector<double> vector(queries_[query], queries_[query] + Vectors::kDims);
    const double length = std::sqrt(std::inner_product(vector.begin(), vector.end(), vector.begin(), 0.0));
    for (double& value : vector) value /= GetParam() == Metric::kL2 ? 1 : length;
    const Metric ranked_by = GetParam() == Metric::kDot ? Metric::kDot : Metric::kL2;
    double previous = -1e9;
    for (const uint32_t list : probes[query]) {
      const double remoteness = Remoteness(ranked_by, vector.data(), centroids + list * Vectors::kDims);
      ASSERT_GE(remoteness, previous - 1e-3 * (1 + std::abs(previous)));
      previous = remoteness;
    }
  }
}

TEST_P(RouterTest, ProbesExactlyTheListsWithinTheLimit) {
  const Ragged<uint32_t> all = Probe(WithProbes(1000));
  const auto ratings = Router(lists_, GetParam(), 0.25).Rate(queries_.matrix(), all, pool_);
  for (const double limit : {0.0, UsualLimit() / 10, UsualLimit(), 1e300}) {
    const Ragged<uint32_t> probes = Probe(WithLimit(limit));
    for (size_t query = 0; query < all.size(); ++query) {
      const size_t within =
          std::ranges::count_if(ratings[query].priorities, [&](double p) { return p <= limit; });
      ASSERT_TRUE(std::ranges::equal(probes[query], all[query].first(within))) << limit;
      ASSERT_EQ(ratings[query].nearest_list, all[query][0]);
    }
  }
}

TEST_P(RouterTest, WidensJustUntilTheListsHoldEnoughRows) {
  const Ragged<uint32_t> all = Probe(WithProbes(1000));
  for (const uint64_t rows : {1, 50, 700, 5000, 5001}) {
    ProbeRule rule = WithProbes(2);
    rule.set_sampled_rows(rows);
    const Ragged<uint32_t> probes = Probe(rule);
    for (size_t query = 0; query < all.size(); ++query) {
      size_t needed = 0;
      for (uint64_t held = 0; needed < all[query].size() && (needed < 2 || held < rows); ++needed) {
        held += lists_.sampled_rows(all[query][needed]);
      }
      ASSERT_TRUE(std::ranges::equal(probes[query], all[query].first(needed))) << rows;
    }
  }
}

TEST_P(RouterTest, IsTheSameOnEveryTargetEvenForExtremeQueries) {
  for (size_t dim = 0; dim < Vectors::kDims; ++dim) {
    queries_.values[dim] = 0;
    queries_.values[Vectors::kDims + dim] *= 1e149;
    queries_.values[2 * size_t{Vectors::kDims} + dim] *= 1e-149;
  }
  const Ragged<uint32_t> expected = Probe(WithLimit(UsualLimit()));
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const Ragged<uint32_t> probes = Probe(WithLimit(UsualLimit()));
    EXPECT_EQ(probes.offsets, expected.offsets) << hwy::TargetName(target);
    EXPECT_EQ(probes.values, expected.values) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

INSTANTIATE_TEST_SUITE_P(Metrics, RouterTest, testing::Values(Metric::kCosine, Metric::kDot, Metric::kL2));

}  // namespace
}  // namespace nearjoin::ivf
