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
#include <bit>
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
static_assert(Picking(true, kMostSignedDims).once < 256 &&
              Picking(true, kMostSignedDims).picks + Picking(true, kMostSignedDims).twice <
                  1 << kCountDigits);

// One bit for each row of a block.
struct alignas(kPlaneBytes) Plane {
  uint32_t Bit(size_t row) const { return words[row / kWordRows] >> row % kWordRows & 1; }
  HWY_INLINE void Add(const Plane& more) {
    const Words d;
    for (size_t i = 0; i < kBlockWords; i += kLanes)
      hn::Store(hn::Or(hn::Load(d, words + i), hn::Load(d, more.words + i)), d, words + i);
  }

  uint32_t words[kBlockWords];
};

using PanelsOfBits = std::array<uint64_t, kBlockPanels>;

// A count starts so high that it overflows its digits just when it exceeds its word's limit.
struct Counts {
  // Of a row that is within its limit.
  HWY_INLINE int32_t Of(size_t row) const {
    int32_t spare = 0;
#pragma clang loop vectorize(disable)
    for (size_t digit = digits; digit-- > 0;) spare += spare + 1 - planes[digit].Bit(row);
    return limits[row / kWordRows] - spare;
  }

  alignas(kPlaneBytes) int32_t limits[kBlockWords];
  Plane planes[kCountDigits];  // The lowest first.
  size_t digits;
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

HWY_INLINE WordVector PlaneOf(const char* planes, uint16_t pick) {
  return hn::Load(Words(), reinterpret_cast<const uint32_t*>(planes + pick));
}

#if HWY_TARGET == HWY_AVX3
// Adds a step of picks to four digits, and returns the carry. Half of them have a sum of their own, or else
// each adder would wait for the one before.
HWY_INLINE WordVector AddStep(const char* planes, const uint16_t* step, WordVector* digits) {
  WordVector own = PlaneOf(planes, step[kHalfStep - 1]);
  const auto twos = [&](size_t i) HWY_ATTR {
    return AddBits<true>(i % 2 == 0 || i == kHalfStep - 1 ? digits[0] : own,
                         i == kHalfStep - 1 ? own : PlaneOf(planes, step[i]),
                         PlaneOf(planes, step[kHalfStep + i]));
  };
  const auto fours = [&](size_t i) HWY_ATTR {
    const WordVector first = twos(i);
    return AddBits(digits[1], first, twos(i + 1));
  };
  const auto eights = [&](size_t i) HWY_ATTR {
    const WordVector first = fours(i);
    return AddBits(digits[2], first, fours(i + 2));
  };
  const WordVector first = eights(0);
  return AddBits(digits[3], first, eights(4));
}
#else
// With gates of two inputs, two adders need eight of them in this form, in place of ten to twelve.
struct TwoBits {
  WordVector first;
  WordVector alike;
};

// Adds 2 << kDigit picks to the lower digits, and returns the carries into this one.
template <size_t kDigit>
HWY_INLINE TwoBits CarriesInto(const char* planes, const uint16_t* picks, WordVector* digits) {
  if constexpr (kDigit == 0) {
    const WordVector first = PlaneOf(planes, picks[0]);
    return {first, hn::Xor(first, PlaneOf(planes, picks[kHalfStep]))};
  } else {
    WordVector& sum = digits[kDigit - 1];
    const TwoBits a = CarriesInto<kDigit - 1>(planes, picks, digits);
    const WordVector all_alike = hn::AndNot(hn::Xor(a.first, sum), a.alike);
    sum = hn::Xor(sum, a.alike);  // It is inverted until b is added.
    const WordVector carry = hn::Xor(all_alike, sum);
    const TwoBits b = CarriesInto<kDigit - 1>(planes, picks + (1 << (kDigit - 1)), digits);
    const WordVector outvoted = hn::AndNot(hn::Xor(b.first, sum), b.alike);
    sum = hn::Xor(sum, b.alike);
    return {carry, hn::Xor(all_alike, outvoted)};
  }
}

HWY_INLINE WordVector AddStep(const char* planes, const uint16_t* step, WordVector* digits) {
  const auto [first, alike] = CarriesInto<3>(planes, step, digits);
  return AddBits<true>(digits[3], first, hn::Xor(first, alike));
}
#endif

// Adds some carries to a digit. Leaves the next digit's in their place, and returns how many.
HWY_INLINE size_t AddCarries(WordVector& digit, WordVector* carries, size_t count) {
#pragma unroll
  for (size_t i = 0; i < count; i += 2) {
    const WordVector carry =
        i + 1 < count ? AddBits(digit, carries[i], carries[i + 1]) : hn::And(digit, carries[i]);
    if (i + 1 == count) digit = hn::Xor(digit, carries[i]);
    carries[i / 2] = carry;
  }
  return DivideUp(count, 2);
}

// Of the vector of rows from `word` on, returns those whose counts are above their words' limits, which are
// at most the picks' weight. It fills `counts`, if there are any.
template <size_t kOnce, size_t kTwice>
HWY_INLINE WordVector CountBeyond(const char* planes, const uint16_t* picks, hn::Vec<Ints> limits,
                                  Counts* counts, size_t word) {
  constexpr size_t kDigits = std::bit_width(kOnce + 2 * kTwice);
  const auto starts = hn::Not(limits);
  WordVector digits[kDigits];
#pragma unroll
  for (size_t i = 0; i < kDigits; ++i)
    digits[i] = hn::BitCast(Words(), hn::BroadcastSignBit(hn::ShiftLeftSame(starts, 31 - i)));
  WordVector carries[(kOnce + kTwice) / kStepPicks];
  size_t waiting = 0;
#pragma unroll
  for (size_t first = 0; first < kOnce; first += kStepPicks)
    carries[waiting++] = AddStep(planes, picks + first, digits);
  waiting = AddCarries(digits[4], carries, waiting);
#pragma unroll
  for (size_t first = kOnce; first < kOnce + kTwice; first += kStepPicks)
    carries[waiting++] = AddStep(planes, picks + first, digits + 1);
#pragma unroll
  for (size_t i = 5; i < kDigits; ++i) waiting = AddCarries(digits[i], carries, waiting);
  if (counts != nullptr) {
    counts->digits = kDigits;
    hn::Store(limits, Ints(), counts->limits + word);
#pragma unroll
    for (size_t i = 0; i < kDigits; ++i) hn::Store(digits[i], Words(), counts->planes[i].words + word);
  }
#pragma unroll
  for (size_t i = 1; i < waiting; ++i) carries[0] = hn::Or(carries[0], carries[i]);
  return carries[0];
}

// The signs of up to kBlockRows rows, where they stay in the first-level cache.
class SignBlock {
 public:
  // `first` is a packed row within the cell, at the start of a block.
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

  const char* PlanesFrom(size_t word) const { return reinterpret_cast<const char*>(planes_[0].words + word); }

 private:
  Plane planes_[kMostSignedDims + 2];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
