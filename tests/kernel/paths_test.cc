// Each special path equals brute force at the size that turns it on, alone and in the company of others.
#include <algorithm>
#include <cmath>
#include <format>
#include <functional>
#include <random>

#include "base/count_up.h"
#include "base/hash.h"
#include "base/ragged.h"
#include "kernel/brute_force.h"
#include "kernel/cases.h"
#include "kernel/prepare/query_points.h"
#include "kernel/scan/finder.h"
#include "kernel/scan/repeats.h"
#include "kernel/scan/scanner.h"
#include "kernel/target.h"
#include "kernel/trial.h"

namespace nearjoin::cases {
namespace {

using kernel::PreparedShard;
using kernel::QueryFacts;

// What shows the paths that a search took.
struct Trace {
  const PreparedShard& shard;
  const Search& search;
  kernel::SearchCounts counts;
  const ShardInput& input;

  size_t CountQueries(const std::function<bool(const QueryFacts&)>& has) const {
    Pool pool;
    const kernel::QueryPoints points(search.queries, shard.space, shard.packed.longest, /*encode=*/false,
                                     pool);
    return std::ranges::count_if(points.facts.Span(0, points.size()), has);
  }
  bool TiesAtZero() const {
    return shard.supports.sparse() && shard.supports.OfQuery(search.queries) != kernel::kFullSupport;
  }
  bool IsRepacked() const {
    return shard.space.wide() && !kernel::Preparation::For(input, shard.base, 1).wide;
  }
};
using Expectation = std::function<void(const Trace&)>;

Pool& Threads() {
  static Pool pool(2);
  return pool;
}

// Brute force answers this many queries, from the start and from the end. The targets must agree on all.
constexpr size_t kCheckedQueries = 12;

void ExpectPartRight(const ShardInput& input, const Search& search, const Hits& hits, size_t first) {
  const size_t count = std::min(kCheckedQueries, search.queries.rows - first);
  Search part{search.queries.Slice(first, count), search.k};
  if (!search.floors.empty()) part.floors = search.floors.subspan(first, count);
  if (!search.probes.offsets.empty())
    part.probes = {search.probes.offsets.subspan(first, count + 1), search.probes.lists};
  part.excluded = [&](uint32_t query, uint32_t row) {
    return (search.excluded && search.excluded(first + query, row)) ||
           (!input.twins.empty() && input.twins[row].is_original);
  };
  const Hits expected = brute_force::Find(input, part);
  Hits found{
      .rows = {&hits.rows.data()[hits.offsets[first]], &hits.rows.data()[hits.offsets[first + count]]},
      .merits = {&hits.merits.data()[hits.offsets[first]], &hits.merits.data()[hits.offsets[first + count]]},
      .pairs = expected.pairs};
  for (size_t query = 0; query <= count; ++query)
    found.offsets.push_back(hits.offsets[first + query] - hits.offsets[first]);
  ExpectSame(found, expected);
}

// The paths are judged on the best target only, since the estimates that choose some differ between targets.
Hits ExpectRight(const ShardInput& input, const Search& search, const Expectation& expect_paths) {
  Hits hits = Shard(input, Threads()).Find(search, Threads());
  ExpectPartRight(input, search, hits, 0);
  ExpectPartRight(input, search, hits, search.queries.rows - std::min(kCheckedQueries, search.queries.rows));
  Pool this_thread;
  for (size_t turn = 0; const std::string& target : SupportedTargets()) {
    SCOPED_TRACE(target);
    ForceTarget(target);
    Pool& pool = turn % 2 == 0 ? this_thread : Threads();
    const auto shard = kernel::Prepare(input, pool);
    kernel::HitTable table(search.queries.rows, search.k, kernel::Filling::kDense, /*capped=*/false, pool);
    const kernel::SearchCounts counts = kernel::FindBest(*shard, search, table.room(), pool);
    ExpectSame(std::move(table).Finish(hits.pairs), hits);
    if (turn++ == 0 && expect_paths) expect_paths({*shard, search, counts, input});
  }
  ForceTarget(SupportedTargets().front());
  return hits;
}

Table Changed(const Table& table, const std::function<double(double, size_t, uint32_t)>& change) {
  const Matrix matrix = table.matrix();
  std::vector<double> values;
  for (size_t row = 0; row < matrix.rows; ++row) {
    for (uint32_t dim = 0; const double value : brute_force::Row(matrix, row))
      values.push_back(change(value, row, dim++));
  }
  return {values, matrix.dims, matrix.is_double};
}

// Searches as given. Then again with values on scratch, exclusions and floors, and with queries that are
// zero, sparse, far away or too long for the filter.
void ExpectAloneAndInCompany(const Table& base, ShardInput input, const Table& queries, uint32_t k,
                             const Expectation& expect_paths) {
  SCOPED_TRACE(std::format("metric {}, {} dims", static_cast<int>(input.metric), base.matrix().dims));
  input.expected_k = k;
  const Hits alone = ExpectRight(input, {queries.matrix(), k}, expect_paths);

  SCOPED_TRACE("in company");
  const Table odd = Changed(queries, [](double value, size_t row, uint32_t dim) {
    return row == 1 ? 0 : row == 2 && dim > 0 ? 0 : row == 3 ? 1e4 * value : row == 4 ? 1e12 * value : value;
  });
  std::vector<double> floors(odd.matrix().rows, -INFINITY);
  for (size_t query = 6; query < floors.size(); query += 3) floors[query] = alone.merits[query * k + k / 2];
  input.fetch = [&](std::span<const uint32_t> rows, char* out) {
    for (const uint32_t row : rows)
      out = std::copy_n(static_cast<const char*>(base.matrix().Slice(row, 1).data), base.matrix().row_bytes(),
                        out);
  };
  // About half of the rows need no fetching, and the loan ends within the next.
  input.lend = [&](uint32_t piece) {
    const Matrix& rows = input.pieces[piece];
    return std::make_shared<std::string_view>(static_cast<const char*>(rows.data),
                                              rows.rows / 2 * rows.row_bytes() + 1);
  };
  ExpectRight(input,
              {.queries = odd.matrix(),
               .k = k,
               .floors = floors,
               .excluded = [](uint32_t query, uint32_t row) { return Hash(row, query) % 5 == 0; }},
              [](const Trace& trace) { EXPECT_FALSE(trace.shard.base.is_in_memory()); });
}

void ExpectOnShape(Shape shape, size_t rows, uint32_t dims, Metric metric, uint64_t expected_queries,
                   uint32_t k, const Expectation& expect_paths, size_t queries = 40) {
  const Table base(shape, rows, dims, false, 1, 2);
  ExpectAloneAndInCompany(base, InputFor(base, metric, expected_queries), {shape, queries, dims, false, 1, 3},
                          k, expect_paths);
}

// A 1 in two places of each row.
Table Tags(size_t rows, uint32_t dims, uint64_t seed) {
  std::vector<double> values(rows * dims);
  for (size_t i = 0; i < 2 * rows; ++i) values[i / 2 * dims + Hash(i, seed) % dims] = 1;
  return {values, dims, false};
}

TEST(Paths, WideCodes) {
  for (const Metric metric : kMetrics) {
    ExpectOnShape(Shape::kSparse, 50 * 100 / 8, 100, metric, 5000, 50, [](const Trace& trace) {
      EXPECT_TRUE(trace.shard.space.wide());
      EXPECT_FALSE(trace.IsRepacked());
    });
  }
}

TEST(Paths, ATrialThatKeepsTheNarrowCodes) {
  ExpectOnShape(Shape::kNoise, kernel::kMostTrialRows, 20, Metric::kCosine, 2000, 5, [](const Trace& trace) {
    EXPECT_TRUE(trace.shard.preparation.trial);
    EXPECT_FALSE(trace.shard.space.wide());
  });
}

// The trial's searches fill caches that go by packed row, and wide codes put the rows in other packed rows.
TEST(Paths, RepackingWithTiesAtZero) {
  for (const Metric metric : {Metric::kCosine, Metric::kDot}) {
    size_t repacked = 0;
    for (uint64_t seed = 0; seed < 4; ++seed) {
      const Table base = Tags(5000, 256, seed);
      ExpectAloneAndInCompany(base, InputFor(base, metric, 2000), Tags(30, 256, 100), 50,
                              [&](const Trace& trace) {
                                EXPECT_TRUE(trace.TiesAtZero());
                                repacked += trace.IsRepacked() ? 1 : 0;
                              });
    }
    EXPECT_GT(repacked, 0);
  }
}

TEST(Paths, RepackingWithCellsByKMeans) {
  // Each cell holds clumps whose rows 8 bits cannot tell apart.
  const auto clumps = [](size_t rows) {
    return Changed({Shape::kNoise, rows, 24, false, 1, rows}, [](double value, size_t row, uint32_t dim) {
      return static_cast<double>(Hash(row % 16, dim) % 100) + 0.02 * value;
    });
  };
  const Table base = clumps(9000);
  for (const Metric metric : kMetrics) {
    ExpectAloneAndInCompany(base, InputFor(base, metric, 2000), clumps(40), 10, [](const Trace& trace) {
      EXPECT_TRUE(trace.IsRepacked());
      EXPECT_TRUE(trace.shard.cell_map.tree());
    });
  }
}

TEST(Paths, CellsByKMeans) {
  for (const uint64_t queries : {1500, 500'000}) {
    ExpectOnShape(Shape::kClusters, 8193, 20, Metric::kCosine, queries, 3, [&](const Trace& trace) {
      EXPECT_TRUE(trace.shard.cell_map.tree());
      EXPECT_EQ(trace.shard.preparation.refine, queries == 500'000);
    });
  }
}

TEST(Paths, CellsByLength) {
  for (const Metric metric : {Metric::kDot, Metric::kL2}) {
    ExpectOnShape(Shape::kUnevenNorms, 2049, 20, metric, 200, 10, [](const Trace& trace) {
      EXPECT_TRUE(trace.shard.preparation.by_length);
      EXPECT_GT(trace.shard.cell_map.cells().size(), 1);
    });
  }
}

TEST(Paths, Rotation) {
  for (const Metric metric : kMetrics) {
    ExpectOnShape(Shape::kClusters, size_t{64} * 37, 37, metric, kManyQueries, 1,
                  [](const Trace& trace) { EXPECT_TRUE(trace.shard.space.rotates()); });
  }
}

TEST(Paths, ScreenByPrefix) {
  for (const Metric metric : kMetrics) {
    ExpectOnShape(Shape::kClusters, 12'000, 30, metric, 1999, 24,
                  [](const Trace& trace) { EXPECT_GT(trace.shard.space.prefixes().size(), 1); });
  }
}

TEST(Paths, StaircaseWithRotationScreenAndCellsByKMeans) {
  for (const Metric metric : {Metric::kCosine, Metric::kL2}) {
    ExpectOnShape(
        Shape::kClusters, 65'536, 40, metric, kManyQueries, 5,
        [](const Trace& trace) {
          EXPECT_GT(trace.counts.by_staircase, 0);
          EXPECT_TRUE(trace.shard.space.rotates());
          EXPECT_TRUE(trace.shard.cell_map.tree());
        },
        /*queries=*/4000);
  }
}

// Fewer than k rows share a dimension with any query. The larger base has a screen, and groups its queries.
TEST(Paths, TiesAtZero) {
  const Table queries = Changed({Shape::kNoise, 70, 40, false, 1, 3},
                                [](double value, size_t, uint32_t dim) { return dim < 30 ? 0 : value; });
  for (const size_t rows : {3000, 66'000}) {
    const Table base = Changed(
        {Shape::kNoise, rows, 40, false, 1, 2},
        [](double value, size_t row, uint32_t dim) { return dim < 30 || row % 5000 == 0 ? value : 0; });
    for (const Metric metric : {Metric::kCosine, Metric::kDot}) {
      ExpectAloneAndInCompany(base, InputFor(base, metric), queries, 20, [](const Trace& trace) {
        EXPECT_TRUE(trace.TiesAtZero());
        EXPECT_LT(trace.counts.rescored, trace.counts.pairs / 20);
      });
    }
  }
}

TEST(Paths, TiesAtOne) {
  ExpectOnShape(Shape::kNoise, 40'000, 1, Metric::kCosine, kManyQueries, 10,
                [](const Trace& trace) { EXPECT_GT(trace.counts.crowded_at_one, 0); });
}

TEST(Paths, RepeatedQueriesWithTiesAtZero) {
  const Table base = Tags(3000, 12, 1);
  ExpectAloneAndInCompany(base, InputFor(base, Metric::kDot), Tags(200, 12, 2), 20,
                          [](const Trace& trace) { EXPECT_TRUE(kernel::Repeats::Of(trace.search)); });
}

TEST(Paths, LiftedAndUnfilteredPoints) {
  const Table base = Changed({Shape::kNoise, 9000, 20, false, 1, 2}, [](double value, size_t row, uint32_t) {
    return row == 77 ? 1e20 * value : value;
  });
  const Table queries = Changed({Shape::kNoise, 40, 20, false, 1, 3}, [](double value, size_t row, uint32_t) {
    return row % 2 == 0 ? 100 * value : 1e12 * value;
  });
  ExpectAloneAndInCompany(base, InputFor(base, Metric::kL2), queries, 10, [](const Trace& trace) {
    EXPECT_GT(trace.CountQueries([](const QueryFacts& query) { return query.lift > 0; }), 0);
    EXPECT_GT(
        trace.CountQueries([](const QueryFacts& query) { return query.kind == QueryFacts::Kind::kTooLong; }),
        0);
    EXPECT_FALSE(std::ranges::all_of(trace.shard.packed.cells, &kernel::PackedCell::filtered));
  });
}

// Excluded rows raise a guessed floor too far, once the first queries have shown that exclusions are rare.
TEST(Paths, SecondSearch) {
  const Table base(Shape::kNoise, 3000, 24, false, 1, 2);
  const Table queries(Shape::kNoise, 700, 24, false, 1, 3);
  Search search{queries.matrix(), 10};
  search.excluded = [](uint32_t query, uint32_t row) {
    return query > 600 && query % 16 != 0 && row % 4 != 0;
  };
  for (const Metric metric : kMetrics) {
    ExpectRight(InputFor(base, metric), search,
                [](const Trace& trace) { EXPECT_GT(trace.counts.searched_again, 0); });
  }
}

TEST(Paths, SparseRoom) {
  const Table base(Shape::kNoise, 9000, 20, false, 1, 2);
  const Table queries(Shape::kNoise, 100, 20, false, 1, 3);
  std::vector<double> floors(100, 0.6);
  floors[2] = floors[97] = 0;
  ShardInput input = InputFor(base, Metric::kCosine);
  input.expected_k = 200;
  input.expected_threshold = 0;
  ExpectRight(input, {queries.matrix(), 200, floors}, [](const Trace& trace) {
    EXPECT_EQ(kernel::FillingFor(trace.search.k, trace.search.floors), kernel::Filling::kSparse);
  });
}

TEST(Paths, ScoringByStretch) {
  ExpectOnShape(
      Shape::kNoise, 6000, 200, Metric::kDot, 200, 400,
      [](const Trace& trace) { EXPECT_GT(trace.counts.by_stretch, 0); }, /*queries=*/100);
}

// A shard that can sieve pads its points further. Its exact searches bring as many queries to one cell as a
// task may have, and all are so close to the centre that they are rounded again around it.
TEST(Paths, FullTasksInASievingShardWhoseDimsArePadded) {
  for (const uint32_t dims : {257, 300, 400, 784, 1000}) {
    SCOPED_TRACE(std::format("{} dims", dims));
    const auto near_centre = [&](size_t rows, uint64_t seed) {
      return Changed({Shape::kNoise, rows, dims, false, 1, seed},
                     [](double value, size_t, uint32_t dim) { return std::cos(dim) + 0.1 * value; });
    };
    const Table base = near_centre(100, 2);
    const Table queries = near_centre(kernel::Scanner::MostQueries(kernel::StrideOf(dims)), 3);
    const Table centroid = near_centre(1, 4);
    const std::vector<uint32_t> lists(queries.matrix().rows);
    const std::vector<uint32_t> offsets = CountUpTo(lists.size() + 1);
    ShardInput input = InputFor(base, Metric::kDot);
    input.lists = 1;
    input.list_of_row = std::span(lists).first(100);
    input.centroids = centroid.matrix();
    ExpectRight(
        input, {.queries = queries.matrix(), .k = 5, .probes = {offsets, lists}}, [](const Trace& trace) {
          EXPECT_TRUE(trace.shard.space.sieves());
          EXPECT_GT(trace.search.queries.rows, kernel::Scanner::MostQueries(trace.shard.space.stride()));
        });
  }
}

// With so wide a margin no cap is below its merit. Sparse queries go round the sieve, and each row has a
// twin.
TEST(Paths, SieveWithTwinsAndValuesOnScratch) {
  constexpr size_t kRows = 1600;
  const Table originals(Shape::kClusters, kRows, 300, false, 1, 2);
  std::vector<double> values;
  std::vector<uint32_t> lists;
  std::vector<Twin> twins;
  for (uint32_t row = 0; row < 2 * kRows; ++row) {
    std::ranges::copy(brute_force::Row(originals.matrix(), row % kRows), std::back_inserter(values));
    lists.push_back((row + row / kRows) % 2);
    twins.push_back({1 - lists.back(), row >= kRows});
  }
  const Table base(values, 300, false);
  const Table queries = Changed(
      {Shape::kClusters, 60, 300, false, 1, 3},
      [](double value, size_t row, uint32_t dim) { return row % 4 == 0 && dim % 20 != 0 ? 0 : value; });
  Ragged<uint32_t> probes;
  for (uint32_t query = 0; query < 60; ++query) probes.Append(std::array{query % 2, 1 - query % 2});
  for (const Metric metric : kMetrics) {
    ShardInput input = InputFor(base, metric);
    input.row_before = [](uint32_t a, uint32_t b) {
      return std::pair(a % kRows, a) < std::pair(b % kRows, b);
    };
    input.lists = 2;
    input.list_of_row = lists;
    input.centroids = base.matrix().Slice(0, 2);
    input.twins = twins;
    input.fetch = [&](std::span<const uint32_t> rows, char* out) {
      for (const uint32_t row : rows)
        out = std::copy_n(static_cast<const char*>(base.matrix().Slice(row, 1).data),
                          base.matrix().row_bytes(), out);
    };
    const Hits exact = ExpectRight(input, {queries.matrix(), 10}, [](const Trace& trace) {
      EXPECT_GT(trace.shard.packed.signs.twins.size(), 0);
      EXPECT_EQ(trace.CountQueries([](const QueryFacts& query) { return query.sievable; }), 45);
    });
    Hits sieved = Shard(input, Threads())
                      .Find({.queries = queries.matrix(),
                             .k = 10,
                             .probes = {probes.offsets, probes.values},
                             .margin = 50},
                            Threads());
    for (uint32_t& row : sieved.rows) row %= kRows;
    EXPECT_EQ(sieved.rows, exact.rows);
    EXPECT_EQ(sieved.uncapped, exact.merits);
  }
}

}  // namespace
}  // namespace nearjoin::cases
