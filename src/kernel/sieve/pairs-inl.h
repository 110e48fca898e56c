// Lists the pairs of some queries with the rows of a block that passed their signs, and multiplies their
// codes. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_PAIRS_INL_H
#undef NEARJOIN_KERNEL_PAIRS_INL_H
#else
#define NEARJOIN_KERNEL_PAIRS_INL_H
#endif

#include <algorithm>
#include <cstring>
#include <span>

#include "kernel/scan/transposing-inl.h"
#include "kernel/sieve/counting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// So many are counted before their suspects are decided.
inline constexpr size_t kGroupQueries = 64;

// A pair is its query's place in the group times kBlockRows, plus its row. It sorts as a uint32_t does.
struct alignas(4) [[gnu::may_alias]] Promising {
  uint16_t place;  // Among the products.
  uint16_t pair;
};
static_assert(kGroupQueries * kBlockRows <= UINT16_MAX);

template <bool kVnni>
class Pairs {
 public:
  // If the last group had more pairs than rows, they go panel by panel, so that the codes of both sides stay
  // in the first-level cache. Otherwise only a query's can.
  HWY_NOINLINE void List(std::span<const Plane> rows_of_query) {
    const Words d;
    const size_t words =
        size_ > kBlockRows ? KeepBusyWordsByPanel(rows_of_query) : KeepBusyWordsByQuery(rows_of_query);
    uint32_t* end = pairs_;
    for (size_t first = 0; first < words; first += kLanes) {
      WordVector bits = hn::Load(d, busy_words_ + first);
      // A power of two has its logarithm, plus 127, in the exponent of its float.
      const WordVector starts = hn::Sub(hn::Load(d, first_pairs_ + first), hn::Set(d, 127));
      for (auto left = hn::Ne(bits, hn::Zero(d)); !hn::AllFalse(d, left); left = hn::Ne(bits, hn::Zero(d))) {
        const WordVector below = hn::Sub(bits, hn::Set(d, 1));
        const auto lowest = hn::Abs(hn::ConvertTo(Floats(), hn::BitCast(Ints(), hn::AndNot(below, bits))));
        hn::StoreU(hn::Compress(hn::Add(starts, hn::ShiftRight<23>(hn::BitCast(d, lowest))), left), d, end);
        end += hn::CountTrue(d, left);
        bits = hn::And(bits, below);
      }
    }
    EndAt(end);
  }

  // Drops the pairs but those for which stays(query, row). Returns the rows that are left.
  HWY_INLINE PanelsOfBits Keep(const auto& stays) {
    const Words d;
    uint32_t* end = pairs_;
    for (size_t first = 0, size = size_; first < size; first += kLanes) {
      uint64_t kept = 0;
#pragma unroll
      for (size_t lane = kLanes; lane-- > 0;) {
        size_t pair = pairs_[first + lane];
        hwy::PreventElision(pair);
        kept += kept + stays(pair / kBlockRows, pair % kBlockRows);
      }
      kept &= (1U << std::min(kLanes, size - first)) - 1;
      hn::StoreU(hn::CompressBits(hn::LoadU(d, pairs_ + first), reinterpret_cast<const uint8_t*>(&kept)), d,
                 end);
      end += std::popcount(kept);
    }
    EndAt(end);
    HWY_ALIGN uint8_t marks[kBlockRows] = {};
#pragma clang loop vectorize(disable)
    for (const uint32_t pair : std::span(pairs_, end)) marks[pair % kBlockRows] = UINT8_MAX;
    PanelsOfBits rows = {};
    for (size_t row = 0; row < kBlockRows; row += hn::Lanes(Bytes()))
      rows[row / kPanelRows] |= hn::BitsFromMask(Bytes(), hn::MaskFromVec(hn::Load(Bytes(), marks + row)))
                                << row % kPanelRows;
    return rows;
  }

  size_t size() const { return size_; }

  // For each query of the group, before Multiply: its code, and for each word of rows, minus the least
  // product that is wanted.
  void SetCode(size_t query, const int8_t* values) { values_of_[query] = values; }
  int32_t* HandicapsOf(size_t query) { return handicaps_ + query * kBlockWords; }

  // Returns the pairs whose products are wanted. `codes` are the block's.
  HWY_INLINE std::span<Promising> Multiply(const uint8_t* codes, size_t stride) {
    if (stride == 128) return Multiply<128>(codes, stride);
    if (stride == 256) return Multiply<256>(codes, stride);
    if (stride == 384) return Multiply<384>(codes, stride);
    return Multiply<0>(codes, stride);
  }

