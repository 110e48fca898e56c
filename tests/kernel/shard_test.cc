// Edges and known traps of exact search, one at a time.
#include <gmock/gmock.h>

#include <cmath>
#include <format>
#include <numeric>
#include <random>

#include "base/error.h"
#include "kernel/brute_force.h"
#include "kernel/cases.h"
#include "kernel/target.h"

namespace nearjoin::cases {
namespace {

using testing::ElementsAre;

TEST(Shard, SizesAroundEveryTileEdge) {
  uint64_t seed = 0;
  const auto check = [&](size_t rows, size_t queries, uint32_t dims, uint32_t k) {
    SCOPED_TRACE(std::format("{} rows, {} queries, {} dims, k {}", rows, queries, dims, k));
    const Table base(Shape::kNoise, rows, dims, false, 0, ++seed);
    const Table asked(Shape::kNoise, queries, dims, false, 0, ++seed);
    ExpectBruteForce(InputFor(base, kMetrics[seed % 3]), {asked.matrix(), k});
  };
  for (const int nudge : {-1, 0, 1}) {
    for (const int rows : {2, 16, 32, 48, 64, 128, 256, 512, 4096, 8192}) {
      for (const uint32_t k : {1, 64, 65}) check(rows + nudge, 7, 12, k);
    }
    for (const int dims : {2, 4, 8, 16, 64, 128, 256, 8191}) check(300, 7, dims + nudge, 5);
    for (const int queries : {2, 4, 6, 12, 96, 512, 1024}) check(100, queries + nudge, 5, 3);
  }
}

TEST(Shard, TheLargestKAndMore) {
  const Table base(Shape::kClusters, 30000, 16, false, 1, 2);
  const Table queries(Shape::kClusters, 9, 16, false, 1, 3);
  EXPECT_EQ(ExpectBruteForce(InputFor(base, Metric::kCosine), {queries.matrix(), 10000}).rows.size(), 90000);
  EXPECT_EQ(ExpectBruteForce(InputFor(base, Metric::kL2), {queries.matrix(), 40000}).rows.size(), 270000);
}

TEST(Shard, ManyQueriesThatShareTheirRows) {
  const Table base(Shape::kNoise, 1200, 400, true, 0, 1);
  const Table queries(Shape::kNoise, 90, 400, false, 0, 2);
  ExpectBruteForce(InputFor(base, Metric::kDot), {queries.matrix(), 300});
}

TEST(Shard, FewerRowsThanK) {
  for (const size_t rows : {0, 3}) {
    for (const size_t count : {0, 19, 20, 1000}) {
      const Table base(Shape::kNoise, rows, 4, false, 0, 1);
      const Table queries(Shape::kNoise, count, 4, false, 0, 2);
      EXPECT_EQ(ExpectBruteForce(InputFor(base, Metric::kL2), {queries.matrix(), 10}).rows.size(),
                rows * count);
    }
  }
}

TEST(Shard, DistancesSurviveALargeOffset) {
  constexpr uint32_t kDims = 256;
  for (const double offset : {1e4, 1e6}) {
    std::vector<double> rows;
    const auto add_row = [&](double x, double y) {
      rows.insert(rows.end(), {offset + x, offset + y});
      rows.resize(rows.size() + kDims - 2, offset);
    };
    for (const auto& [x, y] : {std::pair(100, 100), {4, 6}, {1, 2}, {0, 0}}) add_row(x, y);
    for (int far = 0; far < 60; ++far) add_row(200 + far, 0);
    const Table base(rows, kDims, false);
    const Table query(std::vector<double>(kDims, offset), kDims, false);
    const Hits hits = ExpectBruteForce(InputFor(base, Metric::kL2), {query.matrix(), 4});
    EXPECT_THAT(hits.merits, ElementsAre(0, -std::sqrt(5), -std::sqrt(52), -std::sqrt(20000)));
  }
}

TEST(Shard, AZeroRowHasCosineZero) {
  const Table base({1, 0, 0, 0, 0.9, 0.1}, 2, false);
  const Table query({1, 0}, 2, false);
  const Hits hits = ExpectBruteForce(InputFor(base, Metric::kCosine), {query.matrix(), 3});
  EXPECT_THAT(hits.rows, ElementsAre(0, 2, 1));
  EXPECT_EQ(hits.merits.back(), 0);
}

TEST(Shard, AZeroRowHasCosineZeroWithTheLongestQuery) {
  const Table base({0, 0, 1e-150, 0, 1e150, 0}, 2, true);
  const Table query({1e150, 0}, 2, true);
  const Hits hits = ExpectBruteForce(InputFor(base, Metric::kCosine), {query.matrix(), 3});
  EXPECT_EQ(hits.merits.back(), 0);
}

TEST(Shard, ACopyHasCosineOneAtEveryMagnitude) {
  for (const Shape shape : {Shape::kNoise, Shape::kAllMagnitudes, Shape::kTiny, Shape::kHuge}) {
    for (const bool is_double : {false, true}) {
      const Table table(shape, 300, 37, is_double, 0, 1);
      const std::vector<double> ones(300, 1.0);
      const Hits hits = ExpectBruteForce(InputFor(table, Metric::kCosine), {table.matrix(), 1, ones});
      EXPECT_EQ(hits.merits, ones);
    }
  }
}

TEST(Shard, TiesOnAGridFollowTheRowOrder) {
  std::vector<double> grid;
  for (int x = 0; x < 10; ++x) {
    for (int y = 0; y < 10; ++y) grid.insert(grid.end(), {1.0 * x, 1.0 * y});
  }
  const Table table(grid, 2, false);
  ShardInput input = InputFor(table, Metric::kL2);
  input.row_before = std::greater<>();
  const Hits hits = ExpectBruteForce(input, {table.matrix().Slice(55, 1), 3});
  EXPECT_THAT(hits.rows, ElementsAre(55, 65, 56));
}

// Random errors cancel, so they test a bound only loosely. Here every value rounds the same way, on both
// sides, and the floor is exactly the k-th merit.
TEST(Shard, RoundingErrorsThatAllPointOneWay) {
  std::mt19937_64 random(1);
  for (const uint32_t dims : {8, 64, 200}) {
    for (const double error : {0.499, -0.499}) {
      const auto draw = [&](size_t rows) {
        std::vector<double> values(2 * rows * dims);
        for (size_t i = 0; i < rows * dims; ++i) {
          values[i] = i % dims == 0 ? 127 : 120 + random() % 6 + error;
          // With their opposites, the rows have their centre at zero.
          values[rows * dims + i] = -values[i];
        }
        return Table(values, dims, false);
      };
      const Table base = draw(200);
      const Table queries = draw(10);
      ShardInput input = InputFor(base, Metric::kDot);
      Search search{queries.matrix(), 30};
      const Hits hits = ExpectBruteForce(input, search);
      std::vector<double> floors;
      for (size_t query = 1; query < hits.offsets.size(); ++query)
        floors.push_back(hits.merits[hits.offsets[query] - 1]);
      search.floors = floors;
      ExpectSame(ExpectBruteForce(input, search), hits);
      input.force_staircase = true;
      ExpectSame(ExpectBruteForce(input, search), hits);
    }
  }
}

// A prefix says nothing here: each query's match differs from the other rows only in the weakest dimension.
TEST(Shard, MatchesHiddenBeyondEveryPrefix) {
  constexpr uint32_t kDims = 32;
  const Table bulk(Shape::kClusters, 20000, kDims, true, 1, 2);
  std::vector<double> rows;
  std::vector<double> queries;
  for (size_t row = 0; row < bulk.matrix().rows; ++row) {
    std::vector<double> values = brute_force::Row(bulk.matrix(), row);
    values.back() = row % 1000 == 0 ? 2 : 0;
    rows.insert(rows.end(), values.begin(), values.end());
    if (row % 1000 != 1) continue;
    values.back() = 3;
    queries.insert(queries.end(), values.begin(), values.end());
  }
  const Table base(rows, kDims, false);
  const Table asked(queries, kDims, false);
  for (const Metric metric : kMetrics) ExpectBruteForce(InputFor(base, metric), {asked.matrix(), 2});
}

TEST(Shard, StorageTypeChangesNoBit) {
  const Table narrow(Shape::kNoise, 500, 37, false, 0, 1);
  const auto* values = static_cast<const float*>(narrow.matrix().data);
  const Table wide({values, values + 500 * 37}, 37, true);
  for (const Metric metric : kMetrics) {
    ExpectSame(ExpectBruteForce(InputFor(narrow, metric), {narrow.matrix().Slice(0, 20), 9}),
               ExpectBruteForce(InputFor(wide, metric), {wide.matrix().Slice(0, 20), 9}));
  }
}

TEST(Shard, OverlappingSearchesOfAnySizeAgree) {
  const Table base(Shape::kManyZeros, 20000, 16, false, 0, 1);
  const Table queries(Shape::kManyZeros, 1024, 16, false, 0, 2);
  Pool pool(4);
  const Shard shard(InputFor(base, Metric::kCosine), pool);
  std::vector<Hits> hits(17);
  pool.ParallelFor(hits.size(), [&](size_t i) {
    hits[i] = shard.Find({i == 0 ? queries.matrix() : queries.matrix().Slice(i, 1), 5}, pool);
  });
  for (size_t i = 1; i < hits.size(); ++i) {
    EXPECT_THAT(hits[i].rows, testing::ElementsAreArray(&hits[0].rows[5 * i], 5));
    EXPECT_THAT(hits[i].merits, testing::ElementsAreArray(&hits[0].merits[5 * i], 5));
  }
}

TEST(Shard, StaysRightAfterGuessesHaveFailed) {
  const Table base(Shape::kNoise, 3000, 24, false, 0, 1);
  const Table queries(Shape::kNoise, 50, 24, false, 0, 2);
  const ShardInput input = InputFor(base, Metric::kL2);
  Pool pool;
  const Shard shard(input, pool);
  const Search plain{queries.matrix(), 10};
  Search most_excluded = plain;
  most_excluded.excluded = [](uint32_t, uint32_t row) { return row % 100 != 0; };
  for (const Search& search : {most_excluded, plain, most_excluded}) {
    ExpectSame(shard.Find(search, pool), brute_force::Find(input, search));
  }
}

TEST(Target, AnUnknownNameIsRefusedWithTheChoices) {
  EXPECT_EQ(SupportedTargets().back(), "portable");
  EXPECT_THAT([] { ForceTarget("mmx"); },
              testing::Throws<Error>(testing::Property(&Error::hint, testing::HasSubstr("portable"))));
}

}  // namespace
}  // namespace nearjoin::cases
