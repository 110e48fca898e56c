// How the signs of a query and a row cap their value. docs/kernel.md derives it.
// Everything here has the same bits on every target. Compiled once for each.
#if defined(NEARJOIN_KERNEL_CAPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_CAPS_INL_H
#undef NEARJOIN_KERNEL_CAPS_INL_H
#else
#define NEARJOIN_KERNEL_CAPS_INL_H
#endif

#include <algorithm>
#include <cmath>
#include <span>

#include "kernel/prepare/picking-inl.h"
#include "kernel/prepare/prepared_shard.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// The error of a guess shrinks with the query's length. But picking its coordinates anew, around the centre,
// pays only if that leaves less than this share of its square.
inline constexpr float kNearShare = 0.6F;

// If no more than this share of the signs differ, the two may well be parallel.
inline constexpr float kFewShare = 0.04F;

// `centre_term` is from CentreTerm.
HWY_INLINE float SquaredDistanceOf(const Space& space, const QueryFacts& query, const PackedCell& cell,
                                   float centre_term) {
  if (space.metric() != Metric::kDot) return centre_term;
  return query.length * query.length + cell.centre_length * cell.centre_length - 2 * centre_term;
}

HWY_INLINE bool IsNear(const QueryFacts& query, float squared_distance) {
  return squared_distance < kNearShare * query.length * query.length;
}

HWY_INLINE Anchor AnchorOfSigns(const Space& space, const QueryFacts& query, const PackedCell& cell,
                                float centre_term) {
  return query.always_centred || IsNear(query, SquaredDistanceOf(space, query, cell, centre_term)) ? kCentre
                                                                                                   : kOrigin;
}

// A query, as it is seen from a cell's centre.
struct Bearing {
  // Returns the query's code at the anchor. At the centre's, it writes the query's point less the centre to
  // `offset`, that code's values to `values`, and its picks to `room`.
  HWY_INLINE QueryCode Take(const PreparedShard& shard, const QueryPoints& queries, uint32_t index,
                            uint32_t cell, float centre_term, float* offset, int8_t* values, uint16_t* room) {
    const Space& space = shard.space;
    const size_t stride = space.stride();
    const QueryFacts& query = queries.facts[index];
    const bool dot = space.metric() == Metric::kDot;
    anchor = AnchorOfSigns(space, query, shard.packed.cells[cell], centre_term);
    float squares = SquaredDistanceOf(space, query, shard.packed.cells[cell], centre_term);
    float length = query.length;
    is_near = IsNear(query, squares);
    const Picking& picking = queries.pickings[is_near];
    Picked picked = query.picked;
    QueryCode code = query.code;
    if (anchor == kCentre) {
      Subtract(queries.point(index), &shard.packed.centres[cell * stride], stride, offset);
      if (dot) squares = SteadyProduct(offset, offset, stride);
      length = std::sqrt(squares);
      code = RoundSteadily(offset, Length(squares), stride, values);
      picked = PickCoordinates(picking, code, length, stride, room);
    }
    picks = anchor == kCentre ? room : queries.picks_of(index);
    first_twice = picking.once;
    end_of_picks = picking.picks;
    distance = std::sqrt(squares);

    // Where rounding blurs the points, caps must not part them.
    const float centre_length = shard.packed.cells[cell].centre_length;
    const float blur =
        2 * space.Drift(distance + centre_length) + (dot ? space.rounding() * centre_length : 0);
    base = (dot ? centre_term + blur * centre_length : -0.5F * squares) +
           (blur + space.rounding() * distance) * (distance + blur);
    const float slope = picking.slope * length;
    weight = static_cast<float>(std::max(picked[0] + 2 * picked[1], 1));
    const float share = slope / weight;
    few = kFewShare * weight;
    whole = length + blur;
    reach = slope + blur;
    step = 2 * share;
    inverse_step = weight / (2 * slope);
    deviation = share * std::sqrt(static_cast<float>(std::max(picked[0] + 4 * picked[1], 1)));
    if (!(distance < kLongestPoint)) {
      base = kNoCap;
      whole = reach = step = deviation = 0;
      inverse_step = kNoCap;
    }
    return code;
  }

  // After Take. A row that equals the query then counts as parallel, so that its cap is a true upper bound.
  HWY_INLINE void SpareCopies(const PreparedShard& shard, const QueryPoints& queries, uint32_t index,
                              uint32_t cell) {
    const Space& space = shard.space;
    const size_t dims = shard.packed.signs.dims;
    const float* point = queries.point(index) + space.stride() - dims;
    const float* centre = &shard.packed.centres[(cell + 1) * space.stride() - dims];
    const auto stretch = static_cast<float>(space.RowOverQuery(queries.facts[index].squares));
    const float length = queries.facts[index].length;
    // Under dot, the row's point is rounded on its own, and so a sign this close to changing may differ.
    const float leeway = 3 * space.Drift(stretch * length);
    uint32_t differing = 0;
    for (size_t i = 0; i < end_of_picks; ++i) {
      const size_t dim = picks[i] / kPlaneBytes;
      if (dim >= dims) continue;
      const float side = i / kHalfStep % 2 == 0 ? 1 : -1;
      const bool agrees = side * (stretch * point[dim] - centre[dim]) > leeway;
      differing += agrees ? 0 : i < first_twice ? 1 : 2;
    }
    few = std::max(few, static_cast<float>(differing));
    whole += space.rounding() * (length + shard.packed.cells[cell].centre_length);
  }

  // Of a row with this bias at the anchor, and this radius. `differing` counts the signs that differ.
  HWY_INLINE float CapOf(float margin, float bias, float radius, float differing) const {
    return base + bias +
           radius * ((differing <= few ? whole : reach - step * differing) + margin * deviation);
  }

  const uint16_t* picks;
  uint16_t first_twice;
  uint16_t end_of_picks;
  Anchor anchor;
  bool is_near;
  float distance;
  float base;
  float weight;  // Of all the picks.
  float few;
  // For a row at distance 1 from the centre: the product if so few signs differ, and otherwise what it starts
  // from, what each takes off, and its error.
  float whole;
  float reach;
  float step;
  float inverse_step;
  float deviation;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
