// Seeded searches of every shape and option equal brute force, bit for bit.
#include <algorithm>
#include <format>
#include <limits>
#include <numeric>
#include <random>

#include "base/count_up.h"
#include "base/hash.h"
#include "kernel/brute_force.h"
#include "kernel/cases.h"
#include "kernel/random_rules.h"

namespace nearjoin::cases {
namespace {

struct Sizes {
  size_t rows;
  size_t queries;
  uint32_t dims;
  uint32_t k;
};

class RandomSearch {
 public:
  RandomSearch(Shape shape, Metric metric, const Sizes& sizes, uint64_t seed, bool staircase)
      : random_(seed),
        base_(shape, sizes.rows, sizes.dims, OneIn(2), seed, seed + 1),
        queries_(OneIn(6) ? static_cast<Shape>(seed % static_cast<int>(Shape::kCount)) : shape, sizes.queries,
                 sizes.dims, base_.matrix().is_double != OneIn(6), seed, seed + 2),
        input_(InputFor(base_, metric, OneIn(5) ? 1 : kManyQueries)),
        search_{queries_.matrix(), sizes.k} {
    input_.prune = !OneIn(6);
    input_.force_staircase = staircase;
    if (OneIn(4)) input_.expected_k = 10000;  // For wide codes.
    if (OneIn(3)) AddLists(sizes);
    if (OneIn(4)) {
      search_.excluded = [every = 2 + random_() % 20](uint32_t query, uint32_t row) {
        return Hash(row, query) % every == 0;
      };
    }
    if (OneIn(3)) AddFloors();
  }

  void Check() {
    ExpectBruteForce(input_, search_);
    CheckFirstHits();
    if (OneIn(2)) return;
    SCOPED_TRACE("with a condition or groups");
    const RandomRules rules(random_(), base_.matrix().rows, input_, search_);
    ExpectBruteForce(input_, search_);
    CheckFirstHits();
  }

 private:
  bool OneIn(uint64_t count) { return random_() % count == 0; }

  void CheckFirstHits() const {
    if (floors_.empty() || !probed_.empty()) return;
    Search search = search_;
    search.k = 1;
    search.distinct = false;
    search.stops_at_first = true;
    Pool pool(search_.k % 2 * 3);
    const Hits found = Shard(input_, pool).Find(search, pool);
    const Hits expected = brute_force::Find(input_, search);
    for (size_t query = 0; query < search.queries.rows; ++query) {
      ASSERT_GE(found.offsets[query + 1] - found.offsets[query],
                expected.offsets[query + 1] - expected.offsets[query]);
    }
  }

  // List sizes run from most of the rows down to none.
  void AddLists(const Sizes& sizes) {
    input_.lists = 1 + random_() % (OneIn(2) ? 6 : sizes.rows / 4 + 1);
    for (size_t row = 0; row < sizes.rows; ++row) {
      list_of_row_.push_back(OneIn(2) ? 0 : random_() % (1 + random_() % input_.lists));
    }
    input_.list_of_row = list_of_row_;
    if (OneIn(5) || input_.force_staircase) return;
    std::vector<uint32_t> lists(input_.lists);
    std::iota(lists.begin(), lists.end(), 0);
    for (size_t query = 0; query < sizes.queries; ++query) {
      const auto end = lists.begin() + std::min<size_t>(lists.size(), 40);
      std::shuffle(lists.begin(), OneIn(8) ? lists.end() : end, random_);
      probed_.insert(probed_.end(), lists.begin(), lists.begin() + random_() % (end - lists.begin() + 1));
      offsets_.push_back(probed_.size());
    }
    search_.probes = {offsets_, probed_};
  }

  // Floors sit exactly on a hit's merit, or one step above it.
  void AddFloors() {
    constexpr double kInfinity = std::numeric_limits<double>::infinity();
    const Hits hits = brute_force::Find(input_, search_);
    for (size_t query = 0; query < search_.queries.rows; ++query) {
      const uint32_t count = hits.offsets[query + 1] - hits.offsets[query];
      if (count == 0 || OneIn(5)) {
        floors_.push_back(OneIn(4) ? kInfinity : -kInfinity);
        continue;
      }
      const double merit = hits.merits[hits.offsets[query] + random_() % count];
      floors_.push_back(OneIn(4) ? std::nextafter(merit, kInfinity) : merit);
    }
    search_.floors = floors_;
  }

