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
#include <cstring>
#include <span>

#include "kernel/sieve/caps-inl.h"
#include "kernel/sieve/counting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Judges the rows of one block by the largest bias and radius of their words.
class Sifter {
 public:
  explicit Sifter(float margin) : margin_(margin) {}

  // `first` is as in SignBlock::Take.
  HWY_INLINE void Take(const PackedBase& packed, const PackedCell& cell, uint32_t first) {
    for (size_t word = 0; word < kBlockWords; ++word) {
      const size_t berth = std::min<size_t>(first + word * kWordRows, cell.berths);
      const size_t place =
          cell.first_panel * kPanelWords + std::min<size_t>(berth, cell.berths - 1) / kWordRows;
      const size_t panel = place / kPanelWords;
      rows_.words[word] = (uint64_t{1} << std::min(kWordRows, cell.berths - berth)) - 1;
      radii_[word] = packed.signs.word_radii[place];
      inverse_radii_[word] = 1 / radii_[word];
      residuals_[word] = packed.residuals[panel];
      scales_[word] = packed.scales[panel];
      inverse_scales_[word] = packed.inverse_scales[panel];
      for (const Anchor anchor : {kOrigin, kCentre})
        biases_[anchor][word] = packed.signs.word_biases[anchor][place];
    }
  }

  // One vector of the block's rows, from `word` on.
  HWY_INLINE WordVector Rows(size_t word) const { return hn::Load(Words(), rows_.words + word); }

  // For each of those words, the highest count with which a cap may reach `needed`.
  HWY_INLINE hn::Vec<Ints> Limits(const Bearing& bearing, float needed, size_t word) const {
    const Floats d;
    const auto lack = hn::Sub(hn::Set(d, needed - bearing.base), hn::Load(d, biases_[bearing.anchor] + word));
    const auto spare = hn::NegMulAdd(lack, hn::Load(d, inverse_radii_ + word),
                                     hn::Set(d, bearing.reach + margin_ * bearing.deviation));
    const auto most = hn::MulAdd(spare, hn::Set(d, bearing.inverse_step), hn::Set(d, 0.01F));
    const auto highest = hn::Set(d, bearing.weight);
    const auto binds = hn::And(hn::Gt(lack, hn::Zero(d)), hn::Lt(most, highest));
    return hn::ConvertInRangeTo(Ints(),
                                hn::IfThenElse(binds, hn::Max(most, hn::Set(d, bearing.few)), highest));
  }

  // For the same words: minus the least product of two codes whose upper bound may reach `needed`.
  HWY_INLINE hn::Vec<Ints> Handicaps(const QueryCode& code, Anchor anchor, int zero_point, float needed,
                                     size_t word) const {
    const Floats d;
    auto lack = hn::Sub(hn::Set(d, needed), hn::Load(d, biases_[anchor] + word));
    lack = hn::NegMulAdd(hn::Set(d, code.reach), hn::Load(d, residuals_ + word), lack);
    lack = hn::NegMulAdd(hn::Set(d, code.residual), hn::Load(d, radii_ + word), lack);
    const auto least =
        hn::Mul(hn::Mul(lack, hn::Load(d, inverse_scales_ + word)), hn::Set(d, code.inverse_scale));
    // No product comes near this.
    const auto far = hn::Set(d, 0x1p30F);
    return hn::Sub(hn::Set(Ints(), 1 - zero_point * code.sum),
                   hn::ConvertInRangeTo(Ints(), hn::Clamp(least, hn::Neg(far), far)));
  }

  // For a vector of rows: what 1 in the product of two codes is worth, and the most by which that is off.
  HWY_INLINE hn::Vec<Floats> Units(const QueryCode& code, WordVector rows) const {
    return hn::Mul(hn::Set(Floats(), code.scale), ByWord(scales_, rows));
  }
  HWY_INLINE hn::Vec<Floats> Errors(const QueryCode& code, WordVector rows) const {
    return hn::MulAdd(hn::Set(Floats(), code.reach), ByWord(residuals_, rows),
                      hn::Mul(hn::Set(Floats(), code.residual), ByWord(radii_, rows)));
  }

 private:
  Plane rows_;
  HWY_ALIGN float biases_[kAnchors][kBlockWords];
  HWY_ALIGN float radii_[kBlockWords];
  HWY_ALIGN float inverse_radii_[kBlockWords];
  HWY_ALIGN float residuals_[kBlockWords];
  HWY_ALIGN float scales_[kBlockWords];
  HWY_ALIGN float inverse_scales_[kBlockWords];
  float margin_;
};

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

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
