// Multiplies the pairs of a staircase, over the shortest prefix that rules out nearly all of them.
// docs/kernel.md proves the bound. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_CLIMBER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_CLIMBER_INL_H
#undef NEARJOIN_KERNEL_CLIMBER_INL_H
#else
#define NEARJOIN_KERNEL_CLIMBER_INL_H
#endif

#include <algorithm>
#include <bit>

#include "kernel/staircase/suspects-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// It starts at the farthest queries and the shortest prefix, and takes a longer one whenever suspects cost
// more.
template <typename Form>
class Climber {
 public:
  Climber(const QueryGroups& groups, const Steps<Form>& steps, const Band& band, TopKState& top_k,
          Collector& collector)
      : space_(top_k.shard().space),
        groups_(groups),
        steps_(steps),
        band_(band),
        stride_(space_.stride()),
        // The odd lines spread the panels' prefixes over the cache.
        panel_bytes_(kPanelRows * stride_ + 9 * kCacheLine),
        most_suspects_(std::min(kMostSuspects, kTileQueries * (top_k.k() + 40))),
        suspect_cost_(10 + static_cast<float>(stride_) / 32),
        suspects_(groups, steps, band, top_k, collector),
        gathered_(DivideUp(MostCellRows(stride_), kPanelRows) * panel_bytes_) {}

  // `floors` are by slot of the group, and are raised.
  HWY_NOINLINE void Climb(const QueryGroup& group, float* floors) {
    group_ = &group;
    floors_ = floors;
    gathered_rows_ = gathered_dims_ = 0;
    SetRung(0);
    for (size_t first = 0; first < steps_.query_count; first += kTileQueries) {
      const size_t reach = steps_.Reach(first + kTileQueries - 1);
      for (size_t row = 0; row < reach;) row = Advance(first, row, reach);
    }
    if (suspects_.count > 0) suspects_.Decide(group, floors);
  }

 private:
  // A product of codes is below 2^27, so a start or threshold at one of these limits decides alone, or errs
  // on the side of keeping the pair. Nothing overflows.
  static constexpr float kHighestThreshold = 1 << 29;
  static constexpr float kLowestStart = -(1 << 28);
  static constexpr int32_t kHighestStart = 3 << 28;
  static constexpr int32_t kNoRow = -kHighestStart;
  static constexpr int32_t kNoQuery = 1 << 30;

  // Costs are in cycles, roughly.
  static constexpr float kDimCost = (Form::kShortSums ? 2.0F : 1.0F) * kTileQueries / (8 * kLanes);
  static constexpr float kRungCost = 300;

  // Takes a tile's queries past some more rows, or to a longer prefix. Returns the next row.
  HWY_INLINE size_t Advance(size_t query, size_t first, size_t reach) {
    if (reach > started_rows_) Gather(reach);
    SuspectRows* const end_before = suspects_.end;
    const size_t count_before = suspects_.count;
    const size_t end = Screen(query, first, reach);
    const size_t dims = groups_.rungs[rung_];
    if (rung_ + 1 < groups_.rungs.size()) {
      // The debt is what a longer prefix would have saved lately.
      const size_t next_dims = groups_.rungs[rung_ + 1];
      const float dim_cost = kDimCost * static_cast<float>(end - first);
      const float cost = suspect_cost_ * static_cast<float>(suspects_.count - count_before);
      debt_ = std::max(0.0F, debt_ + cost - dim_cost * static_cast<float>(next_dims - dims));
      if (debt_ > kRungCost) {
        SetRung(rung_ + 1);
        if (cost > dim_cost * static_cast<float>(next_dims)) {
          suspects_.end = end_before;
          suspects_.count = count_before;
          return first;
        }
      }
    }
    if (suspects_.count >= most_suspects_) {
      suspects_.Decide(*group_, floors_);
      for (size_t q = query; end < reach && q < std::min(query + kTileQueries, steps_.query_count); ++q) {
        SetThresholds((steps_.queries[q] & kSlotMask) / kLanes * kLanes, 1);
      }
    }
    return end;
  }

