// What a query's pairs with all the rows of a cell have in common. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_VISIT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_VISIT_INL_H
#undef NEARJOIN_KERNEL_VISIT_INL_H
#else
#define NEARJOIN_KERNEL_VISIT_INL_H
#endif

#include <bit>

#include "kernel/collect/top_k_state.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

struct Approach {
  float centre_value;
  float squared_distance;  // To the centre.
  float slacks[kAnchors];  // For floating point, as docs/kernel.md lists it.
};

// All that an approach needs of the two vectors.
HWY_INLINE float CentreTerm(const Space& space, const QueryFacts& query, const float* point,
                            const float* centre) {
  const size_t stride = space.stride();
  const bool is_product = space.metric() == Metric::kDot || query.lift != 0;
  if (space.sieves())
    return is_product ? SteadyProduct(point, centre, stride) : SteadyProduct<true>(point, centre, stride);
  return is_product ? Product(point, centre, stride) : SquaredDistance(point, centre, stride);
}

HWY_INLINE Approach ApproachOf(const Space& space, const QueryFacts& query, const PackedCell& cell,
                               float centre_term) {
  const float rounding = space.rounding();
  const bool dot = space.metric() == Metric::kDot;
  Approach approach;
  float slack = query.score_error;
  if (dot || query.lift != 0) {
    approach.centre_value = centre_term;
    approach.squared_distance =
        query.length * query.length + cell.centre_length * cell.centre_length - 2 * approach.centre_value;
    const float longest = cell.centre_length + cell.radius + cell.drift;
    slack += (query.drift + 2 * rounding * query.length) * longest + cell.drift * query.length;
    if (!dot) {
      approach.centre_value -= 0.5F * cell.centre_length * cell.centre_length;
      slack += (cell.drift + 2 * rounding * longest) * longest;
    }
  } else {
    approach.squared_distance = centre_term;
    approach.centre_value = -0.5F * approach.squared_distance;
    const float drift = query.drift + cell.drift;
    const float farthest = Length(approach.squared_distance) + cell.radius + drift;
    slack += (drift + rounding * farthest) * farthest + rounding * cell.bias_size;
  }
  // At one of the anchors, the bias holds the row's product with the centre.
  const float more = slack + rounding * (query.length + cell.centre_length) * cell.radius;
  approach.slacks[kOrigin] = dot ? slack : more;
  approach.slacks[kCentre] = dot ? more : slack;
  return approach;
}

HWY_INLINE Approach ApproachOf(const Space& space, const QueryFacts& query, const float* point,
                               const PackedCell& cell, const float* centre) {
  return ApproachOf(space, query, cell, CentreTerm(space, query, point, centre));
}

// `needed` is the floor, less the centre's value and the origin's slack.
HWY_INLINE bool IsOutOfReach(const QueryFacts& query, const PackedCell& cell, float needed) {
  return cell.best_bias + query.length * cell.radius < needed;
}

// Rounding errors shrink with the query's length, so close to the centre it pays to round it anew.
HWY_INLINE bool IsClose(const QueryFacts& query, const Approach& approach) {
  return approach.squared_distance < 0.25F * query.length * query.length;
}

// The shortest of `count` prefixes that is likely to show that a panel's products stay below `needed`, or
// `count`.
HWY_INLINE size_t ChoosePrefix(const QueryPrefixes& mine, const CellPrefixes& usual, size_t count,
                               float needed) {
  const Floats d;
  uint64_t enough = uint64_t{1} << count;
  for (size_t i = 0; i < kMostPrefixes; i += kLanes) {
    const auto tails = hn::Mul(hn::Load(d, mine.tails + i), hn::Load(d, usual.tails + i));
    const auto likely = hn::MulAdd(hn::Load(d, mine.heads + i), hn::Load(d, usual.heads + i), tails);
    enough |= hn::BitsFromMask(d, hn::Lt(likely, hn::Set(d, needed))) << i;
  }
  return std::countr_zero(enough);
}

// The unit is the time to multiply one dimension of one pair.
struct VisitCost {
  float dims;  // That it multiplies for most rows, or would if its screen were anchored at the centre.
  float total;
};

// About what a Scanner spends on an encoded query and a filtered cell of a screened shard.
HWY_INLINE VisitCost CostOfVisit(const TopKState& top_k, uint32_t index, uint32_t number) {
  const PreparedShard& shard = top_k.shard();
  const QueryPoints& queries = top_k.queries();
  const PackedCell& cell = shard.packed.cells[number];
  const QueryFacts& query = queries.facts[index];
  const std::vector<Prefix>& prefixes = shard.space.prefixes();
  const auto dims = static_cast<float>(shard.base.dims());
  const Approach approach = ApproachOf(shard.space, query, queries.point(index), cell,
                                       &shard.packed.centres[number * shard.space.stride()]);
  const float needed = top_k[index].Floor() - approach.centre_value - approach.slacks[kOrigin];
  const float planning = 1500 + 15 * dims;
  if (IsOutOfReach(query, cell, needed) || top_k[index].crowded_at_one) return {0, planning};
  const size_t prefix = IsClose(query, approach)
                            ? prefixes.size()
                            : ChoosePrefix(queries.prefixes[index], shard.packed.cell_prefixes[number],
                                           prefixes.size(), needed - cell.usual_bias);
  const auto rows = static_cast<float>(cell.packed_rows);
  const float nearness = approach.squared_distance / (query.length * query.length);
  const float centred = prefixes.size() > 1 ? dims * std::clamp(nearness, 0.65F, 1.0F) : dims;
  if (prefix == prefixes.size()) return {centred, 2 * planning + (dims + 4) * rows};
  // Some panels pass their screen, and are scanned after all.
  const auto screened = static_cast<float>(prefixes[prefix].dims);
  return {std::min(centred, screened),
          2 * planning + (std::min(dims, 1.4F * screened + dims / 16) + 4) * rows};
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
