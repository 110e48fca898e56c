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
#include <utility>

#include "kernel/collect/top_k_state.h"
#include "kernel/sieve/caps-inl.h"
#include "kernel/sieve/counting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Bytes that will soon be needed. They are asked for in steps, since all at once they would stall the core.
class Forecast {
 public:
  HWY_INLINE void Set(const void* start, size_t bytes, size_t steps) {
    next_ = static_cast<const char*>(start);
    left_ = bytes;
    step_ = RoundUp(DivideUp(bytes, steps), kRunBytes);
  }

  HWY_INLINE void Step() {
    if (left_ == 0) return;
    const size_t bytes = std::min(left_, step_);
#pragma nounroll
    for (size_t offset = 0; offset < bytes; offset += kRunBytes) PrefetchFar(next_ + offset, kRunBytes);
    next_ += bytes;
    left_ -= bytes;
  }

 private:
  // Whole runs spare most of the loop's cost.
  static constexpr size_t kRunBytes = 4 * kCacheLine;

  const char* next_ = nullptr;
  size_t left_ = 0;
  size_t step_ = 0;
};

// A query at a list. All its cells have one centre. Counting reads only the first cache line.
struct alignas(kCacheLine) Visit {
  Bearing bearing;
  float floor;  // As of its last offer.
  float slack;  // At the present cell, as is the centre's value. Infinite if that has no codes.
  QueryCode code;
  float centre_value;
  float centre_term;
  uint32_t query;
  bool probes_much_earlier;  // Than its EarlierLists hold.
};

// Some of a group's visits, one in each bit.
using VisitSet = uint64_t;

// What the next group and the next block need, and has yet to be fetched.
struct Errands {
  HWY_INLINE void ExpectQuery() {
    if (queries.empty()) return;
    const size_t query = queries.front();
    queries = queries.subspan(1);
    PrefetchFar(facts + query, 1);
    PrefetchFar(states + query, 1);
    PrefetchFar(codes + query * code_stride, code_bytes);
    if (probes == nullptr) return;
    PrefetchFar(&probes->lists[probes->offsets[query]], kCacheLine + 1);
  }

  const QueryFacts* facts;
  const QueryState* states;
  const int8_t* codes;  // With the picks.
  size_t code_stride;
  const Probes* probes;   // If rows spill.
  size_t code_bytes = 0;  // Near visits make their own.
  std::span<const uint32_t> queries;
  Forecast next_signs;
  Forecast next_codes;
};

// Judges the rows of one block by the largest bias and radius of their words.
class Sifter {
 public:
  Sifter(float margin, size_t stride) : margin_(margin), sift_(SiftFor(stride)) {}

  // Sets the rows of each visit whose counts are within its limits, and fills its counts if there are any.
  HWY_INLINE void Sift(const Visit* visits, VisitSet which, Plane* passing, Counts* counts,
                       Errands& errands) const {
    (this->*sift_)(visits, which, passing, counts, errands);
  }

  // Returns the visits that have rows, and those that have some in nearly every word.
  HWY_INLINE std::pair<VisitSet, VisitSet> Survey(std::span<const Plane> passing) const {
    const Words d;
    VisitSet busy = 0;
    VisitSet crowded = 0;
    for (size_t q = passing.size(); q-- > 0;) {
      size_t busy_words = 0;
      for (size_t word = 0; word < kBlockWords; word += kLanes)
        busy_words += hn::CountTrue(d, hn::Ne(hn::Load(d, passing[q].words + word), hn::Zero(d)));
      busy += busy + (busy_words > 0);
      crowded += crowded + (busy_words + 1 >= words_);
    }
    return {busy, crowded};
  }

  // `first` is as in SignBlock::Take.
  HWY_INLINE void Take(const PackedBase& packed, const PackedCell& cell, uint32_t first) {
    signs_.Take(packed.signs, cell, first);
    words_ = DivideUp(std::min(cell.packed_rows - first, kBlockRows), kWordRows);
    for (size_t word = 0; word < kBlockWords; ++word) {
      const size_t packed_row = std::min<size_t>(first + word * kWordRows, cell.packed_rows);
      const size_t place =
          cell.first_panel * kPanelWords + std::min<size_t>(packed_row, cell.packed_rows - 1) / kWordRows;
      const size_t panel = place / kPanelWords;
      rows_.words[word] = (uint64_t{1} << std::min(kWordRows, cell.packed_rows - packed_row)) - 1;
      radii_[word] = packed.signs.word_radii[place];
      inverse_radii_[word] = 1 / radii_[word];
      residuals_[word] = packed.residuals[panel];
      scales_[word] = packed.scales[panel];
      inverse_scales_[word] = packed.inverse_scales[panel];
      for (const Anchor anchor : {kOrigin, kCentre})
        biases_[anchor][word] = packed.signs.word_biases[anchor][place];
    }
  }

