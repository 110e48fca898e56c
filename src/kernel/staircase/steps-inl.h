// Sorts the queries and rows whose projections are near enough into steps. docs/kernel.md proves the bound.
// Compiled once for each target.
#if defined(NEARJOIN_KERNEL_STEPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_STEPS_INL_H
#undef NEARJOIN_KERNEL_STEPS_INL_H
#else
#define NEARJOIN_KERNEL_STEPS_INL_H
#endif

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "kernel/staircase/lines-inl.h"
#include "kernel/staircase/matrix_tile.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A packed row shares a word with whatever it is sorted by.
inline constexpr uint32_t kPackedRowBits = 16;
inline constexpr uint32_t kPackedRowMask = (1 << kPackedRowBits) - 1;
inline constexpr uint32_t kNoPackedQuery = kMostGroupQueries;
// From this place on, Steps::rows has every packed row in order.
inline constexpr size_t kUnsortedRows = kMostCellRows + kPanelRows;
inline constexpr size_t kMostNearestTiles = 4;
inline constexpr size_t kMostTileQueries = MatrixTile::kCodes;

// A group and a band, both projected onto their line.
struct Meeting {
  const QueryGroup* group;
  const Line* line;
  float* query_projections;
  const float* floors;
  const float* needs;
  float least_need;
  float* row_projections;  // With room for another vector.
};

// Queries and rows go by their packed rows in the group and in the band. If a pair reaches its floor, its
// value is at most line->shared + query_terms[query] + row_terms[row] + the product of their codes times both
// scales.
class Steps {
 public:
  Steps(const QueryGroups& groups, size_t tile_queries) : groups_(groups), tile_queries_(tile_queries) {
    std::iota(rows + kUnsortedRows, std::end(rows), 0);
  }

  // Returns whether any pair is left. The meeting's projections become the terms.
  bool Build(const Meeting& meeting, const Band& band) {
    const QueryGroup& group = *meeting.group;
    const float least = meeting.least_need;
    line = meeting.line;
    query_terms = meeting.query_projections;
    row_terms = meeting.row_projections;
    const auto [bottom, top] = RangeOf(row_terms, band.size);
    if (least > top) return false;

    const Scale scale{top, kSteps / (top - std::max(least, bottom) + 0x1p-100F)};
    uint32_t query_ends[kSteps];
    query_count = Sort(meeting.needs, group.size, scale, query_ends, queries, [&](auto needs, auto) HWY_ATTR {
      return hn::RebindMask(Ints(), hn::Le(needs, hn::Set(Floats(), top)));
    });
    // A thin staircase would wait for each of them.
    for (size_t i = 0; i < std::min<size_t>(query_count, 256); ++i)
      PrefetchFar(groups_.code(group.first_packed_row + (queries[query_count - 1 - i] & kPackedRowMask)), 1);
    SetAsideNearest(scale, least, band.size);
    row_count = 0;
    if (query_count > 0) {
      const auto end_step = hn::Set(Ints(), (queries[query_count - 1] >> kPackedRowBits) + 1);
      row_count = Sort(row_terms, band.size, scale, row_ends_, rows, [&](auto values, auto steps) HWY_ATTR {
        return hn::MaskedLt(hn::RebindMask(Ints(), hn::Ge(values, hn::Set(Floats(), least))), steps,
                            end_step);
      });
    }
    std::fill_n(queries + query_count, 2 * kMostTileQueries, kNoPackedQuery);
    std::fill_n(rows + row_count, kPanelRows, 0);
    AddBiases(group, band, meeting.floors);
    return true;
  }

  // A query needs only the first so many rows. Reaches rise with the place in `queries`.
  size_t Reach(size_t place) const {
    return row_ends_[queries[std::min(place, query_count - 1)] >> kPackedRowBits];
  }

  const Line* line = nullptr;
  float* query_terms = nullptr;
  float* row_terms = nullptr;

  // Packed rows, under kPackedRowMask. The lists are padded for the register tile.
  size_t query_count = 0;
  size_t row_count = 0;
  uint32_t queries[kMostGroupQueries + 2 * kMostTileQueries];
  uint32_t rows[kUnsortedRows + kMostCellRows];

  // The queries that meet every row, in the band's own order.
  size_t nearest_count = 0;
  uint32_t nearest[(kMostNearestTiles + 2) * kMostTileQueries];

 private:
  static constexpr size_t kSteps = 64;
  static constexpr float kInfinity = std::numeric_limits<float>::infinity();

  // The monotone function from projections to steps, which count down from the top.
  struct Scale {
    HWY_INLINE IntVector StepsOf(hn::Vec<Floats> values) const {
      const Floats d;
      const auto steps = hn::Mul(hn::Sub(hn::Set(d, top), values), hn::Set(d, per_step));
      return hn::ConvertInRangeTo(Ints(), hn::Min(steps, hn::Set(d, kSteps - 1)));
    }

    float top;
    float per_step;
  };

