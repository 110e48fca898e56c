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

// The rows are cut into panels, and each meets its queries from the farthest on. It has the shortest prefix
// at first, and takes a longer one whenever its suspects cost more.
template <typename Form>
class Climber {
 public:
  static constexpr size_t kQueries = Form::kMatrix ? MatrixTile::kCodes : kTileQueries;

  Climber(const QueryGroups& groups, const Steps& steps, OpenBand& band, TopKState& top_k,
          Collector& collector)
      : space_(top_k.shard().space),
        groups_(groups),
        steps_(steps),
        band_(band),
        matrix_(Form::kMatrix ? groups.rungs.back() : 0, kMostGroupQueries / MatrixTile::kCodes),
        stride_(space_.stride()),
        most_suspects_(std::min(kMostSuspects, kQueries * (top_k.k() + 40))),
        suspect_cost_(16 + stride_ / 32),
        suspects_(groups, steps, band, top_k, collector),
        gathered_(kPanelRows * stride_) {
    for (size_t rung = 0; rung < groups.rungs.size(); ++rung) {
      const bool last = rung + 1 == groups.rungs.size();
      const uint32_t dims = groups.rungs[rung];
      rungs_[rung] = {dims / kGroupBytes, last ? kNever : CostOfDims(groups.rungs[rung + 1] - dims),
                      last ? kNever : CostOfDims(groups.rungs[rung + 1])};
    }
  }

  // `floors` are by packed row of the group, and are raised.
  HWY_NOINLINE void Climb(const QueryGroup& group, float* floors) {
    group_ = &group;
    floors_ = floors;
    ready_rungs_ = 0;
    PrepareRung(0);
    for (size_t row = 0, first = 0;; row += kPanelRows) {
      while (first < steps_.query_count && steps_.Reach(first + kQueries - 1) <= row) first += kQueries;
      if (first >= steps_.query_count) break;
      Panel panel;
      Gather(row, 0);
      Meet<true>(first, steps_.query_count, row, panel);
    }
    if (Form::kMatrix) matrix_.ForgetCodes();
    Panel unsorted;  // Stands for all of the band's own.
    for (size_t tile = 0; tile < steps_.nearest_count; tile += kQueries) {
      for (size_t row = 0; row < band_.size; row += kPanelRows) Meet<false>(tile, tile + 1, row, unsorted);
    }
    if (Form::kMatrix) matrix_.ForgetCodes();
    suspects_.Finish(group, floors);
  }

 private:
  // A product of codes is below 2^27, so a start or threshold at one of these limits decides alone, or errs
  // on the side of keeping the pair. Nothing overflows.
  static constexpr float kHighestThreshold = 1 << 29;
  static constexpr float kLowestStart = -(1 << 28);
  static constexpr int32_t kHighestStart = 3 << 28;
  static constexpr int32_t kNoRow = -kHighestStart;
  static constexpr int32_t kNoQuery = 1 << 30;

  // Costs are in cycles, roughly, for a tile's queries and one panel.
  static constexpr int32_t kNever = 1 << 24;
  static constexpr int32_t kRungCost = 250;
  static int32_t CostOfDims(uint32_t dims) {
    if (Form::kMatrix) return 2 * dims;
    return (Form::kShortSums ? 2 : 1) * dims * kQueries * kPanelRows / (8 * kLanes);
  }

  struct Rung {
    uint32_t groups;
    int32_t extra_cost;  // Of the next rung over this one.
    int32_t next_cost;
  };

  struct Panel {
    uint32_t rung = 0;
    int32_t debt = 0;  // What the next rung would have saved lately.
  };

  // Multiplies the queries from `first` up to `last` by the panel at `row`, tile by tile. It takes a tile
  // again if a longer prefix is far cheaper.
  template <bool kSorted>
  HWY_INLINE void Meet(size_t first, size_t last, size_t row, Panel& panel) {
    const uint32_t* queries = kSorted ? steps_.queries : steps_.nearest;
    size_t multiplied = first;
    while (first < last) {
      const Rung& rung = rungs_[panel.rung];
      const PanelRows rows = kSorted ? SortedRows(row, panel.rung) : UnsortedRows(row, panel.rung);
      SuspectRows* end = suspects_.end;
      size_t count = 0;
      if constexpr (Form::kMatrix) {
        // Its sums are slow to arrive, so it works one tile ahead.
        for (; multiplied < std::min(last, first + 2 * kQueries); multiplied += kQueries)
          MultiplyOnMatrix(queries + multiplied, multiplied / kQueries, rows);
        count =
            Screen(queries + first, thresholds_[panel.rung], sums_[first / kQueries % 2], rows.place, end);
      } else {
        const size_t reach = kSorted ? steps_.Reach(first + kQueries - 1) : band_.size;
        count = Screen(queries + first, thresholds_[panel.rung], rows, reach - row, end);
      }
      const int32_t cost = suspect_cost_ * static_cast<int32_t>(count);
      panel.debt = std::max(0, panel.debt + cost - rung.extra_cost);
      if (HWY_UNLIKELY(panel.debt > kRungCost)) {
        panel = {panel.rung + 1, 0};
        PrepareRung(panel.rung);
        if (kSorted) Gather(row, panel.rung);
        multiplied = first;
        if (cost > rung.next_cost) continue;
        multiplied += kQueries;
      }
      suspects_.end = end;
      suspects_.count += count;
      if (HWY_UNLIKELY(suspects_.count >= most_suspects_)) Decide();
      first += kQueries;
    }
  }

