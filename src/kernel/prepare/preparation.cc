#include "kernel/prepare/preparation.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace nearjoin::kernel {
namespace {

// Costs are counted in int8 pairs.
double CostToRotate(uint32_t dims) { return 4.0 * dims; }
double CostToFindBasis(uint32_t dims) { return 400.0 * dims * dims; }

// Even on well-behaved data, 8-bit codes leave about k * dims / 320 rows to be scored in vain.
uint64_t SurelyWideRows(uint32_t dims, uint64_t k) {
  return std::min(k * dims * kPairsPerRescoring / 320, 256 * kMiB / dims);
}

}  // namespace

Preparation Preparation::For(const ShardInput& input, uint32_t rows, uint32_t dims, size_t threads) {
  const double queries_per_row = input.expected_queries * input.expected_share;
  const double rows_per_query = rows * input.expected_share;
  Preparation preparation;
  preparation.wide = !input.force_staircase && rows <= SurelyWideRows(dims, input.expected_k);
  if (preparation.wide) return preparation;
  preparation.trial = rows <= kMostTrialRows && input.lists == 0 && queries_per_row >= 2000;
  preparation.cluster = queries_per_row >= 1500;
  // Probed lists tend to lie near their queries, where a prefix rules out little.
  const double far_queries = input.expected_share < 1 ? queries_per_row / 4 : queries_per_row;
  // One thread finds the basis while the others wait.
  preparation.rotate = CanRotate(rows_per_query, dims) && far_queries >= 12 * CostToRotate(dims) &&
                       far_queries * rows >= 10 * CostToFindBasis(dims) * threads;
  // A screen needs floors well above the bulk of the scores.
  preparation.screen = input.prune && preparation.cluster &&
                       (preparation.rotate || input.expected_share >= 1) &&
                       rows_per_query >= 500.0 * input.expected_k;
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
  return dims >= 16 && dims <= 1536 && rows_per_query >= 16 * CostToRotate(dims);
}

}  // namespace nearjoin::kernel
