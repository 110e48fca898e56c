#include "kernel/prepare/preparation.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "kernel/score.h"

namespace nearjoin::kernel {
namespace {

// Costs are counted in int8 pairs.
double CostToRotate(uint32_t dims) { return 4.0 * dims; }
double CostToFindBasis(uint32_t dims) { return 400.0 * dims * dims; }

bool HasDimsToRotate(uint32_t dims) { return dims >= 16 && dims <= 1536; }

// Even on well-behaved data, 8-bit codes leave about k * dims / 320 rows to be scored in vain.
uint64_t SurelyWideRows(uint32_t dims, uint64_t k) {
  return std::min(k * dims * kPairsPerRescoring / 320, 256 * kMiB / dims);
}

template <typename T>
bool IsHit(const ShardInput& input, const T* query, double squares, const T* row, uint32_t dims) {
  const std::array rows{row};
  const auto merits = input.metric == Metric::kL2    ? Merits<Metric::kL2>(query, squares, rows, dims)
                      : input.metric == Metric::kDot ? Merits<Metric::kDot>(query, squares, rows, dims)
                                                     : Merits<Metric::kCosine>(query, squares, rows, dims);
  return merits[0] >= input.expected_threshold;
}

// With a threshold and a large k, pairs of sampled rows tell how many rows pass it.
uint32_t LikelyHits(const ShardInput& input, const Vectors& base) {
  constexpr uint32_t kFewHits = 20;
  if (!input.expected_threshold || input.expected_k <= 3 * kFewHits) return input.expected_k;
  const Sample sample = base.Draw(std::clamp<size_t>(65536 / base.dims(), 32, 256));
  const size_t count = sample.matrix.rows;
  const uint32_t dims = base.dims();
  double passing = 0;
  sample.matrix.Visit([&](const auto* values) {
    for (size_t query = 0; query < count; ++query) {
      const auto* asked = values + query * dims;
      const double squares = SumOfSquares(asked, dims);
      for (size_t row = 0; row < query; ++row)
        passing += IsHit(input, asked, squares, values + row * dims, dims) ? 2 : 0;
    }
  });
  return std::min<double>(input.expected_k,
                          kFewHits + passing / static_cast<double>(count * count) * base.rows());
}

}  // namespace

bool AreHitsRare(const ShardInput& input) {
  constexpr size_t kTries = 128;
  constexpr uint32_t kNone = UINT32_MAX;
  if (!input.expected_threshold) return false;
  const Vectors base(input.pieces);
  std::vector<uint32_t> seeker_of_list(input.lists, kNone);
  for (size_t row = 0; row < base.rows(); row += DivideUp(base.rows(), kTries))
    seeker_of_list[input.list_of_row[row]] = row;
  const auto count_seekers = [&] { return input.lists - std::ranges::count(seeker_of_list, kNone); };
  const auto seekers = count_seekers();
  input.pieces.front().Visit([&]<typename T>(const T*) {
    for (uint32_t row = 0; row < base.rows(); ++row) {
      uint32_t& seeker = seeker_of_list[input.list_of_row[row]];
      if (seeker == kNone || seeker == row) continue;
      const auto* query = static_cast<const T*>(base[seeker]);
      if (IsHit(input, query, SumOfSquares(query, base.dims()), static_cast<const T*>(base[row]),
                base.dims()))
        seeker = kNone;
    }
  });
  // Queries often crowd where rows do, so more of them have hits.
  return 16 * (seekers - count_seekers()) < seekers;
}

double ShareScoredWithFloors(const ShardInput& input) {
  const auto shards = static_cast<double>(input.expected_shards);
  return (1 + std::log(shards)) / shards;
}

Preparation Preparation::For(const ShardInput& input, const Vectors& base, size_t threads) {
  const uint32_t rows = base.rows();
  const uint32_t dims = base.dims();
  const double queries_per_row = input.expected_queries * input.expected_share;
  const double rows_per_query = rows * input.expected_share;
  Preparation preparation;
  preparation.hits = LikelyHits(input, base);
  preparation.sieve = input.centroids.rows > 0;
  if (preparation.sieve) return preparation;
  preparation.by_length = input.metric != Metric::kCosine && input.expected_share >= 1 &&
                          Pays("length classes", queries_per_row >= 200);
  preparation.wide =
      !input.force_staircase &&
      Pays("wide codes", rows <= ShareScoredWithFloors(input) * SurelyWideRows(dims, preparation.hits));
  if (preparation.wide) return preparation;
  preparation.trial = rows <= kMostTrialRows && input.lists == 0 && Pays("trial", queries_per_row >= 2000);
  preparation.cluster = Pays("clustered cells", queries_per_row >= 1500);
  // It saves about 5% of a staircase, and costs as much as 10,000 queries.
  preparation.refine = Pays("refined cells", queries_per_row >= 500000) && input.expected_share >= 1;
  // Probed lists tend to lie near their queries, where a prefix rules out little.
  const double far_queries = input.expected_share < 1 ? queries_per_row / 4 : queries_per_row;
  // One thread finds the basis while the others wait.
  preparation.rotate =
      HasDimsToRotate(dims) &&
      Pays("rotation", CanRotate(rows_per_query, dims) && far_queries >= 12 * CostToRotate(dims) &&
                           far_queries * rows >= 10 * CostToFindBasis(dims) * threads);
  // A screen needs floors well above the bulk of the scores.
  preparation.screen = input.prune && (preparation.rotate || input.expected_share >= 1) &&
                       Pays("screen", preparation.cluster && rows_per_query >= 500.0 * preparation.hits);
  if (input.force_staircase) {
    preparation.trial = false;
    preparation.screen = true;
  }
  return preparation;
}

uint64_t Preparation::MostWideRows(uint32_t dims, uint32_t k) {
  return std::max(SurelyWideRows(dims, k), kMostTrialRows);
}

bool Preparation::CanRotate(double rows_per_query, uint32_t dims) {
  return HasDimsToRotate(dims) && rows_per_query >= 16 * CostToRotate(dims);
}

}  // namespace nearjoin::kernel