  HWY_NOINLINE void SetRung(size_t rung) {
    rung_ = rung;
    debt_ = 0;
    started_rows_ = 0;
    // The product of two tails is at most a weighted mean of their squares, and nearest to it at these
    // weights.
    const float ratio = std::sqrt((band_.mean_tails[rung] + 1) / (group_->mean_tails[rung] + 1));
    query_weight_ = 0.5F * (1 + space_.rounding()) * ratio;

    const Floats d;
    const float* tails = band_.tails(rung);
    const float* terms = steps_.row_terms;
    const auto weight = hn::Set(d, 0.5F * (1 + space_.rounding()) / ratio);
    const auto largest = hn::Set(d, steps_.largest_row_term);
    const auto per_unit = hn::Set(d, 1 / (group_->scale * band_.scale));
    for (size_t i = 0, size = band_.size; i < size; i += kLanes) {
      const auto start = hn::MulAdd(hn::Load(d, tails + i), weight,
                                    hn::Mul(hn::Sub(hn::Load(d, terms + i), largest), per_unit));
      hn::Store(
          hn::ConvertInRangeTo(Ints(), hn::Clamp(start, hn::Set(d, kLowestStart), hn::Set(d, kHighestStart))),
          Ints(), start_of_slot_ + i);
    }
    SetThresholds(0, group_->size);
    thresholds_[kNoQuerySlot] = kNoQuery;
  }

  // Sets the sum that a row must reach, for whole vectors of queries.
  HWY_INLINE void SetThresholds(size_t first, size_t count) {
    const Floats d;
    const Ints di;
    const float* tails = &groups_.tails[rung_][group_->first_slot];
    const int32_t* offsets = &groups_.offsets[rung_][group_->first_slot];
    const float* terms = steps_.query_terms;
    const float* floors = floors_;
    const auto weight = hn::Set(d, query_weight_);
    const auto shared = hn::Set(d, steps_.shared + steps_.largest_row_term);
    const auto per_unit = hn::Set(d, 1 / (group_->scale * band_.scale));
    for (size_t i = first; i < first + count; i += kLanes) {
      const auto needed = hn::Sub(hn::Load(d, floors + i), hn::Add(hn::Load(d, terms + i), shared));
      const auto sum = hn::NegMulAdd(hn::Load(d, tails + i), weight, hn::Mul(needed, per_unit));
      const auto whole = hn::ConvertInRangeTo(
          di, hn::Clamp(sum, hn::Set(d, -kHighestThreshold), hn::Set(d, kHighestThreshold)));
      // Both conversions may have rounded the wrong way.
      hn::Store(hn::Add(hn::Sub(whole, hn::Set(di, 2)), hn::Load(di, offsets + i)), di, thresholds_ + i);
    }
  }

