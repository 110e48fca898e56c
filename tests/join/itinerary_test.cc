#include "join/itinerary.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/arrow_status.h"
#include "base/count_up.h"
#include "exchange/batches.h"
#include "ivf/lists.h"

namespace nearjoin {
namespace {

// The sample's counts promise k rows only if the base is sorted into lists by the same rule.
TEST(Itinerary, SendsAShortQueryEverywhereEvenInAPlainJoin) {
  constexpr uint32_t kRows = 64;
  Pool pool;
  std::vector<float> values(2 * kRows);
  std::iota(values.begin(), values.end(), 1);
  const Rows rows{ToBatch({Unwrap(arrow::FixedSizeListArray::FromArrays(ToArray(values), 2)),
                           Cast(ToArray(CountUpTo(kRows)), arrow::uint64())})};
  const Lists lists = ivf::TrainLists(rows.vectors(), CountUpTo(kRows), /*count=*/4, /*choices=*/4,
                                      Metric::kL2, /*seed=*/0, pool);
  const auto probing = std::make_shared<Probing>();
  probing->mutable_rule()->mutable_limits()->resize(lists.spreads_size(), 0);
  probing->mutable_rule()->set_reach(0.1);
  const Broadcasts broadcasts{.tree = std::make_shared<CentroidTree>(lists.tree(), pool),
                              .probing = probing,
                              .router = std::make_shared<ivf::Router>(lists, Metric::kL2, 0)};
  Plan plan;
  plan.mutable_spec()->set_metric(JobSpec::L2);
  plan.mutable_approx()->set_lists(lists.spreads_size());
  plan.mutable_layout()->set_stripes(3);
  plan.mutable_layout()->set_passes(1);
  plan.mutable_layout()->set_span_rows(kRows);
  plan.add_steps()->set_kind(Step::SCORE);
  const auto itinerary =
      MakeItinerary({plan, plan.steps(0), broadcasts, MakePartition(plan, broadcasts), rows}, pool);

  Floors floors;
  floors.mutable_merits()->resize(kRows, 0);
  floors.set_merits(5, -INFINITY);
  std::vector<uint32_t> stripes;
  for (const Visit& visit : itinerary->RoundAt(itinerary->rounds() - 1, floors, pool).visits) {
    if (visit.subset->probes.size() > 0) continue;
    EXPECT_THAT(visit.subset->Members(kRows), testing::ElementsAre(5));
    stripes.push_back(visit.stripe);
  }
  EXPECT_THAT(stripes, testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace nearjoin
