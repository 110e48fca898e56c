// Projects a group and a band onto the line between their centres, and sorts the queries and rows that can
// still be near enough into steps. docs/kernel.md proves the bound. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_STEPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_STEPS_INL_H
#undef NEARJOIN_KERNEL_STEPS_INL_H
#else
#define NEARJOIN_KERNEL_STEPS_INL_H
#endif

#include <algorithm>
#include <limits>
#include <utility>

#include "kernel/staircase/band-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A slot shares a word with whatever it is sorted by.
inline constexpr uint32_t kSlotBits = 16;
inline constexpr uint32_t kSlotMask = (1 << kSlotBits) - 1;
inline constexpr uint32_t kNoQuerySlot = kMostGroupQueries;

// Queries and rows go by their slots in the group and in the band. A pair's value is at most
// `shared` + query_terms[query] + row_terms[row] + the product of their codes times both scales.
template <typename Form>
class Steps {
 public:
  Steps(const Space& space, const QueryGroups& groups)
      : space_(space),
        groups_(groups),
        axis_(space.stride()),
        errors_(space.stride()),
        axis_codes_(2 * space.stride()) {}

  // Returns whether any pair is left. Floors and homes are by slot, and a query skips its home. After the
  // last query, floors are above every value.
  bool Build(size_t number, const float* floors, const uint32_t* homes, const Band& band) {
    const QueryGroup& group = groups_.groups[number];
    const Axis axis = DrawAxis(number, band);
    Project(groups_.panels_of(group), RoundUp(group.size, kPanelRows), space_.stride() / kGroupBytes,
            axis.code, group.scale, query_terms);
    const float least = SetNeeds(group, floors, homes, band.cell_number, axis);
    if (least > axis.length * (band.radius + band.residual)) return false;

    Project(band.panels, band.size, groups_.rungs.back() / kGroupBytes, axis.code, band.scale, row_terms);
    const auto [bottom, top] = RangeOf(row_terms, band.size);
    if (least > top) return false;

    const float per_step = kSteps / (top - std::max(least, bottom) + 0x1p-100F);
    uint32_t query_ends[kSteps];
    row_count = Sort<true>(row_terms, band.size, least, top, per_step, row_ends_, rows);
    query_count = Sort<false>(needs_, group.size, top, top, per_step, query_ends, queries);
    std::fill_n(queries + query_count, 2 * kTileQueries, kNoQuerySlot);
    std::fill_n(rows + row_count, kPanelRows, 0);
    AddBiases(group, band);
    return true;
  }

  // A query needs only the first so many rows. Reaches rise with the place in `queries`.
  size_t Reach(size_t place) const {
    return row_ends_[queries[std::min(place, query_count - 1)] >> kSlotBits];
  }

  // Whether the codes' error is a large share of the values that a query with this floor wants.
  bool IsCoarseFor(float floor) const { return product_error_ > 0.2F * (ceiling_ - floor); }

  float shared = 0;
  float largest_row_term = 0;  // Or more.
  HWY_ALIGN float query_terms[kMostGroupQueries + kPanelRows];
  HWY_ALIGN float row_terms[kMostCellRows + kPanelRows];

  // Slots, under kSlotMask. Both lists are padded for the register tile.
  size_t query_count = 0;
  size_t row_count = 0;
  uint32_t queries[kMostGroupQueries + 2 * kTileQueries];
  uint32_t rows[kMostCellRows + kPanelRows];

 private:
  static constexpr size_t kSteps = 64;
  static constexpr float kInfinity = std::numeric_limits<float>::infinity();

  // The line from the cell's centre to the group's, rounded. Projections are not divided by its length.
  struct Axis {
    QueryCode code;
    float length;
    float gap;  // The projection of the line itself, less all errors.
  };

  HWY_INLINE Axis DrawAxis(size_t number, const Band& band) {
    const QueryGroup& group = groups_.groups[number];
    const PackedCell& cell = *band.cell;
    const size_t stride = space_.stride();
    const float* centre = groups_.centre(number);
    float* line = axis_.data();
    Subtract(centre, band.centre, stride, line);
    const float squares = Product(line, line, stride);
    const float distance = Length(squares);
    const QueryCode code = RoundQuery(space_, line, distance, axis_codes_.data(), errors_.data());
    Subtract(line, errors_.data(), stride, errors_.data());
    const float length = Length(Product(errors_.data(), errors_.data(), stride));

    const bool dot = space_.metric() == Metric::kDot;
    const float rounding = 2 * space_.rounding();
    const float radii = group.radius + band.radius;
    const float residuals = group.residual + band.residual;
    const float drift = space_.Drift(group.length) + cell.drift;
    const float size =
        (dot ? group.centre_length + cell.centre_length : distance) + radii + residuals + drift;
    const float slack = (drift + rounding * size) * size + rounding * cell.bias_size + group.score_error;
    const float line_error = code.reach * residuals + code.residual * radii;
    product_error_ = (group.radius + group.residual) * band.residual + group.residual * band.radius;
    shared =
        (dot ? Product(centre, band.centre, stride) : -0.5F * squares) + slack + line_error + product_error_;
    largest_row_term = cell.bias_size + length * (band.radius + band.residual);
    const float lengths = dot ? 0.5F * (group.length * group.length + cell.longest * cell.longest) : 0;
    ceiling_ = slack + lengths;
    return {code, length, Product(line, errors_.data(), stride) - length * (residuals + rounding * size)};
  }

