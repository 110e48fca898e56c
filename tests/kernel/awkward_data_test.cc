// Data that a filter can hardly part gets the right answer without a float64 score for most pairs.
#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "base/hash.h"
#include "kernel/brute_force.h"
#include "kernel/cases.h"
#include "kernel/scan/finder.h"
#include "kernel/scan/repeats.h"

namespace nearjoin::cases {
namespace {

constexpr size_t kRows = 40000;
constexpr size_t kQueries = 24;
constexpr uint32_t kDims = 32;

// Normal values, each passed through change(value, row, dim).
Table Noise(size_t rows, uint32_t dims, const std::function<double(double, size_t, uint32_t)>& change) {
  std::mt19937_64 random(rows);
  std::normal_distribution<double> normal;
  std::vector<double> values(rows * dims);
  for (size_t i = 0; i < values.size(); ++i) values[i] = change(normal(random), i / dims, i % dims);
  return {values, dims, false};
}

Table Plain(size_t rows, uint32_t dims = kDims) { return {Shape::kNoise, rows, dims, false, 0, rows}; }

uint64_t Rescored(const ShardInput& input, const Search& search) {
  Pool pool;
  kernel::HitTable table(search.queries.rows, search.k, kernel::Filling::kDense, /*capped=*/false, pool);
  return kernel::FindBest(kernel::PreparedShard(input, pool), search, table.room(), pool).rescored;
}

// Both where the rows are clustered and where they are not.
void ExpectFewScores(const Table& base, const Table& queries, Metric metric, uint32_t k = 10) {
  for (const uint64_t expected_queries : {uint64_t{1000}, kManyQueries}) {
    const ShardInput input = InputFor(base, metric, expected_queries);
    const Search search{queries.matrix(), k};
    const Hits hits = ExpectBruteForce(input, search);
    EXPECT_LT(Rescored(input, search), hits.pairs / 20);
  }
}

TEST(AwkwardData, QueriesFarBeyondEveryRow) {
  for (const double factor : {40.0, 1e6, 1e8}) {
    ExpectFewScores(Plain(kRows),
                    Noise(kQueries, kDims, [&](double value, size_t, uint32_t) { return factor * value; }),
                    Metric::kL2);
  }
}

TEST(AwkwardData, NearDuplicates) {
  const auto nudge = [](double value, size_t, uint32_t dim) { return std::cos(dim) + 1e-6 * value; };
  ExpectFewScores(Noise(kRows, kDims, nudge), Noise(kQueries, kDims, nudge), Metric::kCosine);
}

TEST(AwkwardData, NearDuplicatesAmongOtherRows) {
  const auto nudge = [](double value, size_t row, uint32_t dim) {
    return std::cos(dim) + (row % 64 == 63 ? 0.5 : 1e-3) * value;
  };
  const Table base = Noise(kRows, kDims, nudge);
  const Table queries = Noise(kQueries, kDims, nudge);
  for (const Metric metric : {Metric::kCosine, Metric::kL2}) {
    const ShardInput input = InputFor(base, metric);
    const Search search{queries.matrix(), 10};
    const Hits hits = ExpectBruteForce(input, search);
    EXPECT_LT(Rescored(input, search), hits.pairs / 20);
  }
}

TEST(AwkwardData, MassesOfRowsAtCosineOne) {
  ExpectFewScores(Plain(4 * kRows, 1), Plain(kQueries, 1), Metric::kCosine);
}

TEST(AwkwardData, NoDimensionInCommon) {
  const Table base =
      Noise(kRows, kDims, [](double value, size_t, uint32_t dim) { return dim < 16 ? value : 0; });
  const Table queries =
      Noise(kQueries, kDims, [](double value, size_t, uint32_t dim) { return dim < 16 ? 0 : value; });
  for (const Metric metric : {Metric::kCosine, Metric::kDot}) ExpectFewScores(base, queries, metric);
}

TEST(AwkwardData, FewerThanKRowsAboveZero) {
  const auto rare = [](double value, size_t, uint32_t) { return std::abs(value) > 2.7 ? value : 0; };
  for (const Metric metric : {Metric::kCosine, Metric::kDot}) {
    ExpectFewScores(Noise(kRows / 4, 150, rare),
                    Noise(kQueries, 150,
                          [](double value, size_t row, uint32_t dim) { return dim == 6 * row ? value : 0; }),
                    metric, 100);
  }
}

TEST(AwkwardData, MostRowsAreTiny) {
  const Table base = Noise(
      kRows, kDims, [](double value, size_t row, uint32_t) { return row % 10 < 7 ? 1e-12 * value : value; });
  ExpectFewScores(base, Plain(kQueries), Metric::kDot);
}

TEST(AwkwardData, OneHugeFeatureUnderDot) {
  const auto raised = [](double value, size_t, uint32_t dim) { return dim == 3 ? value + 1e6 : value; };
  const Table base = Noise(kRows, kDims, raised);
  ExpectFewScores(base, Plain(kQueries), Metric::kDot);
  ExpectFewScores(base, Noise(kQueries, kDims, raised), Metric::kDot);
}

TEST(AwkwardData, Sentinels) {
  const Table base = Noise(kRows, kDims, [](double value, size_t row, uint32_t dim) {
    return row % 997 == dim * 30 && dim < 3 ? -9999 : value;
  });
  ExpectFewScores(base, Plain(kQueries), Metric::kL2);
}

TEST(AwkwardData, EqualQueriesAreAskedOnce) {
  const Table base = Plain(2000);
  const Table queries =
      Noise(90, kDims, [](double value, size_t row, uint32_t) { return row % 3 == 0 ? value : 0; });
  std::vector<double> floors(90, -100);
  for (size_t query = 0; query < 90; query += 2) floors[query] = -3.9;
  Search search{queries.matrix(), 50};
  EXPECT_EQ(kernel::Repeats::Of(search)->Distinct().queries.rows, 31);
  ExpectBruteForce(InputFor(base, Metric::kL2), search);
  search.floors = floors;
  EXPECT_EQ(kernel::Repeats::Of(search)->Distinct().queries.rows, 32);
  ExpectBruteForce(InputFor(base, Metric::kL2), search);
  // Of its hits, a query then excludes none, one or several.
  search.excluded = [](uint32_t query, uint32_t row) { return Hash(query, row) % 9 == 0; };
  EXPECT_EQ(kernel::Repeats::Of(search)->Distinct().queries.rows, 32);
  for (const Metric metric : kMetrics) ExpectBruteForce(InputFor(base, metric), search);
}

TEST(AwkwardData, AThresholdWithALargeK) {
  const Table base(Shape::kClusters, 20000, kDims, false, 1, 2);
  const Table queries(Shape::kClusters, 100, kDims, false, 1, 3);
  const std::vector<double> floors(100, 0.93);
  ShardInput input = InputFor(base, Metric::kCosine);
  input.expected_k = 5000;
  input.expected_threshold = floors[0];
  EXPECT_GT(ExpectBruteForce(input, {queries.matrix(), 5000, floors}).rows.size(), 100);
  Pool pool;
  EXPECT_FALSE(kernel::PreparedShard(input, pool).space.wide());
}

// Each query excludes its nearest rows, of which some have a copy that it does not exclude.
TEST(AwkwardData, ExcludedRowsAreNotScored) {
  constexpr uint32_t kExcluded = 300;
  const Table base = Noise(kRows, 8, [](double value, size_t row, uint32_t dim) {
    return row % 50 == 0 ? std::sin(row / 100 * (dim + 1)) : value;
  });
  const Table queries = Plain(100, 8);
  for (const bool staircase : {false, true}) {
    ShardInput input = InputFor(base, Metric::kL2);
    input.force_staircase = staircase;
    const Hits nearest = brute_force::Find(input, {queries.matrix(), kExcluded});
    Search search{queries.matrix(), 10};
    search.excluded = [&](uint32_t query, uint32_t row) {
      return row % 100 != 0 &&
             std::ranges::count(std::span(nearest.rows).subspan(query * kExcluded, kExcluded), row) > 0;
    };
    ExpectBruteForce(input, search);
    EXPECT_LT(Rescored(input, search), 100 * kExcluded / 3);
  }
}

}  // namespace
}  // namespace nearjoin::cases
