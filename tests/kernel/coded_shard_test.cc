#include "kernel/coded_shard.h"

#include <atomic>
#include <cstring>
#include <format>
#include <random>

#include "base/checksum.h"
#include "base/hash.h"
#include "base/ragged.h"
#include "kernel/brute_force.h"
#include "kernel/cases.h"
#include "kernel/coded/code.h"
#include "kernel/target.h"

namespace nearjoin::cases {
namespace {

// The lists are equal stretches of the base. Returns how many vectors a search fetched at most.
uint64_t ExpectBruteForceFromCodes(const Table& base, const Table& centroids, Metric metric,
                                   const Search& search) {
  const Matrix vectors = base.matrix();
  ShardInput input = InputFor(base, metric);
  input.centroids = centroids.matrix();
  input.lists = input.centroids.rows;
  std::vector<uint32_t> lists(vectors.rows);
  const uint32_t width = CodedShard::RowBytes(vectors.dims);
  std::string coded(vectors.rows * width, '\0');
  for (uint64_t row = 0; row < vectors.rows; ++row) {
    lists[row] = row * input.lists / vectors.rows;
    kernel::Encode(metric, vectors.Slice(row, 1), kernel::Centre(input.centroids.Slice(lists[row], 1)),
                   &coded[row * width]);
    std::memcpy(&coded[(row + 1) * width - sizeof row], &row, sizeof row);
  }
  input.list_of_row = lists;
  const Hits expected = brute_force::Find(input, search);
  input.pieces = {{coded.data(), vectors.rows, static_cast<uint32_t>(width / sizeof(float))}};

  static Pool pools[] = {Pool(0), Pool(3)};
  uint64_t most_fetched = 0;
  for (uint64_t turn = expected.pairs; const std::string& target : SupportedTargets()) {
    SCOPED_TRACE(target);
    ForceTarget(target);
    std::string code(kernel::CodeBytes(vectors.dims), '\0');
    kernel::Encode(metric, vectors.Slice(0, 1), kernel::Centre(input.centroids.Slice(0, 1)), code.data());
    EXPECT_TRUE(coded.starts_with(code));
    std::atomic<uint64_t> fetched = 0;
    const FetchVectors fetch = [&](std::span<const StoredVector> wanted, char* out) {
      fetched += wanted.size();
      for (const auto [place, crc] : wanted) {
        const std::string_view bytes(static_cast<const char*>(vectors.Slice(place, 1).data),
                                     vectors.row_bytes());
        EXPECT_EQ(Crc32(bytes), crc);
        out += bytes.copy(out, bytes.size());
      }
    };
    ExpectSame(CodedShard(input, vectors).Find(search, fetch, pools[turn++ % 2]), expected);
    most_fetched = std::max<uint64_t>(most_fetched, fetched);
  }
  ForceTarget(SupportedTargets().front());
  return most_fetched;
}

TEST(CodedShard, EqualsBruteForce) {
  constexpr auto kShapes = static_cast<uint64_t>(Shape::kCount);
  for (uint64_t seed = 0; seed < 12 * kShapes && !HasFailure(); ++seed) {
    SCOPED_TRACE(std::format("seed {}", seed));
    std::mt19937_64 random(seed);
    const auto pick = [&](std::initializer_list<uint32_t> choices) {
      return choices.begin()[random() % choices.size()];
    };
    const auto shape = static_cast<Shape>(seed % kShapes);
    const auto mostly_alike = [&] {
      return random() % 4 == 0 ? static_cast<Shape>(random() % kShapes) : shape;
    };
    const Metric metric = kMetrics[seed / kShapes % 3];
    const uint32_t dims = pick({3, 128, 131, 200});
    const bool is_double = random() % 2 == 0;
    const Table base(shape, pick({1, 33, 700, 2000}), dims, is_double, seed, 1);
    const Shape of_centroids = mostly_alike();
    const Table centroids(of_centroids, pick({1, 7}), dims, is_double, seed, 2);
    const Shape of_queries = mostly_alike();
    const Table queries(of_queries, pick({1, 17, 40}), dims, seed % 5 == 0 ? !is_double : is_double, seed, 3);
    Search search{queries.matrix(), pick({1, 5, 50})};

    Ragged<uint32_t> probes;
    for (size_t query = 0; query < search.queries.rows; ++query) {
      std::vector<uint32_t> lists;
      for (uint32_t list = 0; list < centroids.matrix().rows; ++list) {
        if (random() % 3 > 0) lists.push_back(list);
      }
      probes.Append(lists);
    }
    // Each is some row's very merit.
    std::vector<double> floors(search.queries.rows);
    const Hits plain = brute_force::Find(InputFor(base, metric), search);
    for (size_t query = 0; query < search.queries.rows; ++query)
      floors[query] = plain.merits[(plain.offsets[query] + plain.offsets[query + 1]) / 2];
    if (random() % 2 == 0) search.floors = floors;
    if (random() % 2 == 0) search.probes = {probes.offsets, probes.values};
    if (random() % 3 == 0)
      search.excluded = [](uint32_t query, uint32_t row) { return Hash(query, row) % 3 > 0; };
    ExpectBruteForceFromCodes(base, centroids, metric, search);
  }
}

TEST(CodedShard, FetchesFewVectors) {
  const Table base(Shape::kNoise, 20'000, 128, false, 0, 1);
  const Table queries(Shape::kNoise, 10, 128, false, 0, 2);
  const Table origin(std::vector<double>(128), 128, false);
  for (const Metric metric : kMetrics)
    EXPECT_LT(ExpectBruteForceFromCodes(base, origin, metric, {queries.matrix(), 5}), 1000);
}

// The query lies along what rounding loses, so the estimates are as wrong as they can be.
TEST(CodedShard, SearchesAgainAfterAWrongGuess) {
  constexpr uint32_t kDims = 128;
  std::vector<double> values;
  for (const auto [even, odd] : {std::pair{0.51, 0.51}, {0.49, 1.49}, {0.49, 0.49}}) {
    values.push_back(15.49);  // It makes a step of 1.
    for (uint32_t dim = 1; dim < kDims; ++dim) values.push_back(dim % 8 == 1 ? odd : even);
  }
  std::vector<double> query(kDims, 1);
  query[0] = 0;
  const Table queries(query, kDims, false);
  ExpectBruteForceFromCodes(Table(values, kDims, false), Table(std::vector<double>(kDims), kDims, false),
                            Metric::kDot, {queries.matrix(), 1});
}

}  // namespace
}  // namespace nearjoin::cases
