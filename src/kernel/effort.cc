#include "kernel/effort.h"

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
  effort.cluster = queries_per_row >= 1000;
  // One thread finds the basis while the others wait.
  effort.rotate = CanRotate(rows_per_query, dims) && queries_per_row >= 8 * CostToRotate(dims) &&
                  queries_per_row * rows >= 10 * CostToFindBasis(dims) * threads;
  // A screen needs floors well above the bulk of the scores.
  effort.screen = input.prune && effort.cluster && rows_per_query >= 500.0 * input.expected_k;
  return effort;
}

bool Effort::CanRotate(double rows_per_query, uint32_t dims) {
  return dims >= 16 && dims <= 1536 && rows_per_query >= 16 * CostToRotate(dims);
}

}  // namespace nearjoin::kernel
