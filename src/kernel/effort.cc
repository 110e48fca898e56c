#include "kernel/effort.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace nearjoin::kernel {
namespace {

// Costs are counted in int8 pairs.
double CostToRotate(uint32_t dims) { return 4.0 * dims; }
double CostToFindBasis(uint32_t dims) { return 400.0 * dims * dims; }

}  // namespace

Effort Effort::For(const ShardInput& input, uint32_t rows, uint32_t dims, size_t threads) {
  const double queries_per_row = input.expected_queries * input.expected_share;
  const double rows_per_query = rows * input.expected_share;
  Effort effort;
  effort.wide = rows <= MostWideRows(dims, input.expected_k);
  effort.cluster = queries_per_row >= 1000 && !effort.wide;
  // One thread finds the basis while the others wait.
  effort.rotate = !effort.wide && CanRotate(rows_per_query, dims) &&
                  queries_per_row >= 8 * CostToRotate(dims) &&
                  queries_per_row * rows >= 10 * CostToFindBasis(dims) * threads;
  // A screen needs floors well above the bulk of the scores.
  effort.screen = input.prune && effort.cluster && rows_per_query >= 500.0 * input.expected_k;
  return effort;
}

// With 8-bit codes about k * dims / 300 rows are scored in vain, and each costs as much as 40 pairs.
uint64_t Effort::MostWideRows(uint32_t dims, uint32_t k) {
  return std::min(uint64_t{k} * dims / 8, 256 * kMiB / dims);
}

bool Effort::CanRotate(double rows_per_query, uint32_t dims) {
  return dims >= 16 && dims <= 1536 && rows_per_query >= 16 * CostToRotate(dims);
}

}  // namespace nearjoin::kernel