  struct PanelRows {
    TileRows codes;
    const int32_t* starts;
    size_t place;  // In Steps::rows.
  };

  HWY_INLINE PanelRows SortedRows(size_t first, size_t rung) const {
    return {{gathered_.data(), kPanelRows, rungs_[rung].groups}, starts_, first};
  }

  HWY_INLINE PanelRows UnsortedRows(size_t first, size_t rung) const {
    return {{band_.panels + first * groups_.rungs.back(), std::min<size_t>(kPanelRows, band_.size - first),
             rungs_[rung].groups},
            start_of_packed_row_[rung] + first,
            kUnsortedRows + first};
  }

  HWY_INLINE const int8_t* CodeOf(uint32_t query) const {
    return groups_.code(group_->first_packed_row + query % kNoPackedQuery);
  }

  HWY_INLINE void MultiplyOnMatrix(const uint32_t* queries, size_t tile, const PanelRows& rows) {
    matrix_.Multiply(
        tile, [&](size_t q) { return CodeOf(queries[q]); }, rows.codes.codes, rows.codes.width,
        rows.codes.groups * kGroupBytes, rows.starts, sums_[tile % 2]);
  }

  static HWY_INLINE size_t List(uint64_t bits, uint32_t query, size_t place, SuspectRows*& next) {
    asm("" : "+r"(bits));  // Keeps the compiler from moving a tile's words back into a vector.
    *next = {bits, static_cast<uint32_t>((query << kPackedRowBits) + place)};
    next += bits != 0;
    return std::popcount(bits);
  }

  // Lists the suspects of a tile's queries, and returns their number.
  static HWY_INLINE size_t Screen(const uint32_t* queries, const int32_t* threshold_of_packed_row,
                                  const MatrixTile::Sums& sums, size_t place, SuspectRows*& next) {
    size_t count = 0;
#pragma unroll
    for (size_t q = 0; q < kQueries; ++q) {
      const uint32_t query = queries[q];
      const auto threshold = hn::Set(Ints(), threshold_of_packed_row[query & kPackedRowMask]);
      IntVector four[4];
      for (size_t v = 0; v < 4; ++v)
        four[v] = hn::Sub(hn::Load(Ints(), sums.of_code[q] + v * kLanes), threshold);
      count += List(BitsOfNotNegative(four), query, place, next);
    }
    return count;
  }

  // The same in registers, among a panel's first `reach` rows.
  HWY_INLINE size_t Screen(const uint32_t* queries, const int32_t* threshold_of_packed_row, PanelRows rows,
                           size_t reach, SuspectRows*& next) const {
    const int8_t* codes[kQueries];
    int32_t thresholds[kQueries];
#pragma unroll
    for (size_t q = 0; q < kQueries; ++q) {
      codes[q] = CodeOf(queries[q]);
      thresholds[q] = threshold_of_packed_row[queries[q] & kPackedRowMask];
      __builtin_prefetch(CodeOf(queries[kQueries + q]));
    }
    size_t count = 0;
    const auto multiply = [&]<size_t kVectors>(size_t row) HWY_ATTR __attribute__((always_inline)) {
      const RegisterTile<kQueries, kVectors, Form> tile(
          codes, stride_, {rows.codes.codes + row * kGroupBytes, rows.codes.width, rows.codes.groups},
          rows.starts + row, thresholds);
#pragma unroll
      for (size_t q = 0; q < kQueries; ++q) {
        count += List(tile.NotNegative(q), queries[q], rows.place + row, next);
      }
    };
    for (size_t row = 0; row < kPanelRows; row += kTileRows) {
      if (row + kTileRows / 2 < reach) {
        multiply.template operator()<kTileVectors>(row);
      } else if (row < reach) {
        multiply.template operator()<kTileVectors / 2>(row);
      }
    }
    return count;
  }

  HWY_NOINLINE void Decide() {
    if (!suspects_.Decide(*group_, floors_)) return;
    for (size_t rung = 0; rung < ready_rungs_; ++rung) SetThresholds(rung);
  }

  // Lays out the dims that a rung adds to the panel at row `first`, and the sums that its rows start from.
  HWY_NOINLINE void Gather(size_t first, size_t rung) {
    matrix_.ForgetPanel();
    const uint32_t* rows = steps_.rows + first;
    const int32_t* start_of_packed_row = start_of_packed_row_[rung];
    int32_t* HWY_RESTRICT starts = starts_;
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t row = 0; row < kPanelRows; ++row)
      starts[row] = start_of_packed_row[rows[row] & kPackedRowMask];
    if (first + kPanelRows > steps_.row_count)
      std::fill(starts + (steps_.row_count - first), starts + kPanelRows, kNoRow);