  HWY_INLINE void Project(const uint8_t* panels, size_t count, size_t groups, const QueryCode& axis,
                          float scale, float* out) const {
    constexpr size_t kVectors = 4;
    const Floats d;
    const auto unit = hn::Set(d, axis.scale * scale);
    const auto offset = hn::Set(Ints(), axis.offset);
    for (size_t first = 0; first < count; first += kVectors * kLanes) {
      const size_t start = first / kPanelRows * kPanelRows;
      const RegisterTile<1, kVectors, Form> tile(&axis.values, space_.stride(),
                                                 {panels + (start * groups + first - start) * kGroupBytes,
                                                  std::min<size_t>(kPanelRows, count - start), groups});
#pragma unroll
      for (size_t v = 0; v < kVectors; ++v) {
        hn::Store(hn::Mul(hn::ConvertTo(d, hn::Sub(tile.sums[0][v], offset)), unit), d,
                  out + first + v * kLanes);
      }
    }
  }

  // Sets the projection that a row must reach for each query, and returns the least.
  HWY_INLINE float SetNeeds(const QueryGroup& group, const float* floors, const uint32_t* homes,
                            uint32_t cell, const Axis& axis) {
    const Floats d;
    const auto length = hn::Set(d, axis.length * std::sqrt(2.0F) * (1 + space_.rounding()));
    auto least = hn::Set(d, kInfinity);
    for (size_t i = 0; i < group.size; i += kLanes) {
      const auto room = hn::Sub(hn::Set(d, ceiling_), hn::Load(d, floors + i));
      const auto start = hn::Add(hn::Load(d, query_terms + i), hn::Set(d, axis.gap));
      const auto at_home = hn::RebindMask(d, hn::Eq(hn::Load(Places(), homes + i), hn::Set(Places(), cell)));
      const auto need = hn::IfThenElse(hn::Or(at_home, hn::Lt(room, hn::Zero(d))), hn::Set(d, kInfinity),
                                       hn::NegMulAdd(length, hn::Sqrt(hn::Abs(room)), start));
      hn::Store(need, d, needs_ + i);
      least = hn::Min(least, need);
    }
    return hn::ReduceMin(d, least);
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

  // Sorts the slots whose value is on one side of `limit` by step, from `top` down. Returns their number.
  template <bool kAbove>
  HWY_INLINE size_t Sort(const float* values, size_t count, float limit, float top, float per_step,
                         uint32_t (&ends)[kSteps], uint32_t* HWY_RESTRICT out) {
    const Floats d;
    const Ints di;
    size_t kept = 0;
    auto slots = hn::Iota(di, 0);
    for (size_t i = 0; i < count; i += kLanes, slots = hn::Add(slots, hn::Set(di, kLanes))) {
      const auto value = hn::Load(d, values + i);
      const auto keep = kAbove ? hn::Ge(value, hn::Set(d, limit)) : hn::Le(value, hn::Set(d, limit));
      const auto step =
          hn::Min(hn::Mul(hn::Sub(hn::Set(d, top), value), hn::Set(d, per_step)), hn::Set(d, kSteps - 1));
      const auto entry = hn::Or(hn::ShiftLeft<kSlotBits>(hn::ConvertInRangeTo(di, step)), slots);
      hn::StoreU(hn::Compress(entry, hn::RebindMask(di, keep)), di, unsorted_ + kept);
      kept += hn::CountTrue(d, keep);
    }
    std::ranges::fill(ends, 0);
    for (size_t i = 0; i < kept; ++i) ++ends[unsorted_[i] >> kSlotBits];
    uint32_t total = 0;
    for (uint32_t& end : ends) total += std::exchange(end, total);
    for (size_t i = 0; i < kept; ++i) {
      const uint32_t entry = unsorted_[i];
      out[ends[entry >> kSlotBits]++] = entry;
    }
    return kept;
  }

  HWY_INLINE void AddBiases(const QueryGroup& group, const Band& band) {
    const Floats d;
    const float* biases = &groups_.biases[group.first_slot];
    const float* row_biases = band.biases;
    for (size_t i = 0, size = group.size; i < size; i += kLanes) {
      hn::Store(hn::Sub(hn::Load(d, biases + i), hn::Load(d, query_terms + i)), d, query_terms + i);
    }
    for (size_t i = 0, size = band.size; i < size; i += kLanes) {
      hn::Store(hn::Add(hn::LoadU(d, row_biases + i), hn::Load(d, row_terms + i)), d, row_terms + i);
    }
  }

  const Space& space_;
  const QueryGroups& groups_;
  float ceiling_ = 0;  // A pair's value is at most this, less half its squared distance.
  float product_error_ = 0;
  Array<float> axis_;
  Array<float> errors_;
  Array<int8_t> axis_codes_;
  HWY_ALIGN float needs_[kMostGroupQueries];
  uint32_t row_ends_[kSteps];
  int32_t unsorted_[kMostCellRows + kLanes];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
