#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/count_up.h"
#include "base/hash.h"
#include "base/ragged.h"
#include "brute_force.h"
#include "cases.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/prepare/query_points.h"
#include "kernel/promise.h"
#include "kernel/random_rules.h"
#include "kernel/target.h"
#include "kmeans/tree.h"

namespace nearjoin {
namespace {

using cases::Shape;
using cases::Table;

constexpr uint32_t kLists = 20;
constexpr float kMargin = 1;  // So low that many merits are capped.

// A base in lists, and queries that probe most of them.
struct Listed {
  Listed(Shape shape, size_t rows, uint32_t dims, Metric metric, bool is_double = false, size_t asking = 45)
      : base(shape, rows, dims, is_double, /*world=*/dims, /*seed=*/1),
        queries(shape, asking, dims, is_double, /*world=*/dims, /*seed=*/2),
        tree(CentroidTree::Train(base.matrix(), kLists, metric == Metric::kCosine, /*seed=*/0, pool)),
        list_of_row(rows),
        input(cases::InputFor(base, metric)) {
    tree.Assign(base.matrix(), list_of_row, pool);
    input.list_of_row = list_of_row;
    input.lists = kLists;
    input.centroids = tree.centroids();
    for (uint32_t query = 0; query < queries.matrix().rows; ++query) {
      std::vector<uint32_t> lists = CountUpTo(kLists);
      std::ranges::sort(lists, {}, [&](uint32_t list) { return Hash(list, query); });
      probes.Append(std::span(lists).subspan(query % 3));
    }
  }

  Search SearchFor(uint32_t k, std::optional<float> margin) const {
    return {.queries = queries.matrix(), .k = k, .probes = {probes.offsets, probes.values}, .margin = margin};
  }

  Pool pool{3};
  Table base;
  Table queries;
  CentroidTree tree;
  std::vector<uint32_t> list_of_row;
  ShardInput input;
  Ragged<uint32_t> probes;
};

struct Hit {
  double merit;
  uint32_t row;
  double uncapped;