  // For a vector of words from `word` on: minus the least product of two codes whose upper bound may reach
  // `needed`.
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

  // For a row: what 1 in the product of two codes is worth, and the most by which that is off.
  float Unit(const QueryCode& code, size_t row) const { return code.scale * scales_[row / kWordRows]; }
  float Error(const QueryCode& code, size_t row) const {
    return code.reach * residuals_[row / kWordRows] + code.residual * radii_[row / kWordRows];
  }

 private:
  using Sifting = void (Sifter::*)(const Visit*, VisitSet, Plane*, Counts*, Errands&) const;

  template <size_t kDims = kMostSignedDims>
  static Sifting SiftFor(size_t stride) {
    if constexpr (kDims > 64) {
      if (stride < kDims) return SiftFor<kDims - 64>(stride);
    }
    return &Sifter::SiftWith<kDims>;
  }

  // For a vector of words, the highest count with which a cap may reach the visit's floor.
  HWY_INLINE hn::Vec<Ints> Limits(const Visit& visit, size_t word) const {
    const Floats d;
    const Bearing& bearing = visit.bearing;
    const auto lack = hn::Sub(hn::Set(d, visit.floor - visit.slack - bearing.base),
                              hn::Load(d, biases_[bearing.anchor] + word));
    const auto spare = hn::NegMulAdd(lack, hn::Load(d, inverse_radii_ + word),
                                     hn::Set(d, bearing.reach + margin_ * bearing.deviation));
    const auto most = hn::MulAdd(spare, hn::Set(d, bearing.inverse_step), hn::Set(d, 0.01F));
    const auto highest = hn::Set(d, bearing.weight);
    const auto binds = hn::And(hn::Gt(lack, hn::Zero(d)), hn::Lt(most, highest));
    return hn::ConvertInRangeTo(Ints(),
                                hn::IfThenElse(binds, hn::Max(most, hn::Set(d, bearing.few)), highest));
  }

  // Each visit's limits are found during the count before it.
  template <size_t kDims>
  HWY_FLATTEN void SiftWith(const Visit* visits, VisitSet which, Plane* passing, Counts* counts,
                            Errands& errands) const {
    constexpr size_t kVectors = kBlockWords / kLanes;
    const Words d;
    hn::Vec<Ints> limits[kVectors];
    for (size_t i = 0; which != 0 && i < kVectors; ++i)
      limits[i] = Limits(visits[std::countr_zero(which)], i * kLanes);
    while (which != 0) {
      const size_t q = std::countr_zero(which);
      which &= which - 1;
      const Bearing& bearing = visits[q].bearing;
      const Visit& next = visits[which != 0 ? std::countr_zero(which) : q];
      __builtin_prefetch(&visits[q] + 3);
      // The counting itself runs far enough ahead for the rest.
      for (size_t pick = 0; pick < Picking(false, kDims).picks; pick += kCacheLine / sizeof(uint16_t))
        __builtin_prefetch(next.bearing.picks + pick);
      errands.ExpectQuery();
      errands.next_signs.Step();
      errands.next_codes.Step();
#pragma nounroll
      for (size_t word = 0; word < kBlockWords; word += kLanes) {
        const auto own_limits = std::exchange(limits[word / kLanes], Limits(next, word));
        const auto count = [&]<bool kNear>() HWY_ATTR {
          return CountBeyond<Picking(kNear, kDims).once, Picking(kNear, kDims).twice>(
              signs_.PlanesFrom(word), bearing.picks, own_limits, counts != nullptr ? counts + q : nullptr,
              word);
        };
        WordVector rows = hn::Load(d, rows_.words + word);
        if (word == 0 || word < words_)
          rows = hn::AndNot(
              bearing.is_near ? count.template operator()<true>() : count.template operator()<false>(), rows);
        hn::Store(rows, d, passing[q].words + word);
      }
    }
  }

  SignBlock signs_;
  size_t words_ = 0;
  Plane rows_;
  HWY_ALIGN float biases_[kAnchors][kBlockWords];
  HWY_ALIGN float radii_[kBlockWords];
  HWY_ALIGN float inverse_radii_[kBlockWords];
  HWY_ALIGN float residuals_[kBlockWords];
  HWY_ALIGN float scales_[kBlockWords];
  HWY_ALIGN float inverse_scales_[kBlockWords];
  float margin_;
  Sifting sift_;
};

HWY_INLINE size_t RowsIn(const Plane& plane) {
  size_t rows = 0;
  for (const uint64_t bits : std::bit_cast<PanelsOfBits>(plane)) rows += std::popcount(bits);
  return rows;
}

// The `wanted` of some rows that lie furthest within their limits, give or take one, and those that tie with
// them.
HWY_INLINE Plane FewestDiffering(const Counts& counts, Plane tied, size_t wanted) {
  Plane chosen = {};
  for (size_t digit = counts.digits; digit-- > 0;) {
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
