// Decides the pairs of a staircase that its prefixes could not rule out. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_SUSPECTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_SUSPECTS_INL_H
#undef NEARJOIN_KERNEL_SUSPECTS_INL_H
#else
#define NEARJOIN_KERNEL_SUSPECTS_INL_H
#endif

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "kernel/collect/collector.h"
#include "kernel/scan/visit-inl.h"
#include "kernel/staircase/steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// The most suspects that wait before a panel adds its own.
inline constexpr size_t kMostSuspects = 1504;

// The suspect rows of one query in one register tile.
struct SuspectRows {
  uint64_t bits;  // As RegisterTile::NotNegative gives them.
  uint32_t
      place;  // The query's packed row above kPackedRowBits, and the tile's first place in Steps::rows below.
};

// Suspects wait in a list, since long loops without branches decide them far quicker than short ones.
template <typename Form>
class Suspects {
 public:
  Suspects(const QueryGroups& groups, const Steps& steps, OpenBand& band, TopKState& top_k,
           Collector& collector)
      : space_(top_k.shard().space),
        groups_(groups),
        steps_(steps),
        band_(band),
        top_k_(top_k),
        collector_(collector),
        stride_(space_.stride()),
        offset_(stride_),
        found_list_(1, kCapacity + top_k.most_waiting() + kWidestVector) {}

  // Empties the list. The pairs that pass wait in turn, since several of one query cost little more than one.
  // `floors` are by packed row of the group. Returns whether it may have raised any.
  HWY_NOINLINE bool Decide(const QueryGroup& group, float* floors) {
    constexpr size_t kPassedPerQuery = 6;
    ListPairs();
    band_.UnpackRows({pairs_, count}, kPackedRowMask);
    size_t passed = MultiplyCodes(group, floors);
    if (top_k_.gate().closes_packed_rows()) {
      passed = top_k_.gate().KeepOpen(&groups_.query_of_packed[group.first_packed_row], *band_.cell,
                                      band_.first_packed_row, {pairs_, passed});
    }
    passed_count_ = std::copy_n(pairs_, passed, passed_ + passed_count_) - passed_;
    end = waiting;
    count = 0;
    if (passed_count_ < std::min(kMostPassed, kPassedPerQuery * group.size)) return false;
    OfferPassed(group, floors);
    return true;
  }

  // Must end each staircase.
  HWY_INLINE void Finish(const QueryGroup& group, float* floors) {
    if (count > 0) Decide(group, floors);
    if (passed_count_ > 0) OfferPassed(group, floors);
  }

  static constexpr size_t kCapacity = kMostSuspects + kMostTileQueries * kPanelRows + kLanes;

  static_assert(kCapacity <= std::min<size_t>(kMostOffered, kMostCellRows) && kPackedRowBits == 16);

  SuspectRows waiting[kCapacity];
  SuspectRows* end = waiting;
  size_t count = 0;  // Of the bits.

 private:
  static constexpr size_t kMostPassed = 6144;
  static constexpr uint32_t kNoPair = UINT32_MAX;

  HWY_NOINLINE void OfferPassed(const QueryGroup& group, float* floors) {
    const uint32_t* queries = &groups_.query_of_packed[group.first_packed_row];
    const size_t passed = std::exchange(passed_count_, 0);
    hwy::VQSort(passed_, passed, hwy::SortAscending());
    passed_[passed] = kNoPair;
    size_t runs = 0;
    for (size_t i = 0; i < passed; ++i) {
      run_ends_[runs] = i + 1;
      runs += (passed_[i] ^ passed_[i + 1]) > kPackedRowMask;
    }
    constexpr size_t kAhead = 3;
    for (size_t run = 0; run < runs + kAhead; ++run) {
      if (run < runs) PrefetchQuery(queries[passed_[run_ends_[run] - 1] >> kPackedRowBits]);
      if (run < kAhead) continue;
      const size_t first = run == kAhead ? 0 : run_ends_[run - kAhead - 1];
      const uint32_t packed_row = passed_[first] >> kPackedRowBits;
      for (size_t next = first, last = run_ends_[run - kAhead]; next < last; next += kCapacity)
        Offer(queries[packed_row], {passed_ + next, std::min(kCapacity, last - next)});
      floors[packed_row] = top_k_[queries[packed_row]].Floor();
    }
  }

  // Takes one bit from each entry, and queues the entry again if it has more.
  HWY_INLINE void ListPairs() {
    SuspectRows* last = end;
    for (size_t i = 0, total = count; i < total; ++i) {
      const SuspectRows rows = waiting[i];
      const uint32_t row =
          steps_.rows[(rows.place & kPackedRowMask) + rows_of_bits_[std::countr_zero(rows.bits)]];
      pairs_[i] = (rows.place & ~kPackedRowMask) | (row & kPackedRowMask);
      const uint64_t rest = rows.bits & (rows.bits - 1);
      *last = {rest, rows.place};
      last += rest != 0;
    }
  }

