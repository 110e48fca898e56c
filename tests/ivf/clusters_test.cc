#include "ivf/clusters.h"

#include <gmock/gmock.h>

#include <array>

namespace nearjoin::ivf {
namespace {

constexpr uint32_t kQueries = 600;
constexpr uint32_t kLinked = 16;

// The first queries each have a neighbour in the next one's list, and so many of them miss it. Each query
// also probes the lists of `others` more. Returns the first query's limit, which was 1.
double LimitOfLinked(uint32_t missing, uint32_t others) {
  Lists lists;
  lists.mutable_spreads()->resize(5 * kQueries, 1);
  Ragged<double> priorities;
  Ragged<uint32_t> homes;
  Ragged<uint32_t> probes;
  for (uint32_t query = 0; query < kQueries; ++query) {
    priorities.Append(std::array{0.5, query < missing ? 50 : 0.5});
    homes.Append(std::array{query, query + 1 < kLinked ? query + 1 : query});
    std::vector<uint32_t> probed;
    for (uint32_t step = 0; step <= others; ++step) probed.push_back((query + step * kLinked) % kQueries);
    probes.Append(probed);
  }
  std::vector<double> limits(lists.spreads_size(), 1);
  RaiseLimitsForClusters(lists, priorities, homes, probes, /*recall=*/0.95, limits);
  return limits[0];
}

TEST(Clusters, AChainAmongManyOtherQueriesIsRaisedOnlyIfItClearlyFallsShort) {
  EXPECT_EQ(LimitOfLinked(/*missing=*/2, /*others=*/5), 1);
  EXPECT_EQ(LimitOfLinked(/*missing=*/12, /*others=*/5), 50);
  EXPECT_EQ(LimitOfLinked(/*missing=*/2, /*others=*/0), 50);
}

}  // namespace
}  // namespace nearjoin::ivf