  std::mt19937_64 random_;
  Table base_;
  Table queries_;
  ShardInput input_;
  Search search_;
  std::vector<uint32_t> list_of_row_;
  std::vector<uint32_t> offsets_{0};
  std::vector<uint32_t> probed_;
  std::vector<double> floors_;
};

class EveryShape : public testing::TestWithParam<int> {
 protected:
  // `choose` draws the sizes. With --gtest_shuffle, --gtest_random_seed picks other cases.
  template <typename Choose>
  void CheckRandomSearches(int rounds, const Choose& choose, bool staircase = false) {
    const int run = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
    std::mt19937_64 random(Hash(GetParam() * 1000 + rounds, run));
    for (int round = 0; round < rounds && !HasFailure(); ++round) {
      const Sizes sizes = choose(random);
      const uint64_t seed = random();
      SCOPED_TRACE(std::format("round {}: {} rows, {} queries, {} dims, k {}, seed {}", round, sizes.rows,
                               sizes.queries, sizes.dims, sizes.k, seed));
      RandomSearch(static_cast<Shape>(GetParam()), kMetrics[round % 3], sizes, seed, staircase).Check();
    }
  }
};

TEST_P(EveryShape, SmallSearchesEqualBruteForce) {
  CheckRandomSearches(90, [](std::mt19937_64& random) {
    return Sizes{1 + random() % 1500, 1 + random() % (random() % 8 == 0 ? 200 : 30),
                 static_cast<uint32_t>(1 + random() % 70),
                 static_cast<uint32_t>(1 + random() % (random() % 4 == 0 ? 2000 : 30))};
  });
}

// With probes, long vectors meet their centres ahead of the scan.
TEST_P(EveryShape, LongVectorsEqualBruteForce) {
  CheckRandomSearches(9, [](std::mt19937_64& random) {
    return Sizes{200 + random() % 600, 1 + random() % (random() % 3 == 0 ? 400 : 20),
                 static_cast<uint32_t>(190 + random() % 40), static_cast<uint32_t>(1 + random() % 30)};
  });
}

// These are long enough for the tree, the rotation and the screen.
TEST_P(EveryShape, LongScansEqualBruteForce) {
  CheckRandomSearches(9, [](std::mt19937_64& random) {
    return Sizes{17000 + random() % 8000, 10 + random() % 30, static_cast<uint32_t>(14 + random() % 40),
                 static_cast<uint32_t>(1 + random() % (random() % 2 == 0 ? 2 : 100))};
  });
}

TEST_P(EveryShape, SmallStaircasesEqualBruteForce) {
  const auto choose = [](std::mt19937_64& random) {
    return Sizes{16 + random() % 1500, 1 + random() % (random() % 8 == 0 ? 700 : 40),
                 static_cast<uint32_t>(1 + random() % 140),
                 static_cast<uint32_t>(1 + random() % (random() % 8 == 0 ? 500 : 20))};
  };
  CheckRandomSearches(30, choose, /*staircase=*/true);
}

// These have several cells and prefixes.
TEST_P(EveryShape, LongStaircasesEqualBruteForce) {
  const auto choose = [](std::mt19937_64& random) {
    return Sizes{9000 + random() % 8000, 20 + random() % 100, static_cast<uint32_t>(16 + random() % 55),
                 static_cast<uint32_t>(1 + random() % 30)};
  };
  CheckRandomSearches(6, choose, /*staircase=*/true);
}

// Under a condition, groups meet their near cells first, and may then decline the staircase and start over.
TEST_P(EveryShape, GroupsThatDeclineTheStaircaseKeepTheirHits) {
  constexpr size_t kRows = 18000;
  constexpr size_t kQueries = 96;
  const Table base(static_cast<Shape>(GetParam()), kRows, 48, false, 1, 2);
  const Table queries(static_cast<Shape>(GetParam()), kQueries, 48, false, 1, 3);
  const std::vector<uint32_t> ranks = CountUpTo(kRows);
  const std::vector<RankRange> ranges(kQueries, {0, kRows * 9 / 10});
  const PairTest test{PairTest::kRank};
  for (const Metric metric : kMetrics) {
    ShardInput input = InputFor(base, metric);
    input.ranks.emplace_back(ranks);
    Search search{queries.matrix(), 1};
    search.condition = {&test, {ranges.data(), 1}};
    const Hits best = brute_force::Find(input, search);
    search.floors = best.merits;
    Pool pool;
    // A shard whose groups have declined takes a rest from grouping, so each search gets a new one.
    ExpectSame(Shard(input, pool).Find(search, pool), best);
    search.stops_at_first = true;
    EXPECT_EQ(Shard(input, pool).Find(search, pool).offsets, best.offsets);
  }
}

INSTANTIATE_TEST_SUITE_P(Kernel, EveryShape, testing::Range(0, static_cast<int>(Shape::kCount)));

}  // namespace
}  // namespace nearjoin::cases