    const size_t first_dim = rung == 0 ? 0 : RoundUp(groups_.rungs[rung - 1], kBlockBytes);
    const size_t end_dim = RoundUp(groups_.rungs[rung], kBlockBytes);
    band_.Unpack(groups_.rungs[rung]);
    for (size_t row = 0; row < kPanelRows; row += kLanes) {
      const auto packed_rows = hn::And(hn::LoadU(Places(), rows + row), hn::Set(Places(), kPackedRowMask));
      hn::Store(hn::Mul(packed_rows, hn::Set(Places(), band_.row_stride)), Places(), code_places_ + row);
    }
    const uint8_t* codes = band_.code(0);
    for (size_t row = 0; row < kPanelRows; row += kLanes)
      ToPanel(codes, code_places_ + row, first_dim, end_dim, 0, &gathered_[row * kGroupBytes]);
  }

  HWY_NOINLINE void PrepareRung(size_t rung) {
    if (rung < ready_rungs_) return;
    ++ready_rungs_;
    band_.Measure(rung);
    // The product of two tails is at most a weighted mean of their squares, and nearest to it at these
    // weights.
    const float ratio = std::sqrt((band_.mean_tails[rung] + 1) / (group_->mean_tails[rung] + 1));
    query_weights_[rung] = 0.5F * (1 + space_.rounding()) * ratio;

    const Floats d;
    const int32_t* tails = band_.tails(rung);
    const float* terms = steps_.row_terms;
    const auto weight = hn::Set(d, 0.5F * (1 + space_.rounding()) / ratio);
    const auto largest = hn::Set(d, steps_.line->largest_row_term);
    const auto per_unit = hn::Set(d, 1 / (group_->scale * band_.scale));
    for (size_t i = 0, size = band_.size; i < size; i += kLanes) {
      const auto start = hn::MulAdd(hn::ConvertTo(d, hn::Load(Ints(), tails + i)), weight,
                                    hn::Mul(hn::Sub(hn::Load(d, terms + i), largest), per_unit));
      hn::Store(
          hn::ConvertInRangeTo(Ints(), hn::Clamp(start, hn::Set(d, kLowestStart), hn::Set(d, kHighestStart))),
          Ints(), start_of_packed_row_[rung] + i);
    }
    std::fill_n(start_of_packed_row_[rung] + band_.size, kPanelRows, kNoRow);
    SetThresholds(rung);
    thresholds_[rung][kNoPackedQuery] = kNoQuery;
  }

  // Sets the sum that a row must reach, for each query.
  HWY_INLINE void SetThresholds(size_t rung) {
    const Floats d;
    const Ints di;
    const int32_t* tails = &groups_.tails[rung][group_->first_packed_row];
    const int32_t* offsets = &groups_.offsets[rung][group_->first_packed_row];
    const float* terms = steps_.query_terms;
    const float* floors = floors_;
    const auto weight = hn::Set(d, query_weights_[rung]);
    const auto shared = hn::Set(d, steps_.line->shared + steps_.line->largest_row_term);
    const auto per_unit = hn::Set(d, 1 / (group_->scale * band_.scale));
    for (size_t i = 0, size = group_->size; i < size; i += kLanes) {
      const auto needed = hn::Sub(hn::Load(d, floors + i), hn::Add(hn::Load(d, terms + i), shared));
      const auto sum =
          hn::NegMulAdd(hn::ConvertTo(d, hn::Load(Ints(), tails + i)), weight, hn::Mul(needed, per_unit));
      const auto whole = hn::ConvertInRangeTo(
          di, hn::Clamp(sum, hn::Set(d, -kHighestThreshold), hn::Set(d, kHighestThreshold)));
      // Both conversions may have rounded the wrong way.
      hn::Store(hn::Add(hn::Sub(whole, hn::Set(di, 2)), hn::Load(di, offsets + i)), di,
                thresholds_[rung] + i);
    }
  }

  const Space& space_;
  const QueryGroups& groups_;
  const Steps& steps_;
  OpenBand& band_;
  MatrixTile matrix_;
  const size_t stride_;
  const size_t most_suspects_;
  const int32_t suspect_cost_;
  Rung rungs_[kMostRungs];
  Suspects<Form> suspects_;

  // Of the current staircase.
  const QueryGroup* group_ = nullptr;
  float* floors_ = nullptr;

  // Of the current panel of sorted rows.
  Array<uint8_t> gathered_;
  HWY_ALIGN uint32_t code_places_[kPanelRows];
  HWY_ALIGN int32_t starts_[kPanelRows];
  MatrixTile::Sums sums_[2];

  // By rung, for those that any panel has reached.
  size_t ready_rungs_ = 0;
  float query_weights_[kMostRungs];
  HWY_ALIGN int32_t thresholds_[kMostRungs][kNoPackedQuery + kLanes];
  HWY_ALIGN int32_t start_of_packed_row_[kMostRungs][kMostCellRows + kPanelRows];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
