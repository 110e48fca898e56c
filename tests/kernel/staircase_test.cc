// Data on which each of the staircase's bounds is nearly tight, and its choice of where to run.
#include <cmath>
#include <format>
#include <numeric>
#include <random>

#include "base/hash.h"
#include "kernel/brute_force.h"
#include "kernel/cases.h"
#include "kernel/prepare/common_spaces.h"
#include "kernel/scan/finder.h"
#include "kernel/scan/query_memo.h"
#include "kernel/target.h"

namespace nearjoin::cases {
namespace {

// With each floor exactly at the k-th merit, no query has a home, and a bound that is too low loses a hit.
void ExpectAtFinalFloors(const Table& base, const Table& queries, Metric metric, uint32_t k) {
  SCOPED_TRACE(std::format("metric {}", static_cast<int>(metric)));
  ShardInput input = InputFor(base, metric);
  input.force_staircase = true;
  Search search{queries.matrix(), k};
  const Hits hits = brute_force::Find(input, search);
  std::vector<double> floors;
  for (size_t query = 1; query < hits.offsets.size(); ++query)
    floors.push_back(hits.merits[hits.offsets[query] - 1]);
  search.floors = floors;
  ExpectSame(ExpectBruteForce(input, search), hits);
}

// Its spectrum decays. Tables with one `world` have one centre.
Table Cluster(size_t rows, uint32_t dims, double spread, uint64_t world, uint64_t seed) {
  const auto draw = [](size_t count, uint64_t start) {
    std::mt19937_64 random(start);
    std::normal_distribution<double> normal;
    std::vector<double> values(count);
    for (double& value : values) value = normal(random);
    return values;
  };
  const std::vector<double> centre = draw(dims, world);
  std::vector<double> values = draw(rows * dims, Hash(world, seed));
  for (size_t i = 0; i < values.size(); ++i)
    values[i] = (centre[i % dims] + spread * values[i]) / std::sqrt(1 + static_cast<double>(i % dims) / 4);
  return {values, dims, false};
}

// Points on a line lose nothing by projection, and their tails are parallel.
TEST(Staircase, PointsOnALine) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> uniform;
  for (const uint32_t dims : {1, 2, 24, 70}) {
    for (const double gap : {0.0, 0.7, 5.0}) {
      const auto draw = [&](size_t rows, double start) {
        std::vector<double> values;
        for (size_t row = 0; row < rows; ++row) {
          const double place = start + uniform(random);
          for (uint32_t dim = 0; dim < dims; ++dim) values.push_back(dim == 1 ? 30 : place / (1 + dim % 3));
        }
        return Table(values, dims, false);
      };
      const Table base = draw(900, 0);
      const Table queries = draw(100, gap);
      for (const Metric metric : kMetrics) ExpectAtFinalFloors(base, queries, metric, 3);
    }
  }
}

// Both sides are even around their centres, so the radii leave no room: only the two ends reach the floor.
TEST(Staircase, GroupsThatJustTouch) {
  for (const uint32_t dims : {1, 40}) {
    const auto draw = [&](size_t rows, double start) {
      std::vector<double> values(rows * dims);
      for (size_t row = 0; row < rows; ++row)
        std::fill_n(&values[row * dims], dims, start + static_cast<double>(row) / (rows - 1));
      return Table(values, dims, false);
    };
    for (const double gap : {1.001, 1.5, 40.0}) {
      const Table base = draw(255, 0);
      const Table queries = draw(85, gap);
      ShardInput input = InputFor(base, Metric::kL2);
      input.force_staircase = true;
      Search search{queries.matrix(), 1};
      std::vector<double> floors(85, brute_force::Find(input, search).merits.front());
      floors.back() /= 2;  // Equal floors would be taken for a threshold, and get homes.
      search.floors = floors;
      EXPECT_EQ(ExpectBruteForce(input, search).rows, std::vector<uint32_t>{254});
    }
  }
}

// All rows of the band pass for one query, which are more than can be offered at once.
TEST(Staircase, OneLowFloorAmongHighOnes) {
  const Table base = Cluster(4000, 20, 1, 1, 1);
  const Table queries = Cluster(900, 20, 1, 1, 2);
  ShardInput input = InputFor(base, Metric::kCosine);
  input.force_staircase = true;
  std::vector<double> floors(900, 0.9999);
  floors[450] = -1;
  EXPECT_EQ(ExpectBruteForce(input, {queries.matrix(), 3000, floors}).rows.size(), 3000);
}

// A query's match is nearly its copy, so their tails are parallel. The tails hold half of the energy.
TEST(Staircase, TailsThatAgree) {
  constexpr uint32_t kDims = 48;
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  std::vector<double> values(4000 * kDims);
  for (size_t i = 0; i < values.size(); ++i) values[i] = (i % kDims < 12 ? 1.8 : 1) * normal(random);
  const Table base(values, kDims, false);
  values.resize(300 * kDims);
  for (double& value : values) value += 0.01 * normal(random);
  for (const Metric metric : kMetrics) ExpectAtFinalFloors(base, {values, kDims, false}, metric, 1);
}

// Each query all but equals a row, and every value of the two rounds away from the other's.
TEST(Staircase, RoundingErrorsThatPartAPair) {
  const auto draw = [](double fraction) {
    constexpr uint32_t kDims = 255;
    constexpr size_t kHalf = 100 * kDims;
    std::vector<double> values(2 * kHalf);
    for (size_t i = 0; i < kHalf; ++i) {
      const size_t dim = i % kDims;
      const auto whole = static_cast<double>(Hash((dim + 1) / 2, i / kDims) % 3);
      values[i] = dim == 0 ? 127 : fraction + (dim % 2 == 0 ? whole : -1 - whole);
      values[kHalf + i] = -values[i];
    }
    return Table(values, kDims, false);
  };
  ExpectAtFinalFloors(draw(0.501), draw(0.499), Metric::kL2, 1);
}

// Both sides are centred at zero with a scale of 1, and all values round the same way.
TEST(Staircase, RoundingErrorsThatAllPointOneWay) {
  std::mt19937_64 random(1);
  for (const double error : {0.499, -0.499}) {
    const auto draw = [&](size_t pairs) {
      constexpr uint32_t kDims = 12;
      std::vector<double> values(2 * pairs * kDims);
      for (size_t i = 0; i < pairs * kDims; ++i) {
        values[i] = i % kDims == 0 ? 127 : 120 + random() % 6 + error;
        values[pairs * kDims + i] = -values[i];
      }
      return Table(values, kDims, false);
    };
    const Table base = draw(200);
    const Table queries = draw(10);
    for (const Metric metric : {Metric::kDot, Metric::kL2}) ExpectAtFinalFloors(base, queries, metric, 30);
  }
}

TEST(Staircase, ManyGroupsAndBatches) {
  for (const Shape shape : {Shape::kClusters, Shape::kHalfIdentical}) {
    const Table base(shape, 700, 5, false, 1, 2);
    const Table queries(shape, 10000, 5, false, 1, 3);
    ExpectAtFinalFloors(base, queries, Metric::kL2, 2);
  }
}

TEST(Staircase, TheLongestVectors) {
  const Table base(Shape::kFewValues, 300, kMaxDims, false, 1, 2);
  const Table queries(Shape::kFewValues, 13, kMaxDims, false, 1, 3);
  ExpectAtFinalFloors(base, queries, Metric::kDot, 2);
}

// The queries are prepared for the first shard. The last has rows of another shape.
TEST(Staircase, ShardsWithOneSpaceShareTheirQueries) {
  size_t adopted = 0;
  for (int shape = 0; shape < static_cast<int>(Shape::kCount); ++shape) {
    for (const Metric metric : kMetrics) {
      SCOPED_TRACE(std::format("shape {}, metric {}", shape, static_cast<int>(metric)));
      const Table queries(static_cast<Shape>(shape), 60, 24, false, 1, 9);
      const std::vector<double> floors(60, -1e300);
      Pool pool;
      kernel::CommonSpaces spaces;
      kernel::QueryMemo memo;
      std::vector<std::shared_ptr<const kernel::Space>> chosen;
      for (const int own : {shape, shape, (shape + 1) % static_cast<int>(Shape::kCount)}) {
        const Table base(static_cast<Shape>(own), 2000, 24, false, 1, chosen.size());
        ShardInput input = InputFor(base, metric);
        input.force_staircase = true;
        input.common_spaces = &spaces;
        const kernel::PreparedShard shard(input, pool);
        chosen.push_back(shard.common_space);
        const Search search{.queries = queries.matrix(), .k = 3, .floors = floors, .memo = &memo};
        kernel::HitTable table(60, 3, kernel::Filling::kDense, /*capped=*/false, pool);
        const uint64_t pairs = kernel::FindBest(shard, search, table.room(), pool).pairs;
        ExpectSame(std::move(table).Finish(pairs), brute_force::Find(input, search));
      }
      adopted += chosen[0] == chosen[1] ? 1 : 0;
      if (static_cast<Shape>(shape) == Shape::kTiny && metric == Metric::kL2) EXPECT_NE(chosen[0], chosen[2]);
    }
  }
  EXPECT_GT(adopted, 20);
}

TEST(Staircase, AClusterTakesTheSpaceOfAnotherUnlessItIsTooTight) {
  Pool pool;
  kernel::CommonSpaces spaces;
  const auto space_of = [&](double spread, uint64_t world) {
    const Table base = Cluster(9000, 128, spread, world, 1);
    ShardInput input = InputFor(base, Metric::kCosine);
    input.force_staircase = true;
    input.common_spaces = &spaces;
    return kernel::PreparedShard(input, pool).common_space;
  };
  const auto first = space_of(0.5, 1);
  EXPECT_EQ(space_of(0.5, 2), first);
  EXPECT_EQ(space_of(0.15, 3), first);
  EXPECT_NE(space_of(0.001, 4), first);
}

// The best rows of far queries are the few at the near edge of a cell. Beyond their prefixes, they are
// picked from its panels.
TEST(Staircase, FarQueriesNeedFewRows) {
  for (const uint32_t dims : {7, 50, 130}) {
    for (const size_t rows : {61, 1001, 5003}) {
      const Table base = Cluster(rows, dims, 0.5, 1, 1);
      const Table queries = Cluster(70, dims, 0.2, 2, 2);
      for (const Metric metric : kMetrics) ExpectAtFinalFloors(base, queries, metric, 2);
    }
  }
}

TEST(Staircase, IsChosenForClustersAndNotForNoise) {
  const auto share_taken = [](double spread, uint32_t k = 5) {
    constexpr uint32_t kDims = 64;
    std::mt19937_64 random(1);
    std::normal_distribution<double> normal;
    std::vector<double> centres(16 * kDims);
    for (double& value : centres) value = normal(random);
    const auto draw = [&](size_t rows) {
      std::vector<double> values(rows * kDims);
      for (size_t i = 0; i < values.size(); ++i)
        values[i] = centres[i % centres.size()] + spread * normal(random);
      return Table(values, kDims, false);
    };
    const Table base = draw(100000);
    const Table queries = draw(4000);
    Pool pool;
    const kernel::PreparedShard shard(InputFor(base, Metric::kCosine), pool);
    kernel::HitTable table(4000, k, kernel::Filling::kDense, /*capped=*/false, pool);
    return kernel::FindBest(shard, {queries.matrix(), k}, table.room(), pool).by_staircase / 4000.0;
  };
  EXPECT_GT(share_taken(0.8), 0.7);
  if (SupportedTargets().front() == "amx") {
    // Its products are so quick that noise takes it too, unless suspects would be many.
    EXPECT_EQ(share_taken(100), 1);
    EXPECT_EQ(share_taken(100, 100), 0);
    ForceTarget("avx512-vnni");
  }
  EXPECT_EQ(share_taken(100), 0);
  ForceTarget(SupportedTargets().front());
}

TEST(Staircase, IsChosenForATightTenthAmongNoise) {
  constexpr uint32_t kDims = 64;
  constexpr size_t kQueries = 12000;
  std::mt19937_64 random(1);
  std::normal_distribution<double> normal;
  const auto draw = [&](size_t rows, size_t tight_every) {
    std::vector<double> values(rows * kDims);
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = i / kDims % tight_every == 0 ? 1 + 0.1 * normal(random) : normal(random);
    return Table(values, kDims, false);
  };
  const Table base = draw(100000, 100);
  const Table queries = draw(kQueries, 10);
  Pool pool;
  for (const auto& target : SupportedTargets()) {
    if (target == "amx") continue;  // There, noise takes it too.
    ForceTarget(target);
    const kernel::PreparedShard shard(InputFor(base, Metric::kCosine), pool);
    kernel::HitTable table(kQueries, 5, kernel::Filling::kDense, /*capped=*/false, pool);
    const size_t taken = kernel::FindBest(shard, {queries.matrix(), 5}, table.room(), pool).by_staircase;
    // Some of the tight queries share their groups with noise.
    EXPECT_GT(taken, 0) << target;
    EXPECT_LE(taken, kQueries / 10) << target;
  }
  ForceTarget(SupportedTargets().front());
}

}  // namespace
}  // namespace nearjoin::cases
