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

#include "kernel/prepare/packing.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

using Words = hn::RebindToUnsigned<Ints>;
using WordVector = hn::Vec<Words>;

inline constexpr size_t kBlockWords = kBlockRows / kWordRows;
inline constexpr size_t kCountDigits = 8;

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

  // Counts for one vector of rows, from `word` on. `picks` are from PickCoordinates.
  HWY_INLINE CountVectors Count(std::span<const uint16_t> picks, size_t word) const {
    const Words d;
    const auto* planes = reinterpret_cast<const char*>(planes_[0].words + word);
    const auto plane = [&](uint16_t place) HWY_ATTR {
      return hn::Load(d, reinterpret_cast<const uint32_t*>(planes + place));
    };
    CountVectors digits;
    digits.fill(hn::Zero(d));
    // With one sum for the lowest digit, each adder would wait for the one before.
    WordVector& more_ones = digits.back();
    const size_t half = picks.size() / 2;
    HWY_ASSUME(half > 0);
#pragma nounroll
    for (const uint16_t* step = picks.data(); step < picks.data() + half; step += kPicksPerStep) {
      const auto fours = [&](size_t i) HWY_ATTR {
        const WordVector twos = AddBits<true>(digits[0], plane(step[i]), plane(step[half + i]));
        return AddBits(digits[1], twos,
                       AddBits<true>(more_ones, plane(step[i + 1]), plane(step[half + i + 1])));
      };
      const auto eights = [&](size_t i) HWY_ATTR {
        const WordVector first = fours(i);
        return AddBits(digits[2], first, fours(i + 2));
      };
      const WordVector first = eights(0);
      WordVector carry = AddBits(digits[3], first, eights(4));
#pragma unroll
      for (size_t digit = 4; digit < kCountDigits; ++digit)
        carry = hn::And(carry, std::exchange(digits[digit], hn::Xor(digits[digit], carry)));
    }
    return digits;
  }

 private:
  Plane planes_[kMostSignedDims + 2];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