  // Lays out at least the first `count` rows of the steps in panels, with the sums that they start from.
  HWY_NOINLINE void Gather(size_t count) {
    count = RoundUp(count, kPanelRows);
    for (size_t row = gathered_rows_; row < count; row += kLanes) {
      const auto slots = hn::And(hn::LoadU(Places(), steps_.rows + row), hn::Set(Places(), kSlotMask));
      hn::Store(hn::Mul(slots, hn::Set(Places(), band_.row_stride)), Places(), code_places_ + row);
    }
    const size_t dims = RoundUp(groups_.rungs[rung_], kBlockBytes);
    if (dims > gathered_dims_) Transpose(0, gathered_rows_, std::exchange(gathered_dims_, dims), dims);
    Transpose(gathered_rows_, count, 0, gathered_dims_);
    gathered_rows_ = std::max(gathered_rows_, count);

    const uint32_t* rows = steps_.rows;
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t row = started_rows_; row < count; ++row) starts_[row] = start_of_slot_[rows[row] & kSlotMask];
    if (count > steps_.row_count) std::fill(starts_ + steps_.row_count, starts_ + count, kNoRow);
    started_rows_ = count;
  }

  HWY_INLINE void Transpose(size_t begin, size_t end, size_t first_dim, size_t end_dim) {
    const uint8_t* codes = band_.code(0);
    for (size_t row = begin; row < end; row += kLanes) {
      ToPanel(codes, code_places_ + row, first_dim, end_dim, 0, ColumnOf(row));
    }
  }

  HWY_INLINE uint8_t* ColumnOf(size_t row) const {
    return &gathered_[row / kPanelRows * panel_bytes_ + row % kPanelRows * kGroupBytes];
  }

  // Lists the suspects of a tile's queries, from row `first` on. It stops early if there are many, so that
  // they may raise the floors. Returns the next row.
  HWY_INLINE size_t Screen(size_t query, size_t first, size_t reach) {
    const int8_t* codes[kTileQueries];
    int32_t thresholds[kTileQueries];
    uint32_t places[kTileQueries];
    const int8_t* group_codes = groups_.code(group_->first_slot);
#pragma unroll
    for (size_t q = 0; q < kTileQueries; ++q) {
      const uint32_t slot = steps_.queries[query + q] & kSlotMask;
      codes[q] = group_codes + slot % kNoQuerySlot * groups_.code_stride;
      thresholds[q] = thresholds_[slot];
      places[q] = slot << kSlotBits;
      __builtin_prefetch(group_codes +
                         (steps_.queries[query + kTileQueries + q] & kSlotMask) * groups_.code_stride);
    }
    const size_t groups = groups_.rungs[rung_] / kGroupBytes;
    SuspectRows* next = suspects_.end;
    size_t count = suspects_.count;
    const auto multiply = [&]<size_t kVectors>(size_t row) HWY_ATTR __attribute__((always_inline)) {
      const RegisterTile<kTileQueries, kVectors, Form> tile(
          codes, stride_, {ColumnOf(row), kPanelRows, groups}, starts_ + row, thresholds);
#pragma unroll
      for (size_t q = 0; q < kTileQueries; ++q) {
        uint64_t bits = tile.NotNegative(q);
        asm("" : "+r"(bits));  // Keeps the compiler from moving the six words back into a vector.
        *next = {bits, static_cast<uint32_t>(places[q] + row)};
        next += bits != 0;
        count += std::popcount(bits);
      }
      return row + kVectors * kLanes;
    };
    size_t row = first;
    while (row + kTileRows / 2 < reach && count < most_suspects_)
      row = multiply.template operator()<kTileVectors>(row);
    if (row < reach && count < most_suspects_) row = multiply.template operator()<kTileVectors / 2>(row);
    suspects_.count = count;
    suspects_.end = next;
    return row;
  }

  const Space& space_;
  const QueryGroups& groups_;
  const Steps<Form>& steps_;
  const Band& band_;
  const size_t stride_;
  const size_t panel_bytes_;
  const size_t most_suspects_;
  const float suspect_cost_;
  Suspects<Form> suspects_;

  // Of the current staircase.
  const QueryGroup* group_ = nullptr;
  float* floors_ = nullptr;
  Array<uint8_t> gathered_;
  size_t gathered_rows_ = 0;
  size_t gathered_dims_ = 0;
  HWY_ALIGN uint32_t code_places_[kMostCellRows];

  // Of the current rung.
  size_t rung_ = 0;
  float debt_ = 0;
  float query_weight_ = 0;
  size_t started_rows_ = 0;
  HWY_ALIGN int32_t thresholds_[kNoQuerySlot + 1];
  HWY_ALIGN int32_t start_of_slot_[kMostCellRows];
  HWY_ALIGN int32_t starts_[kMostCellRows];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