  bool operator==(const Hit&) const = default;
};
using HitsByQuery = std::vector<std::vector<Hit>>;

// `rows` has the number in the whole base of each of the shard's rows.
void Append(const Hits& hits, std::span<const uint32_t> rows, HitsByQuery& all) {
  all.resize(hits.offsets.size() - 1);
  for (size_t query = 0; query < all.size(); ++query) {
    for (uint32_t i = hits.offsets[query]; i < hits.offsets[query + 1]; ++i)
      all[query].push_back({hits.merits[i], rows[hits.rows[i]], hits.uncapped[i]});
  }
}

void KeepBest(uint32_t k, const RowOrder& row_before, HitsByQuery& all) {
  for (std::vector<Hit>& hits : all) {
    std::ranges::sort(hits, [&](const Hit& a, const Hit& b) {
      return a.merit != b.merit ? a.merit > b.merit : row_before(a.row, b.row);
    });
    hits.resize(std::min<size_t>(hits.size(), k));
  }
}

// Searches one shard after another, each from the floors that those before it left.
HitsByQuery InShards(const Listed& listed, Search search, uint32_t shards, Pool& pool) {
  const Matrix base = listed.base.matrix();
  HitsByQuery best;
  std::vector<double> floors(search.queries.rows, -INFINITY);
  search.floors = floors;
  for (uint32_t shard = 0; shard < shards; ++shard) {
    ShardInput input = listed.input;
    input.pieces.clear();
    std::vector<uint32_t> rows;
    std::vector<uint32_t> lists;
    std::vector<Twin> twins;
    for (uint32_t row = 0; row < base.rows; ++row) {
      // The shards are of very unlike sizes.
      if (std::min<uint32_t>(std::countr_zero(Hash(row)) / 3, shards - 1) != shard) continue;
      input.pieces.push_back(base.Slice(row, 1));
      rows.push_back(row);
      lists.push_back(listed.list_of_row[row]);
      if (!listed.input.twins.empty()) twins.push_back(listed.input.twins[row]);
    }
    input.twins = twins;
    if (shards > 1 && shard % 2 == 0) {
      input.fetch = [&](std::span<const uint32_t> wanted, char* out) {
        for (const uint32_t row : wanted)
          out = std::copy_n(static_cast<const char*>(base.Slice(rows[row], 1).data), base.row_bytes(), out);
      };
    }
    input.list_of_row = lists;
    input.row_before = [&](uint32_t a, uint32_t b) { return listed.input.row_before(rows[a], rows[b]); };
    Search within = search;
    if (search.excluded)
      within.excluded = [&](uint32_t query, uint32_t row) { return search.excluded(query, rows[row]); };
    Append(Shard(input, pool).Find(within, pool), rows, best);
    KeepBest(search.k, listed.input.row_before, best);
    for (size_t query = 0; query < best.size(); ++query) {
      if (best[query].size() == search.k) floors[query] = best[query].back().merit;
    }
  }
  return best;
}

// With room for every row there is no floor, so nothing is sieved out, and each pair shows its capped merit.
HitsByQuery AllPairs(Listed& listed, Search search) {
  const uint32_t k = std::exchange(search.k, listed.base.matrix().rows);
  HitsByQuery all = InShards(listed, search, 1, listed.pool);
  const Hits exact = brute_force::Find(listed.input, search);
  for (size_t query = 0; query < all.size(); ++query) {
    std::vector<std::pair<uint32_t, double>> found;
    std::vector<std::pair<uint32_t, double>> expected;
    for (const Hit& hit : all[query]) {
      found.emplace_back(hit.row, hit.uncapped);
      EXPECT_LE(hit.merit, hit.uncapped);
    }
    for (uint32_t i = exact.offsets[query]; i < exact.offsets[query + 1]; ++i)
      expected.emplace_back(exact.rows[i], exact.merits[i]);
    std::ranges::sort(found);
    std::ranges::sort(expected);
    EXPECT_TRUE(found == expected) << "query " << query;
  }
  KeepBest(k, listed.input.row_before, all);
  return all;
}

void ExpectOnEveryTarget(Listed& listed, const Search& search, const HitsByQuery& expected) {
  Pool this_thread;
  for (uint32_t turn = 0; const std::string& target : SupportedTargets()) {
    ForceTarget(target);
    EXPECT_TRUE(InShards(listed, search, 1 + turn % 2 * 3, turn < 2 ? listed.pool : this_thread) == expected)
        << target;
    ++turn;
  }
  ForceTarget(SupportedTargets().front());
}

void ExpectSameEverywhere(Listed& listed, const Search& search) {
  ExpectOnEveryTarget(listed, search, AllPairs(listed, search));
}

// A guess counts its signs one at a time.
void ExpectCapsAsGuessed(Listed& listed, const Shard& shard) {
  const Metric metric = listed.input.metric;
  const Hits hits = shard.Find(listed.SearchFor(100, kMargin), listed.pool);
  const std::vector<Guess> guesses = shard.GuessesAt(listed.queries.matrix(), hits, listed.pool);
  for (size_t i = 0; i < guesses.size(); ++i) {
    const double cap = guesses[i].estimate + kMargin * guesses[i].deviation;
    ASSERT_NEAR(LevelOf(metric, hits.merits[i]), std::min(cap, LevelOf(metric, hits.uncapped[i])),
                1e-5 * (1 + std::abs(cap)));
  }
}

TEST(Sieve, GivesTheSameRowsOnEveryTargetAndInAnyShards) {
  constexpr uint32_t kDims[] = {130, 64, 256, 384};
  for (int shape = 0; shape < static_cast<int>(Shape::kCount); ++shape) {
    for (const Metric metric : cases::kMetrics) {
      SCOPED_TRACE(testing::Message() << "shape " << shape << ", metric " << static_cast<int>(metric));
      const int turn = shape + static_cast<int>(metric);
      Listed listed(static_cast<Shape>(shape), 1500, kDims[turn % 4], metric, turn % 3 == 0);
      ExpectSameEverywhere(listed, listed.SearchFor(turn % 2 == 0 ? 10 : 3, kMargin));
    }
  }
}

// Rows lie in any list, so that a copy's signs may tell little.
TEST(Sieve, CapsNoCopyInTheQuerysOwnList) {
  constexpr uint32_t kRows = 400;
  for (int turn = 0; turn < 3 * static_cast<int>(Shape::kCount); ++turn) {
    SCOPED_TRACE(turn);
    Listed listed(static_cast<Shape>(turn / 3), kRows, 192, cases::kMetrics[turn % 3], turn % 2 == 0);
    for (uint32_t row = 0; row < kRows; row += 2) listed.list_of_row[row] = Hash(row) % listed.tree.leaves();
    const std::vector<uint32_t> offsets = CountUpTo(kRows + 1);
    const Search search{.queries = listed.base.matrix(),
                        .k = kRows,
                        .probes = {offsets, listed.list_of_row},
                        .margin = 0,
                        .own_lists = listed.list_of_row};
    const HitsByQuery all = InShards(listed, search, 1, listed.pool);
    for (uint32_t row = 0; row < kRows; ++row) {
      const auto copy = std::ranges::find(all[row], row, &Hit::row);
      ASSERT_TRUE(copy != all[row].end() && copy->merit == copy->uncapped) << row;
    }
    Search for_few = search;
    for_few.k = 2;
    ExpectSameEverywhere(listed, for_few);
  }
}

TEST(Sieve, CopesWithLongVectorsAndExclusions) {
  Listed listed(Shape::kClusters, 1200, 1100, Metric::kCosine);
  Search search = listed.SearchFor(20, kMargin);
  search.excluded = [](uint32_t query, uint32_t row) { return Hash(query, row) % 3 == 0; };
  ExpectSameEverywhere(listed, search);
}

// A merit is barred by its true value, and a group's row is the best by its capped one.
TEST(Sieve, KeepsToConditionsAndGroups) {
  constexpr uint32_t kRows = 1500;
  for (int turn = 0; turn < 3 * static_cast<int>(Shape::kCount); ++turn) {
    SCOPED_TRACE(turn);
    Listed listed(static_cast<Shape>(turn / 3), kRows, 128, cases::kMetrics[turn % 3]);
    HitsByQuery expected = AllPairs(listed, listed.SearchFor(kRows, kMargin));
    Search search = listed.SearchFor(7, kMargin);
    const cases::RandomRules rules(turn, kRows, listed.input, search);
    Search every_row = search;
    every_row.k = kRows;
    every_row.distinct = false;
    const Hits allowed = brute_force::Find(listed.input, every_row);
    for (size_t query = 0; query < expected.size(); ++query) {
      const std::set<uint32_t> rows(allowed.rows.begin() + allowed.offsets[query],
                                    allowed.rows.begin() + allowed.offsets[query + 1]);
      std::set<uint32_t> groups;
      std::erase_if(expected[query], [&](const Hit& hit) {
        return !rows.contains(hit.row) ||
               (search.distinct && !groups.insert(listed.input.group_of_row[hit.row]).second);
      });
    }
    KeepBest(search.k, listed.input.row_before, expected);
    HitsByQuery found;
    Append(Shard(listed.input, listed.pool).Find(search, listed.pool), CountUpTo(kRows), found);
    EXPECT_TRUE(found == expected);
  }
}

// A cap can lie below the barred merits although the true one is among them.
TEST(Sieve, TakesNoFloorFromACappedRowThatIsBarred) {
  for (const Metric metric : cases::kMetrics) {
    constexpr uint32_t kRows = 3000;
    Listed listed(Shape::kNoise, kRows, 192, metric, /*is_double=*/false, /*asking=*/150);
    HitsByQuery expected = AllPairs(listed, listed.SearchFor(kRows, 0));
    const Hits best = brute_force::Find(listed.input, listed.SearchFor(4, std::nullopt));
    std::vector<MeritRange> barred(expected.size());
    for (size_t query = 0; query < expected.size(); ++query) {
      barred[query] = {best.merits[best.offsets[query + 1] - 1], INFINITY};
      std::erase_if(expected[query], [&](const Hit& hit) { return hit.uncapped >= barred[query].least; });
    }
    Search search = listed.SearchFor(1, 0);
    search.condition.barred = {barred.data(), 1};
    KeepBest(search.k, listed.input.row_before, expected);
    ExpectOnEveryTarget(listed, search, expected);
  }
}

TEST(Sieve, CopesWithAListOfManyCells) {
  Listed listed(Shape::kNoise, 9000, 64, Metric::kL2);
  std::ranges::fill(std::span(listed.list_of_row).first(8500), 0);
  ExpectSameEverywhere(listed, listed.SearchFor(5, kMargin));
}

// Their groups take turns with their counts, which some keep and some make again.
TEST(Sieve, CopesWithMoreQueriesThanABatch) {
  Listed listed(Shape::kNoise, 2500, 64, Metric::kCosine, /*is_double=*/false, /*asking=*/700);
  std::ranges::fill(std::span(listed.list_of_row).first(1500), 0);
  ExpectSameEverywhere(listed, listed.SearchFor(2, kMargin));
}

// The first groups of a batch have no query within reach of any row, and the later ones have some.
TEST(Sieve, ServesTheQueriesBetweenThoseOutOfReach) {
  Listed listed(Shape::kClusters, 2500, 64, Metric::kCosine, /*is_double=*/false, /*asking=*/400);
  std::ranges::fill(std::span(listed.list_of_row).first(1500), 0);
  Search search = listed.SearchFor(3, kMargin);
  HitsByQuery expected = AllPairs(listed, search);
  std::vector<double> floors(expected.size(), -1);
  for (size_t query = 0; query < floors.size(); ++query) {
    if (query >= 150 && Hash(query) % 3 == 0) continue;
    floors[query] = 10;
    expected[query].clear();
  }
  search.floors = floors;
  Pool this_thread;
  HitsByQuery found;
  Append(Shard(listed.input, this_thread).Find(search, this_thread), CountUpTo(2500), found);
  EXPECT_TRUE(found == expected);
}

// Each width has adder trees of its own.
TEST(Sieve, CountsTheSignsOfVectorsOfEveryWidth) {
  for (uint32_t dims = 64; dims <= 704; dims += 64) {
    for (const Shape shape : {Shape::kNoise, Shape::kClusters}) {
      SCOPED_TRACE(testing::Message() << dims << " dims, shape " << static_cast<int>(shape));
      Listed listed(shape, 600, dims, Metric::kCosine);
      ExpectSameEverywhere(listed, listed.SearchFor(5, kMargin));
      ExpectCapsAsGuessed(listed, Shard(listed.input, listed.pool));
    }
  }
}

// Worse picks would only widen the margin, which no other test sees. Picks tell as much of a point as their
// weights' squared cosine with it.
TEST(Sieve, PicksNearlyAsWellAsSortingWould) {
  for (uint32_t dims = 64; dims <= 640; dims += 64) {
    Listed listed(Shape::kNoise, 100, dims, Metric::kCosine, /*is_double=*/false, /*asking=*/200);
    const kernel::PreparedShard shard(listed.input, listed.pool);
    const kernel::QueryPoints points(listed.queries.matrix(), shard.space, 1, /*encode=*/true, listed.pool);
    const kernel::Picking& picking = points.pickings[0];
    double told = 0;
    double best = 0;
    for (size_t query = 0; query < points.size(); ++query) {
      std::vector<float> sorted(points.point(query), points.point(query) + dims);
      std::ranges::sort(sorted);
      double product = 0;
      double squares = 0;
      double best_product = 0;
      for (size_t i = 0; i < picking.picks; ++i) {
        const size_t rank = i / 2;
        best_product += (i < picking.twice ? 2 : 1) * std::abs(sorted[i % 2 == 0 ? rank : dims - 1 - rank]);
        const size_t dim = points.picks_of(query)[i] / kernel::kPlaneBytes;
        if (dim >= dims) continue;
        const double weight = (i < picking.once ? 1 : 2) * (i / kernel::kHalfStep % 2 == 0 ? 1 : -1);
        product += weight * points.point(query)[dim];
        squares += weight * weight;
      }
      told += product * product / squares;
      best += best_product * best_product / (picking.once + 4 * picking.twice);
    }
    EXPECT_GT(told / best, 0.96) << dims;
  }
}

TEST(Promise, PutsTheRowsThatScoreBestAgainstTheCentroidFirst) {
  for (const Metric metric : cases::kMetrics) {
    const Listed listed(Shape::kUnevenNorms, 300, 70, metric, metric == Metric::kL2);
    const Matrix centroid = listed.input.centroids.Slice(0, 1);
    std::vector<uint32_t> rows = CountUpTo(300);
    kernel::SortByPromise(metric, centroid, kernel::Vectors(listed.input.pieces), rows);
    EXPECT_EQ(rows, brute_force::Find(listed.input, {centroid, 300}).rows);
  }
}

// Each row comes twice, and the two are often in different shards.
TEST(Sieve, GivesEachSpilledRowOnceAndFromTheListThatIsProbedFirst) {
  for (const Shape shape :
       {Shape::kClusters, Shape::kHalfIdentical, Shape::kAllMagnitudes, Shape::kSparse, Shape::kManyZeros}) {
    SCOPED_TRACE(testing::Message() << "shape " << static_cast<int>(shape));
    constexpr uint32_t kRows = 1500;
    Listed listed(shape, kRows, 192, cases::kMetrics[static_cast<int>(shape) % 3]);
    std::vector<double> values;
    std::vector<uint32_t>& lists = listed.list_of_row;
    for (uint32_t row = 0; row < 2 * kRows; ++row)
      std::ranges::copy(brute_force::Row(listed.base.matrix(), row % kRows), std::back_inserter(values));
    for (uint32_t row = 0; row < kRows; ++row)
      lists.push_back((lists[row] + 1 + Hash(lists[row], row % 3) % (listed.tree.leaves() - 1)) %
                      listed.tree.leaves());
    listed.base = Table(values, 192, false);
    listed.input.pieces = {listed.base.matrix()};
    listed.input.list_of_row = lists;
    const auto twin_list = [&](uint32_t row) { return lists[(row + kRows) % (2 * kRows)]; };
    std::vector<Twin> twins(lists.size());
    for (uint32_t row = 0; row < twins.size(); ++row) twins[row] = {twin_list(row), row >= kRows};

    // Each query's first two lists were met before.
    Ragged<uint32_t> marked = listed.probes;
    for (uint32_t query = 0; query < marked.size(); ++query) {
      for (uint32_t& list : marked.Mutable(query).first(2)) list |= Probes::kMet;
    }
    Search by_exclusion = listed.SearchFor(10, kMargin);
    by_exclusion.excluded = [&](uint32_t query, uint32_t row) {
      const std::span<const uint32_t> probes = listed.probes[query];
      const auto own = std::ranges::find(probes, lists[row]);
      return own < probes.begin() + 2 || std::ranges::find(probes, twin_list(row)) < own;
    };
    const HitsByQuery expected = AllPairs(listed, by_exclusion);
    const Search everywhere{listed.queries.matrix(), 10};
    Search originals = everywhere;
    originals.excluded = [](uint32_t /*query*/, uint32_t row) { return row >= kRows; };
    const Hits exact = brute_force::Find(listed.input, originals);

    listed.input.twins = twins;
    Search search = listed.SearchFor(10, kMargin);
    search.probes.lists = marked.values;
    ExpectOnEveryTarget(listed, search, expected);
    EXPECT_EQ(Shard(listed.input, listed.pool).Find(everywhere, listed.pool).rows, exact.rows);
  }
}

// Rows of unit length. Each query has a few dozen near copies, which are too few for a list of their own.
void PlantNearCopies(Listed& listed) {
  const Matrix base = listed.base.matrix();
  std::vector<double> values;
  for (uint32_t row = 0; row < base.rows; ++row) {
    std::vector<double> copy = brute_force::Row(base, row);
    const std::vector<double> original = brute_force::Row(base, row < 90 ? row % 3 : row);
    for (uint32_t dim = 0; dim < base.dims; ++dim) copy[dim] = original[dim] + 0.1 * copy[dim];
    const double length = std::sqrt(std::inner_product(copy.begin(), copy.end(), copy.begin(), 0.0));
    for (const double value : copy) values.push_back(value / length);
  }
  listed.base = Table(values, base.dims, false);
  values.resize(size_t{listed.probes.size()} * base.dims);
  listed.queries = Table(values, base.dims, false);
  listed.input.pieces = {listed.base.matrix()};
}

TEST(Sieve, KeepsNearCopiesInTheirOrderEvenWithNoMargin) {
  for (const Metric metric : cases::kMetrics) {
    SCOPED_TRACE(testing::Message() << "metric " << static_cast<int>(metric));
    Listed listed(Shape::kNoise, 3000, 384, metric);
    PlantNearCopies(listed);
    listed.tree = CentroidTree::Train(listed.base.matrix().Slice(90, 2910), kLists, metric == Metric::kCosine,
                                      /*seed=*/0, listed.pool);
    listed.tree.Assign(listed.base.matrix(), listed.list_of_row, listed.pool);
    listed.input.centroids = listed.tree.centroids();
    ExpectSameEverywhere(listed, listed.SearchFor(10, kMargin));
    const Shard shard(listed.input, listed.pool);
    const Hits sieved = shard.Find(listed.SearchFor(10, 0), listed.pool);
    const Hits exact = brute_force::Find(listed.input, listed.SearchFor(10, std::nullopt));
    size_t copies = 0;
    for (size_t hit = 0; hit < exact.rows.size(); ++hit) {
      if (exact.rows[hit / 10 * 10 + 9] >= 90) continue;  // The query does not probe their list.
      EXPECT_EQ(sieved.rows[hit], exact.rows[hit]);
      ++copies;
    }
    EXPECT_GT(copies, 300);
  }
}

TEST(Sieve, LeavesOtherSearchesExact) {
  for (const Shape shape : {Shape::kClusters, Shape::kAllMagnitudes, Shape::kSparse, Shape::kLargeOffset}) {
    for (const Metric metric : cases::kMetrics) {
      const Listed listed(shape, 3000, 200, metric);
      cases::ExpectBruteForce(listed.input, {listed.queries.matrix(), 10});
      cases::ExpectBruteForce(listed.input, listed.SearchFor(10, std::nullopt));
    }
  }
}

// A margin of so many deviations should then lose as few rows as the normal distribution says.
TEST(Sieve, GuessesWithinItsDeviationsEvenIfCoordinatesAreUneven) {
  for (const Shape shape : {Shape::kNoise, Shape::kClusters, Shape::kOutlierDims, Shape::kUnevenNorms}) {
    for (const Metric metric : cases::kMetrics) {
      SCOPED_TRACE(testing::Message()
                   << "shape " << static_cast<int>(shape) << ", metric " << static_cast<int>(metric));
      Listed listed(shape, 4000, 256, metric);
      const Shard shard(listed.input, listed.pool);
      ExpectCapsAsGuessed(listed, shard);

      const Hits best = shard.Find(listed.SearchFor(100, std::nullopt), listed.pool);
      double beyond = 0;
      for (size_t i = 0; const Guess& guess : shard.GuessesAt(listed.queries.matrix(), best, listed.pool))
        beyond += LevelOf(metric, best.merits[i++]) > guess.estimate + 2 * guess.deviation;
      EXPECT_LT(beyond / best.rows.size(), 0.06);
    }
  }
}

}  // namespace
}  // namespace nearjoin
