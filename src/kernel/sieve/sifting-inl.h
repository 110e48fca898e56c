// From the counts of differing signs to the rows whose caps may reach a floor. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_SIFTING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_SIFTING_INL_H
#undef NEARJOIN_KERNEL_SIFTING_INL_H
#else
#define NEARJOIN_KERNEL_SIFTING_INL_H
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "kernel/sieve/caps-inl.h"
#include "kernel/sieve/counting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Judges the rows of one block by the largest bias and radius of their panels.
class Sifter {
 public:
  explicit Sifter(float margin) : margin_(margin) {}

  // `first` is as in SignBlock::Take.
  HWY_INLINE void Take(const PackedBase& packed, const PackedCell& cell, uint32_t first) {
    for (size_t word = 0; word < kBlockWords; ++word) {
      const size_t slot = std::min<size_t>(first + word * kWordRows, cell.slots);
      const size_t panel = cell.first_panel + std::min<size_t>(slot, cell.slots - 1) / kPanelRows;
      rows_.words[word] = (uint64_t{1} << std::min(kWordRows, cell.slots - slot)) - 1;
      inverse_radii_[word] = 1 / packed.radii[panel];
      for (const Anchor anchor : {kOrigin, kCentre})
        biases_[anchor][word] = packed.panel_biases[anchor][panel];
    }
  }

  // Of one vector of rows, from `word` on, those whose caps may reach `needed`.
  HWY_INLINE WordVector Passing(const Bearing& bearing, float needed, size_t word,
                                const CountVectors& digits) const {
    const Floats d;
    const auto lack = hn::Sub(hn::Set(d, needed - bearing.base), hn::Load(d, biases_[bearing.anchor] + word));
    const auto spare = hn::NegMulAdd(lack, hn::Load(d, inverse_radii_ + word),
                                     hn::Set(d, bearing.reach + margin_ * bearing.deviation));
    const auto most = hn::MulAdd(spare, hn::Set(d, bearing.inverse_step), hn::Set(d, 0.01F));
    const auto binds = hn::And(hn::Gt(lack, hn::Zero(d)), hn::Lt(most, hn::Set(d, 255)));
    const auto limits =
        hn::ConvertInRangeTo(Ints(), hn::IfThenElse(binds, hn::ZeroIfNegative(most), hn::Set(d, 255)));
    WordVector beyond = digits.back();
#pragma unroll
    for (size_t digit = 0; digit < kCountDigits; ++digit) {
      const auto limit = hn::BitCast(Words(), hn::BroadcastSignBit(hn::ShiftLeftSame(limits, 31 - digit)));
      beyond = hn::Or(hn::And(beyond, digits[digit]), hn::AndNot(limit, hn::Or(beyond, digits[digit])));
    }
    return hn::AndNot(beyond, hn::Load(Words(), rows_.words + word));
  }

 private:
  Plane rows_;
  HWY_ALIGN float biases_[kAnchors][kBlockWords];
  HWY_ALIGN float inverse_radii_[kBlockWords];
  float margin_;
};

using PanelsOfBits = std::array<uint64_t, kBlockPanels>;

HWY_INLINE size_t RowsIn(const Plane& plane) {
  size_t rows = 0;
  for (const uint64_t bits : std::bit_cast<PanelsOfBits>(plane)) rows += std::popcount(bits);
  return rows;
}

// The `wanted` of some rows that have the lowest counts, give or take one, and those that tie with them.
HWY_INLINE Plane FewestDiffering(const Counts& counts, Plane tied, size_t wanted) {
  Plane chosen = {};
  for (size_t digit = kCountDigits; digit-- > 0;) {
    Plane low;
    for (size_t i = 0; i < kBlockWords; ++i) low.words[i] = tied.words[i] & ~counts.planes[digit].words[i];
    const size_t rows = RowsIn(low);
    const uint32_t too_few = rows < wanted ? ~0U : 0;
    wanted -= rows & too_few;
    for (size_t i = 0; i < kBlockWords; ++i) {
      chosen.words[i] |= low.words[i] & too_few;
      tied.words[i] = low.words[i] ^ (tied.words[i] & too_few);
    }
  }
  for (size_t i = 0; i < kBlockWords; ++i) chosen.words[i] |= tied.words[i];
  return chosen;
}

// Pairs of a few queries with the rows of one block. No branch depends on a single pair.
template <size_t kQueries>
class Suspects {
 public:
  // Queries come in rising order.
  HWY_INLINE void Add(size_t query, size_t word, WordVector rows) {
    const Words d;
    const auto any = hn::Ne(rows, hn::Zero(d));
    const auto firsts = hn::ShiftLeft<std::countr_zero(kWordRows)>(hn::Iota(d, query * kBlockWords + word));
    hn::StoreU(hn::Compress(rows, any), d, bits_ + words_);
    hn::StoreU(hn::Compress(firsts, any), d, firsts_ + words_);
    hn::Store(hn::Or(hn::Load(d, rows_.words + word), rows), d, rows_.words + word);
    words_ += hn::CountTrue(d, any);
  }

  // Empties itself into take(pair), in order. A pair is its query times kBlockRows, plus its row.
  // Returns the rows that are in any.
  HWY_INLINE Plane Drain(const auto& take) {
    const size_t words = std::exchange(words_, 0);
    uint32_t bits = bits_[0];
    for (size_t i = 0; i < words;) {
      take(firsts_[i] + std::countr_zero(bits));
      bits &= bits - 1;
      const bool is_spent = bits == 0;
      bits |= bits_[i + 1] & -uint32_t{is_spent};
      i += is_spent;
    }
    return std::exchange(rows_, {});
  }

 private:
  Plane rows_ = {};
  uint32_t bits_[(kQueries + 1) * kBlockWords] = {};
  uint32_t firsts_[(kQueries + 1) * kBlockWords];
  size_t words_ = 0;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
