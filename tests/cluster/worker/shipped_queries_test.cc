#include "cluster/worker/shipped_queries.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

std::shared_ptr<ShippedQueries> Arrive(RecentQueries& recent, uint64_t name, std::string queries = "") {
  Tile tile;
  tile.set_queries_name(name);
  tile.set_queries(std::move(queries));
  return recent.Of(tile, 2);
}

TEST(RecentQueries, ATileWithoutQueriesFindsThemAmongTheLatest) {
  RecentQueries recent;
  const auto first = Arrive(recent, 1, "first");
  Arrive(recent, 2, "second");
  Arrive(recent, 0, "these have no name");
  EXPECT_EQ(Arrive(recent, 1), first);
  Arrive(recent, 3, "third");
  EXPECT_EQ(Arrive(recent, 2), nullptr);
  EXPECT_EQ(Arrive(recent, 1), first);
}

TEST(RecentQueries, QueriesThatAreSentAgainReplaceDamagedOnes) {
  const Batch rows = ToBatch({ToArray(std::vector<uint64_t>{7})});
  RecentQueries recent;
  EXPECT_EQ(Arrive(recent, 1, "damaged on the way")->Unseal(5), nullptr);
  EXPECT_EQ(Arrive(recent, 1)->Unseal(5), nullptr);
  Arrive(recent, 1, SealBatch(rows, 5));
  EXPECT_TRUE(Arrive(recent, 1)->Unseal(5)->Equals(*rows));
}

}  // namespace
}  // namespace nearjoin