  // A few queries often need far more rows than the rest. Meeting all rows costs them less than sorting and
  // gathering those.
  HWY_INLINE void SetAsideNearest(Scale scale, float least, size_t size) {
    constexpr int32_t kSortingCost = 6;  // Of a row, against multiplying it by a tile's queries.
    const Ints di;
    int32_t steps[kMostNearestTiles + 1];
    IntVector reaches[kMostNearestTiles + 1];
    for (size_t tile = 0; tile <= kMostNearestTiles; ++tile) {
      const size_t after = tile * tile_queries_;
      steps[tile] = after < query_count ? queries[query_count - 1 - after] >> kPackedRowBits : -1;
      reaches[tile] = hn::Zero(di);
    }
    int32_t sampled = 0;
    for (size_t row = 0; row < size; row += 8 * kLanes, sampled += kLanes) {
      const auto values = hn::Load(Floats(), row_terms + row);
      // The last step would also have the rows that no query needs.
      const auto row_steps = hn::IfThenElse(hn::RebindMask(di, hn::Ge(values, hn::Set(Floats(), least))),
                                            scale.StepsOf(values), hn::Set(di, kSteps));
#pragma unroll
      for (size_t tile = 0; tile <= kMostNearestTiles; ++tile) {
        reaches[tile] =
            hn::Sub(reaches[tile], hn::VecFromMask(di, hn::Le(row_steps, hn::Set(di, steps[tile]))));
      }
    }
    size_t best = 0;
    int32_t best_cost = INT32_MAX;
    int32_t needless = 0;
    for (size_t tile = 0; tile <= kMostNearestTiles; ++tile) {
      const int32_t reach = hn::ReduceSum(di, reaches[tile]);
      const int32_t cost = needless + kSortingCost * reach;
      best = cost < best_cost ? tile : best;
      best_cost = std::min(best_cost, cost);
      // Unsorted rows also need a longer prefix, as no panel has only far ones.
      needless += sampled - reach + sampled / 4;
    }
    nearest_count = std::min(best * tile_queries_, query_count);
    query_count -= nearest_count;
    std::fill_n(std::copy_n(queries + query_count, nearest_count, nearest), 2 * kMostTileQueries,
                kNoPackedQuery);
  }

  // Also pads the values with minus infinity.
  static HWY_INLINE std::pair<float, float> RangeOf(float* values, size_t count) {
    const Floats d;
    auto low = hn::Set(d, values[0]);
    auto high = low;
    hn::StoreU(low, d, values + count);
    for (size_t i = 0; i < count; i += kLanes) {
      low = hn::Min(low, hn::Load(d, values + i));
      high = hn::Max(high, hn::Load(d, values + i));
    }
    hn::StoreU(hn::Set(d, -kInfinity), d, values + count);
    return {hn::ReduceMin(d, low), hn::ReduceMax(d, high)};
  }

  // Sorts by step the packed rows that wanted(values, steps) keeps. Returns their number.
  template <typename Wanted>
  HWY_INLINE size_t Sort(const float* values, size_t count, Scale scale, uint32_t (&ends)[kSteps],
                         uint32_t* HWY_RESTRICT out, const Wanted& wanted) {
    const Floats d;
    const Ints di;
    size_t kept = 0;
    auto packed_rows = hn::Iota(di, 0);
    for (size_t i = 0; i < count; i += kLanes, packed_rows = hn::Add(packed_rows, hn::Set(di, kLanes))) {
      const auto value = hn::Load(d, values + i);
      const auto steps = scale.StepsOf(value);
      const auto keep = wanted(value, steps);
      hn::StoreU(hn::Compress(hn::Or(hn::ShiftLeft<kPackedRowBits>(steps), packed_rows), keep), di,
                 unsorted_ + kept);
      kept += hn::CountTrue(di, keep);
    }
    std::ranges::fill(ends, 0);
    for (size_t i = 0; i < kept; ++i) ++ends[unsorted_[i] >> kPackedRowBits];
    uint32_t total = 0;
    for (uint32_t& end : ends) total += std::exchange(end, total);
    for (size_t i = 0; i < kept; ++i) {
      const uint32_t entry = unsorted_[i];
      out[ends[entry >> kPackedRowBits]++] = entry;
    }
    return kept;
  }

  HWY_INLINE void AddBiases(const QueryGroup& group, const Band& band, const float* floors) {
    const Floats d;
    const float* biases = &groups_.biases[group.first_packed_row];
    const float* row_biases = band.biases;
    const auto ceiling = hn::Set(d, line->ceiling);
    const auto any_error = hn::Set(d, line->any_error);
    const auto near_error = hn::Set(d, line->near_error);
    const auto residuals = hn::Set(d, std::sqrt(2.0F) * line->residuals);
    float* terms = query_terms;
    for (size_t i = 0, size = group.size; i < size; i += kLanes) {
      const auto room = hn::Abs(hn::Sub(ceiling, hn::Load(d, floors + i)));
      const auto error = hn::Min(any_error, hn::MulAdd(hn::Sqrt(room), residuals, near_error));
      hn::Store(hn::Add(hn::Sub(hn::Load(d, biases + i), hn::Load(d, terms + i)), error), d, terms + i);
    }
    terms = row_terms;
    for (size_t i = 0, size = band.size; i < size; i += kLanes) {
      hn::Store(hn::Add(hn::LoadU(d, row_biases + i), hn::Load(d, terms + i)), d, terms + i);
    }
  }

  const QueryGroups& groups_;
  const size_t tile_queries_;
  uint32_t row_ends_[kSteps];
  int32_t unsorted_[kMostCellRows + kLanes];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