  // Keeps the pairs whose whole codes leave them a chance, and returns their number.
  HWY_INLINE size_t MultiplyCodes(const QueryGroup& group, const float* floors) {
    const hn::FixedTag<float, 4> d;
    const hn::FixedTag<int32_t, 4> di;
    const hn::FixedTag<uint32_t, 4> du;
    const int32_t* offsets = &groups_.offsets.back()[group.first_packed_row];
    const int8_t* codes = groups_.code(group.first_packed_row);
    const size_t total = count;
    std::fill_n(pairs_ + total, 3, pairs_[0]);
    for (size_t first = 0; first < total; first += 4) {
      const int8_t* queries[4];
      const uint8_t* rows[4];
      HWY_ALIGN int32_t starts[4];
      HWY_ALIGN float needs[4];
#pragma unroll
      for (size_t i = 0; i < 4; ++i) {
        const uint32_t query = pairs_[first + i] >> kPackedRowBits;
        const uint32_t row = pairs_[first + i] & kPackedRowMask;
        queries[i] = codes + query * groups_.code_stride;
        rows[i] = band_.code(row);
        starts[i] = offsets[query];
        needs[i] = floors[query] - steps_.query_terms[query] - steps_.row_terms[row];
      }
      const auto products = hn::ConvertTo(d, hn::Sub(FourProducts(rows, queries), hn::Load(di, starts)));
      const auto bounds =
          hn::MulAdd(products, hn::Set(d, group.scale * band_.scale), hn::Set(d, steps_.line->shared));
      const auto keep = hn::RebindMask(du, hn::Ge(bounds, hn::Load(d, needs)));
      hn::StoreU(hn::IfThenElse(keep, hn::LoadU(du, pairs_ + first), hn::Set(du, kNoPair)), du,
                 pairs_ + first);
    }
    // A store whose place depends on a product would hold up the loads of the next.
    size_t passed = 0;
    for (size_t first = 0; first < total; first += kLanes) {
      const auto pairs = hn::LoadU(Places(), pairs_ + first);
      const auto keep = hn::MaskedNe(hn::FirstN(Places(), total - first), pairs, hn::Set(Places(), kNoPair));
      hn::StoreU(hn::Compress(pairs, keep), Places(), pairs_ + passed);
      passed += hn::CountTrue(Places(), keep);
    }
    return passed;
  }

  // Each still has what OffsetPerCode() leaves in it.
  HWY_INLINE auto FourProducts(const uint8_t* const* rows, const int8_t* const* queries) const {
    const Bytes d8;
    IntVector sums[4] = {hn::Zero(Ints()), hn::Zero(Ints()), hn::Zero(Ints()), hn::Zero(Ints())};
    HWY_ASSUME(stride_ > 0);
#pragma nounroll
    for (size_t dim = 0; dim < stride_; dim += hn::Lanes(d8)) {
#pragma unroll
      for (size_t i = 0; i < 4; ++i) {
        auto codes = hn::Load(SignedBytes(), queries[i] + dim);
        if constexpr (Form::kShortSums) {
          codes =
              hn::IfThenElseZero(hn::FirstN(SignedBytes(), std::min(stride_ - dim, hn::Lanes(d8))), codes);
          sums[i] = AddExactProducts(false, sums[i], hn::Set(d8, ZeroPoint(space_)), hn::Neg(codes));
        }
        sums[i] = AddExactProducts(!Form::kShortSums, sums[i], hn::Load(d8, rows[i] + dim), codes);
      }
    }
    return TotalsOf(sums);
  }

  HWY_INLINE void PrefetchQuery(uint32_t query) const {
    __builtin_prefetch(&top_k_[query]);
    __builtin_prefetch(&top_k_.queries().facts[query]);
    Prefetch(top_k_.queries().point(query), stride_ * sizeof(float));
    top_k_.PrefetchWaiting(query);
  }

  // Bounds the pairs again with the query unrounded, which is about three times as tight.
  HWY_INLINE void Offer(uint32_t query, std::span<const uint32_t> pairs) {
    const Floats d;
    const hn::Rebind<uint8_t, Floats> d8;
    const float* point = top_k_.queries().point(query);
    float* offset = offset_.data();
    const float squares = SquaredDistance(point, band_.centre, stride_, offset);
    const QueryFacts& facts = top_k_.queries().facts[query];
    const Approach approach = space_.metric() == Metric::kDot
                                  ? ApproachOf(space_, facts, point, *band_.cell, band_.centre)
                                  : ApproachOf(space_, facts, *band_.cell, squares);
    const float error = Length(squares) * band_.residual;
    const float slack = approach.slacks[kCentre] + space_.rounding() * error;
    const float shift = approach.centre_value + slack + error;
    // One side's rounding is all of this error, so its deviation is a larger share of it.
    const float gap = (1 + std::min(1.0F, 1.5F * top_k_.error_share())) * error + 2 * slack;
    const float floor = top_k_[query].Floor();
    const auto zero_point = hn::Set(Ints(), ZeroPoint(space_));

    Estimates found = found_list_.View(0);
    for (size_t i = 0; i < pairs.size(); ++i) {
      const uint32_t packed_row = pairs[i] & kPackedRowMask;
      const uint8_t* code = band_.code(packed_row);
      const float product = SumOver(stride_, [&](size_t dim, auto sums) HWY_ATTR {
        const auto codes = hn::Sub(hn::PromoteTo(Ints(), hn::Load(d8, code + dim)), zero_point);
        return hn::MulAdd(hn::ConvertTo(d, codes), hn::Load(d, offset + dim), sums);
      });
      found.uppers[i] = product * band_.scale + (band_.biases[packed_row] + shift);
      found.lows[i] = found.uppers[i] - gap;
      found.rows[i] = band_.row_of_packed[packed_row];
    }
    found.size = pairs.size();
    DropBelow(floor, found);
    if (found.size > 0) collector_.Offer(query, found);
  }

  const Space& space_;
  const QueryGroups& groups_;
  const Steps& steps_;
  OpenBand& band_;
  TopKState& top_k_;
  Collector& collector_;
  const size_t stride_;
  const std::array<int8_t, 4 * kLanes> rows_of_bits_ = RowsOfBits();

  uint32_t pairs_[kCapacity];  // The query's packed row above kPackedRowBits, and the row's below.
  uint32_t passed_[kMostPassed + kCapacity];  // Likewise.
  size_t passed_count_ = 0;
  uint32_t run_ends_[kMostGroupQueries];
  Array<float> offset_;
  EstimateLists found_list_;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
