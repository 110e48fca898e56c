#include "partition/stripe_loads.h"

#include <arrow/array.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "ivf/data.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;

Deal DealOf(const std::vector<uint64_t>& rows, uint32_t parts) { return Deal(Deal::Make({rows}, parts, 1)); }

TEST(StripeLoads, FollowTheQueries) {
  EXPECT_THAT(LoadsByCounts(DealOf({1000, 1000}, 2), DealOf({30, 10}, 1)), ElementsAre(1.5, 0.5));
}

// Every other row is in the first cluster, and the rest are in 32 small ones. The rows are also the queries.
class RoutedAhead : public testing::Test {
 protected:
  static constexpr uint32_t kDims = 128;
  static constexpr size_t kRows = 16384;
  static constexpr uint32_t kStripes = 8;

  RoutedAhead() {
    std::mt19937_64 random(0);
    std::normal_distribution<float> noise;
    for (size_t row = 0; row < kRows; ++row) {
      for (uint32_t dim = 0; dim < kDims; ++dim) values_[row * kDims + dim] = noise(random);
      values_[row * kDims + (row % 2 == 0 ? 0 : 1 + row / 2 % 32)] += 100;
    }
    *trained_->mutable_stored()->mutable_lists() = ivf::TrainOnAll(rows_, 64, 64, Metric::kL2, pool_);
    broadcasts_.trained = trained_;
    broadcasts_.likely_router = std::make_shared<ivf::Router>(broadcasts_.lists(), Metric::kL2, 0);
    plan_.mutable_spec()->set_metric(JobSpec::L2);
    plan_.mutable_fleet()->set_workers(4);
    plan_.mutable_layout()->set_stripes(kStripes);
    plan_.mutable_layout()->set_passes(1);
    for (Snapshot* table : {plan_.mutable_base(), plan_.mutable_queries()}) {
      table->set_rows(kRows * (table == &plan_.base() ? 1000 : 1));
      table->add_files()->set_rows(table->rows());
    }
  }

  Batch Range(size_t first, size_t count) const {
    std::vector<uint64_t> keys(count);
    for (size_t row = 0; row < count; ++row) keys[row] = ListKey(0, first + row);
    const auto values = std::span(values_).subspan(first * kDims, count * kDims);
    const auto vectors =
        arrow::FixedSizeListArray::FromArrays(ToArray(std::vector(values.begin(), values.end())), kDims);
    return WithKeys(ToBatch({*vectors}), keys);
  }

  Pool pool_;
  std::vector<float> values_ = std::vector<float>(kRows * kDims);
  const Matrix rows_{values_.data(), kRows, kDims, false};
  std::shared_ptr<TrainedLists> trained_ = std::make_shared<TrainedLists>();
  Broadcasts broadcasts_;
  Plan plan_;
};

TEST_F(RoutedAhead, QueriesInALargeClusterAreExpectedToProbeMore) {
  const auto probes =
      broadcasts_.likely_router->Probe(rows_.Slice(0, 2), LikelyRule(plan_, broadcasts_.lists()), pool_)
          .lists;
  EXPECT_GT(probes[0].size(), 4 * probes[1].size());
  EXPECT_GE(probes[1].size(), 1);
}

TEST_F(RoutedAhead, AFewQueriesOfEachReaderTellTheLoadsOfAll) {
  const Lists& lists = broadcasts_.lists();
  const Deal deal = DealOf({lists.sampled_rows().begin(), lists.sampled_rows().end()}, kStripes);
  std::vector<double> probers(lists.sampled_rows_size());
  const auto probes = broadcasts_.likely_router->Probe(rows_, LikelyRule(plan_, lists), pool_).lists;
  for (const uint32_t list : probes.values) ++probers[list];
  const std::vector<double> pairs = deal.RowsOfParts([&](uint32_t list) { return probers[list]; });
  const double mean = std::reduce(pairs.begin(), pairs.end()) / kStripes;
  ASSERT_GT(std::ranges::max(pairs), 5 * std::ranges::min(pairs));

  ListCounts routed;
  for (size_t first = 0; first < kRows; first += kRows / 4)
    routed.AddBatch(*RouteAhead(plan_, broadcasts_, Range(first, kRows / 4), 100, pool_).ToBatch());
  EXPECT_LT(std::reduce(routed.rows.begin(), routed.rows.end()), probes.values.size() / 6);
  const std::vector<float> loads = LoadsByRoutes(deal, lists, routed);
  for (uint32_t stripe = 0; stripe < kStripes; ++stripe)
    EXPECT_NEAR(loads[stripe], pairs[stripe] / mean, 0.25);
}

}  // namespace
}  // namespace nearjoin