  const int32_t* products() const { return products_; }

  // For rows that have no codes.
  HWY_INLINE std::span<Promising> All() {
    for (size_t i = 0; i < size_; ++i) promising_[i] = {.pair = static_cast<uint16_t>(pairs_[i])};
    return {promising_, size_};
  }

 private:
  HWY_INLINE void EndAt(uint32_t* end) {
    size_ = end - pairs_;
    if (size_ > 0) std::fill_n(end, kLanes, pairs_[0]);
  }

  HWY_INLINE size_t KeepBusyWordsByQuery(std::span<const Plane> rows_of_query) {
    const Words d;
    WordVector firsts = hn::Mul(hn::Iota(d, 0), hn::Set(d, kWordRows));
    size_t kept = 0;
    for (const Plane& rows : rows_of_query) {
      for (size_t word = 0; word < kBlockWords; word += kLanes) {
        kept += KeepBusy(hn::Load(d, rows.words + word), firsts, kept);
        firsts = hn::Add(firsts, hn::Set(d, kLanes * kWordRows));
      }
    }
    hn::StoreU(hn::Zero(d), d, busy_words_ + kept);
    return kept;
  }

  HWY_INLINE size_t KeepBusy(WordVector bits, WordVector firsts, size_t place) {
    const Words d;
    const auto busy = hn::Ne(bits, hn::Zero(d));
    hn::StoreU(hn::Compress(bits, busy), d, busy_words_ + place);
    hn::StoreU(hn::Compress(firsts, busy), d, first_pairs_ + place);
    return hn::CountTrue(d, busy);
  }

  HWY_INLINE size_t KeepBusyWordsByPanel(std::span<const Plane> rows_of_query) {
    const Words d;
    const size_t width = kPanelWords * rows_of_query.size();
    HWY_ALIGN uint32_t by_panel[kBlockPanels][kPanelWords * kGroupQueries];
    for (uint32_t* words : by_panel) hn::Store(hn::Zero(d), d, words + (width - 1) / kLanes * kLanes);
#pragma clang loop vectorize(disable)
    for (size_t query = 0; query < rows_of_query.size(); ++query) {
#pragma unroll
      for (size_t panel = 0; panel < kBlockPanels; ++panel)
        std::memcpy(&by_panel[panel][kPanelWords * query], &rows_of_query[query].words[kPanelWords * panel],
                    kPanelRows / 8);
    }
    const WordVector lane = hn::Iota(d, 0);
    const WordVector starts = hn::Add(hn::Mul(hn::ShiftRight<1>(lane), hn::Set(d, kBlockRows - kPanelRows)),
                                      hn::Mul(lane, hn::Set(d, kWordRows)));
    size_t kept = 0;
    for (size_t panel = 0; panel < kBlockPanels; ++panel) {
      WordVector firsts = hn::Add(starts, hn::Set(d, panel * kPanelRows));
      for (size_t first = 0; first < width; first += kLanes) {
        kept += KeepBusy(hn::Load(d, by_panel[panel] + first), firsts, kept);
        firsts = hn::Add(firsts, hn::Set(d, kLanes / kPanelWords * kBlockRows));
      }
    }
    hn::StoreU(hn::Zero(d), d, busy_words_ + kept);
    return kept;
  }

  // Where the parts of a vector of pairs lie. Loading these is cheaper than working them out one by one.
  struct Places {
    HWY_ALIGN uint32_t queries[kLanes];
    HWY_ALIGN uint32_t rows[kLanes];
    HWY_ALIGN uint32_t handicaps[kLanes];
  };

  static HWY_INLINE IntVector AddCodes(IntVector sums, const uint8_t* row, const int8_t* query) {
#if HWY_TARGET == HWY_AVX3
    if constexpr (kVnni) {
      asm("vpdpbusd %2, %1, %0"
          : "+v"(sums.raw)
          : "v"(hn::Load(Bytes(), row).raw), "m"(*reinterpret_cast<const __m512i*>(query)));
      return sums;
    }
#endif
    return AddExactProducts(kVnni, sums, hn::Load(Bytes(), row), hn::Load(SignedBytes(), query));
  }

