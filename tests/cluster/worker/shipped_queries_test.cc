#include "cluster/worker/shipped_queries.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

std::shared_ptr<ShippedQueries> Arrive(RecentSpans& spans, uint64_t span, std::string queries = "") {
  Tile tile;
  tile.set_span(span);
  tile.set_queries(std::move(queries));
  return spans.QueriesOf(tile, 2);
}

TEST(RecentSpans, ATileWithoutQueriesFindsThoseOfTheLatestSpans) {
  RecentSpans spans;
  const auto first = Arrive(spans, 1, "first");
  Arrive(spans, 2, "second");
  Arrive(spans, 0, "part of a span, which is not kept");
  EXPECT_EQ(Arrive(spans, 1), first);
  Arrive(spans, 3, "third");
  EXPECT_EQ(Arrive(spans, 2), nullptr);
  EXPECT_EQ(Arrive(spans, 1), first);
}

TEST(RecentSpans, QueriesThatAreSentAgainReplaceDamagedOnes) {
  const Batch rows = ToBatch({ToArray(std::vector<uint64_t>{7})});
  RecentSpans spans;
  EXPECT_EQ(Arrive(spans, 1, "damaged on the way")->Unseal(5), nullptr);
  EXPECT_EQ(Arrive(spans, 1)->Unseal(5), nullptr);
  Arrive(spans, 1, SealBatch(rows, 5));
  EXPECT_TRUE(Arrive(spans, 1)->Unseal(5)->Equals(*rows));
}

}  // namespace
}  // namespace nearjoin
