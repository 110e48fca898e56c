// Counts the signs in which a query differs from each row of a block. A vector holds one bit of many rows,
// and so does each binary digit of their counts. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_COUNTING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_COUNTING_INL_H
#undef NEARJOIN_KERNEL_COUNTING_INL_H
#else
#define NEARJOIN_KERNEL_COUNTING_INL_H
#endif

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "kernel/prepare/picking.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

using Words = hn::RebindToUnsigned<Ints>;
using WordVector = hn::Vec<Words>;

inline constexpr size_t kBlockWords = kBlockRows / kWordRows;
inline constexpr size_t kCountDigits = 9;
static_assert(kNearPicking.PicksOf(kMostSignedDims, 0) < 256 &&
              kNearPicking.PicksOf(kMostSignedDims) + kNearPicking.PicksOf(kMostSignedDims, 1) <
                  1 << kCountDigits);

// One bit for each row of a block.
struct alignas(kPlaneBytes) Plane {
  uint32_t Bit(size_t row) const { return words[row / kWordRows] >> row % kWordRows & 1; }

  uint32_t words[kBlockWords];
};

// The digits of a count, lowest first, and then one more that counts 1.
inline constexpr size_t kCountPlanes = kCountDigits + 1;
using CountVectors = std::array<WordVector, kCountPlanes>;

struct Counts {
  uint32_t Of(size_t row) const {
    uint32_t count = 0;
    for (size_t i = 0; i < kCountPlanes; ++i) count += planes[i].Bit(row) << i % kCountDigits;
    return count;
  }

  Plane planes[kCountPlanes];
};

// Adds a and b, or a and not b, to the sum. Returns the carry.
template <bool kNot = false>
HWY_INLINE WordVector AddBits(WordVector& sum, WordVector a, WordVector b) {
#if HWY_TARGET == HWY_AVX3
  sum.raw = _mm512_ternarylogic_epi32(sum.raw, a.raw, b.raw, kNot ? 0x69 : 0x96);
  return {_mm512_ternarylogic_epi32(a.raw, b.raw, sum.raw, kNot ? 0x71 : 0xD4)};
#else
  const WordVector odd = hn::Xor(sum, a);
  const WordVector both = hn::And(sum, a);
  sum = kNot ? hn::Not(hn::Xor(odd, b)) : hn::Xor(odd, b);
  return hn::Or(both, kNot ? hn::AndNot(b, odd) : hn::And(b, odd));
#endif
}

// The signs of up to kBlockRows rows, where they stay in the first-level cache.
class SignBlock {
 public:
  // `first` is a slot within the cell, at the start of a block.
  HWY_INLINE void Take(const PackedSigns& signs, const PackedCell& cell, uint32_t first) {
    const size_t width = cell.WordsOfBlock(first);
    const uint32_t* from = signs.OfBlock(cell, first);
    for (size_t dim = 0; dim < signs.dims; ++dim) {
      for (size_t word = 0; word < kBlockWords; word += kLanes)
        hn::Store(hn::LoadU(Words(), from + dim * width + word), Words(), planes_[dim].words + word);
    }
    std::ranges::fill(planes_[signs.dims].words, 0);
    std::ranges::fill(planes_[signs.dims + 1].words, ~0U);
  }

  // Counts for one vector of rows, from `word` on. The picks are from PickCoordinates.
  HWY_INLINE CountVectors Count(std::span<const uint16_t> once, std::span<const uint16_t> twice,
                                size_t word) const {
    CountVectors digits;
    digits.fill(hn::Zero(Words()));
    // With one sum for the lowest digit, each adder would wait for the one before.
    Add<0>(once, word, digits, digits.back());
    Add<1>(twice, word, digits, digits[1]);
    return digits;
  }

 private:
  template <size_t kLowest>
  HWY_INLINE void Add(std::span<const uint16_t> picks, size_t word, CountVectors& digits,
                      WordVector& also_lowest) const {
    const auto* planes = reinterpret_cast<const char*>(planes_[0].words + word);
    const uint16_t* step = picks.data();
    const auto twos = [&](WordVector& sum, size_t i) HWY_ATTR {
      return AddBits<true>(
          sum, hn::Load(Words(), reinterpret_cast<const uint32_t*>(planes + step[i])),
          hn::Load(Words(), reinterpret_cast<const uint32_t*>(planes + step[kHalfStep + i])));
    };
    const auto fours = [&](size_t i) HWY_ATTR {
      const WordVector first = twos(digits[kLowest], i);
      return AddBits(digits[kLowest + 1], first, twos(also_lowest, i + 1));
    };
    const auto eights = [&](size_t i) HWY_ATTR {
      const WordVector first = fours(i);
      return AddBits(digits[kLowest + 2], first, fours(i + 2));
    };
#pragma nounroll
    for (; step < picks.data() + picks.size(); step += kStepPicks) {
      const WordVector first = eights(0);
      WordVector carry = AddBits(digits[kLowest + 3], first, eights(4));
#pragma unroll
      for (size_t digit = kLowest + 4; digit < kLowest + 8; ++digit)
        carry = hn::And(carry, std::exchange(digits[digit], hn::Xor(digits[digit], carry)));
    }
  }

  Plane planes_[kMostSignedDims + 2];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
