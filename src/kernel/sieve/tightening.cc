#include "kernel/sieve/tightening.h"

#include <algorithm>
#include <numbers>
#include <utility>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/sieve/tightening.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/visit-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

HWY_INLINE float ProductWithCode(const Space& space, const float* point, const uint8_t* code) {
  const Floats d;
  const hn::Rebind<uint8_t, Floats> d8;
  const auto zero_point = hn::Set(Ints(), ZeroPoint(space));
  auto sums = hn::Zero(d);
  for (size_t dim = 0; dim < space.stride(); dim += kLanes) {
    const auto values = hn::Sub(hn::PromoteTo(Ints(), hn::LoadU(d8, code + dim)), zero_point);
    sums = hn::MulAdd(hn::Load(d, point + dim), hn::ConvertTo(d, values), sums);
  }
  return hn::ReduceSum(d, sums);
}

void TightenWaiting(const TopKState& top_k, std::span<const uint32_t> queries) {
  const Space& space = top_k.shard().space;
  const PackedBase& packed = top_k.shard().packed;
  const size_t stride = space.stride();
  // The error is now one term, not two, so it strays further for its bound.
  const float spread = 1 + std::min(1.0F, std::numbers::sqrt2_v<float> * top_k.error_share());
  const Array<float> offset(stride);
  std::vector<std::pair<uint32_t, uint32_t>> cells_and_packed_rows;
  for (size_t q = 0; q < queries.size(); ++q) {
    const uint32_t query = queries[q];
    if (q + 2 < queries.size()) top_k.PrefetchWaiting(queries[q + 2]);
    if (q + 1 < queries.size() && top_k.IsSieved(queries[q + 1])) {
      const Estimates next = top_k.Waiting(queries[q + 1]);
      for (size_t i = 0; i < next.size; ++i)
        __builtin_prefetch(&packed.signs.packed_row_of_row[next.rows[i]]);
    }
    if (!top_k.IsSieved(query)) continue;
    const Estimates waiting = top_k.Waiting(query);
    const float* point = top_k.queries().point(query);
    PrefetchFar(point, stride * sizeof(float));
    cells_and_packed_rows.clear();
    for (const uint32_t row : std::span(waiting.rows, waiting.size)) {
      const uint32_t packed_row = packed.signs.packed_row_of_row[row];
      cells_and_packed_rows.emplace_back(packed.CellOfPackedRow(packed_row), packed_row);
      PrefetchFar(packed.CodeOf(packed.cells[cells_and_packed_rows.back().first], packed_row), stride);
      __builtin_prefetch(&packed.biases[kCentre][packed_row]);
    }
    uint32_t list = UINT32_MAX;
    float centre_term = 0;
    float distance = 0;
    for (size_t i = 0; i < waiting.size; ++i) {
      const auto [number, packed_row] = cells_and_packed_rows[i];
      const PackedCell& cell = packed.cells[number];
      if (!cell.filtered) continue;
      if (const uint32_t own = top_k.shard().cell_map.cells()[number].list; std::exchange(list, own) != own) {
        const float* centre = &packed.centres[number * stride];
        centre_term = CentreTerm(space, top_k.queries().facts[query], point, centre);
        Subtract(point, centre, stride, offset.data());
        distance = Length(Product(offset.data(), offset.data(), stride));
      }
      const Approach approach = ApproachOf(space, top_k.queries().facts[query], cell, centre_term);
      const size_t panel = cell.first_panel + (packed_row - cell.first_packed_row) / kPanelRows;
      const float error = distance * packed.residuals[panel];
      const float slack = approach.slacks[kCentre];
      const float upper =
          ProductWithCode(space, offset.data(), packed.CodeOf(cell, packed_row)) * packed.scales[panel] +
          (packed.biases[kCentre][packed_row] + (approach.centre_value + slack + error));
      waiting.lows[i] = std::min(upper - (spread * error + 2 * slack), waiting.caps[i] - slack);
      waiting.uppers[i] = std::min(upper, waiting.uppers[i]);
    }
  }
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(TightenWaiting);

void TightenWaiting(const TopKState& top_k, std::span<const uint32_t> queries) {
  HWY_DYNAMIC_DISPATCH(TightenWaiting)(top_k, queries);
}

}  // namespace nearjoin::kernel
#endif
