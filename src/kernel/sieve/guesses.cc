#include "kernel/sieve/guesses.h"

#include <algorithm>

#include "base/error.h"
#include "kernel/prepare/query_points.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/sieve/guesses.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/visit-inl.h"
#include "kernel/sieve/caps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

Guess GuessAt(const PreparedShard& shard, const QueryPoints& queries, size_t query, uint32_t row,
              float* offset, int8_t* values) {
  const PackedBase& packed = shard.packed;
  if (!queries.facts[query].sievable) return {kNoCap};
  const uint32_t packed_row = packed.signs.packed_row_of_row[row];
  const uint32_t number = packed.CellOfPackedRow(packed_row);
  const PackedCell* cell = &packed.cells[number];
  uint16_t picks[Picking(/*is_near=*/true, kMostSignedDims).picks];
  Bearing bearing;
  bearing.Take(shard, queries, query, number,
               CentreTerm(shard.space, queries.facts[query], queries.point(query),
                          &packed.centres[number * queries.stride]),
               offset, values, picks);
  const uint32_t within = (packed_row - cell->first_packed_row) % kBlockRows;
  const uint32_t first = packed_row - cell->first_packed_row - within;
  const uint32_t* column = packed.signs.OfBlock(*cell, first) + within / kWordRows;
  float differing = 0;
  for (size_t i = 0; i < bearing.end_of_picks; ++i) {
    const size_t dim = bearing.picks[i] / kPlaneBytes;
    if (dim < packed.signs.dims &&
        (column[dim * cell->WordsOfBlock(first)] >> within % kWordRows & 1) != i / kHalfStep % 2)
      differing += i < bearing.first_twice ? 1 : 2;
  }
  const auto level_at = [&](float margin) HWY_ATTR {
    const float cap = bearing.CapOf(margin, packed.biases[bearing.anchor][packed_row],
                                    packed.signs.radii[packed_row], differing);
    return shard.space.LevelAt(cap, queries.facts[query].squares);
  };
  const double estimate = level_at(0);
  return {estimate, std::isfinite(estimate) ? level_at(1) - estimate : 0};
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(GuessAt);

std::vector<Guess> GuessesAt(const PreparedShard& shard, const Matrix& queries, const Hits& hits,
                             Pool& pool) {
  Require(shard.space.sieves(), "centroids to sieve by");
  const QueryPoints points(queries, shard.space, shard.packed.longest, /*encode=*/true, pool);
  std::vector<Guess> guesses(hits.rows.size());
  pool.ParallelRanges(queries.rows, 16, [&](size_t begin, size_t end) {
    const Array<float> offset(points.stride);
    const Array<int8_t> values(points.stride);
    for (size_t query = begin; query < end; ++query) {
      for (uint32_t hit = hits.offsets[query]; hit < hits.offsets[query + 1]; ++hit)
        guesses[hit] =
            HWY_DYNAMIC_DISPATCH(GuessAt)(shard, points, query, hits.rows[hit], offset.data(), values.data());
    }
  });
  return guesses;
}

}  // namespace nearjoin::kernel
#endif