  // The products of some pairs, plus their handicaps. Each four are spread over kLanes / kCount blocks.
  template <size_t kCount, size_t kStride>
  HWY_INLINE IntVector SumsOf(const Places& places, size_t first, const uint8_t* codes, size_t stride) const {
    const Ints d;
    if constexpr (kCount > 4) {
      const IntVector low = SumsOf<kCount / 2, kStride>(places, first, codes, stride);
      const IntVector high = SumsOf<kCount / 2, kStride>(places, first + kCount / 2, codes, stride);
      if constexpr (kCount == kLanes) {
        return hn::Add(hn::ConcatLowerLower(d, high, low), hn::ConcatUpperUpper(d, high, low));
      } else {
        return hn::Add(hn::InterleaveEvenBlocks(d, low, high), hn::InterleaveOddBlocks(d, low, high));
      }
    } else {
      IntVector sums[4];
      const uint8_t* rows[4];
      const int8_t* queries[4];
      for (size_t i = 0; i < 4; ++i) {
        const hn::FixedTag<int32_t, 1> one;
        sums[i] =
            hn::ZeroExtendResizeBitCast(d, one, hn::Load(one, handicaps_ + places.handicaps[first + i]));
        rows[i] = codes + places.rows[first + i];
        queries[i] = values_of_[places.queries[first + i]];
      }
      HWY_ASSUME(stride > 0);
#pragma clang loop unroll_count(kStride > 0 && kLanes > 4 ? kStride / (4 * kLanes) : 1)
      for (size_t dim = 0; dim < stride; dim += hn::Lanes(Bytes())) {
#pragma unroll
        for (size_t i = 0; i < 4; ++i) sums[i] = AddCodes(sums[i], rows[i] + dim, queries[i] + dim);
      }
      const auto fold = [d](auto lanes, IntVector a, IntVector b) HWY_ATTR {
        return hn::Add(
            hn::BitCast(d, hn::InterleaveLower(lanes, hn::BitCast(lanes, a), hn::BitCast(lanes, b))),
            hn::BitCast(d, hn::InterleaveUpper(lanes, hn::BitCast(lanes, a), hn::BitCast(lanes, b))));
      };
      return fold(hn::Repartition<int64_t, Ints>(), fold(d, sums[0], sums[1]), fold(d, sums[2], sums[3]));
    }
  }

  // kStride is the stride, or 0 for any.
  template <size_t kStride>
  HWY_NOINLINE std::span<Promising> Multiply(const uint8_t* codes, size_t stride) {
    const Ints d;
    const Words du;
    const size_t size = size_;
    if (kStride > 0) stride = kStride;
    Places turns[2];
    const auto place = [&](size_t first) HWY_ATTR {
      const WordVector pairs = hn::LoadU(du, pairs_ + first);
      Places& places = turns[first / kLanes % 2];
      hn::Store(hn::ShiftRight<std::countr_zero(kBlockRows)>(pairs), du, places.queries);
      hn::Store(hn::Mul(hn::And(pairs, hn::Set(du, kBlockRows - 1)), hn::Set(du, stride)), du, places.rows);
      hn::Store(hn::ShiftRight<std::countr_zero(kWordRows)>(pairs), du, places.handicaps);
    };
    place(0);
    size_t kept = 0;
    for (size_t first = 0; first < size; first += kLanes) {
      place(first + kLanes);
      const IntVector sums = SumsOf<kLanes, kStride>(turns[first / kLanes % 2], 0, codes, stride);
      // A branch on each pair would often be mispredicted.
      const auto wanted = hn::And(hn::Ge(sums, hn::Zero(d)), hn::FirstN(d, std::min(kLanes, size - first)));
      hn::StoreU(hn::Compress(sums, wanted), d, products_ + kept);
      const WordVector pairs = hn::Compress(hn::LoadU(du, pairs_ + first), hn::RebindMask(du, wanted));
      hn::StoreU(hn::Or(hn::ShiftLeft<16>(pairs), hn::Iota(du, kept)), du,
                 reinterpret_cast<uint32_t*>(promising_ + kept));
      kept += hn::CountTrue(d, wanted);
    }
    for (size_t i = 0; i < kept; ++i) products_[i] -= handicaps_[promising_[i].pair / kWordRows];
    return {promising_, kept};
  }

  HWY_ALIGN uint32_t busy_words_[kGroupQueries * kBlockWords + kWidestVector];
  HWY_ALIGN uint32_t first_pairs_[kGroupQueries * kBlockWords + kWidestVector];  // Of each of those.
  HWY_ALIGN int32_t handicaps_[kGroupQueries * kBlockWords];
  const int8_t* values_of_[kGroupQueries];
  uint32_t pairs_[kGroupQueries * kBlockRows + 2 * kWidestVector];
  Promising promising_[kGroupQueries * kBlockRows + kWidestVector];
  int32_t products_[kGroupQueries * kBlockRows + kWidestVector];
  size_t size_ = 0;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
