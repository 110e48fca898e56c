// Turns 8-bit codes that lie row by row into panels and back. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_TRANSPOSING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_TRANSPOSING_INL_H
#undef NEARJOIN_KERNEL_TRANSPOSING_INL_H
#else
#define NEARJOIN_KERNEL_TRANSPOSING_INL_H
#endif

#include "kernel/scan/register_tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Codes move 16 bytes at a time, which is one block of a vector.
inline constexpr size_t kBlockBytes = 16;
inline constexpr size_t kBlockGroups = kBlockBytes / kGroupBytes;

using Places = hn::RebindToUnsigned<Ints>;

// Transposes the 4 x 4 lanes in each block.
HWY_INLINE void TransposeBlocks(IntVector (&v)[kBlockGroups]) {
  const Ints d;
  const hn::Repartition<int64_t, Ints> d64;
  const auto low01 = hn::BitCast(d64, hn::InterleaveLower(d, v[0], v[1]));
  const auto high01 = hn::BitCast(d64, hn::InterleaveUpper(d, v[0], v[1]));
  const auto low23 = hn::BitCast(d64, hn::InterleaveLower(d, v[2], v[3]));
  const auto high23 = hn::BitCast(d64, hn::InterleaveUpper(d, v[2], v[3]));
  v[0] = hn::BitCast(d, hn::InterleaveLower(d64, low01, low23));
  v[1] = hn::BitCast(d, hn::InterleaveUpper(d64, low01, low23));
  v[2] = hn::BitCast(d, hn::InterleaveLower(d64, high01, high23));
  v[3] = hn::BitCast(d, hn::InterleaveUpper(d64, high01, high23));
}

template <typename D>
HWY_INLINE auto SumOfBlocks(D d, hn::Vec<D> blocks) {
  if constexpr (hn::MaxLanes(d) == 4) {
    return blocks;
  } else {
    const hn::Half<D> half;
    return SumOfBlocks(half, hn::Add(hn::LowerHalf(half, blocks), hn::UpperHalf(half, blocks)));
  }
}

// The sum of each vector's lanes, in a vector of four.
HWY_INLINE auto TotalsOf(IntVector (&sums)[kBlockGroups]) {
  TransposeBlocks(sums);
  return SumOfBlocks(Ints(), hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3])));
}

// One block from every fourth row.
template <typename D>
HWY_INLINE hn::Vec<D> LoadBlocks(D d, const uint8_t* codes, const uint32_t* places) {
  if constexpr (hn::MaxLanes(d) == kBlockBytes) {
    return hn::LoadU(d, codes + places[0]);
  } else {
    const hn::Half<D> half;
    return hn::Combine(d, LoadBlocks(half, codes, places + hn::MaxLanes(half) / kGroupBytes),
                       LoadBlocks(half, codes, places));
  }
}

template <typename D>
HWY_INLINE void StoreBlocks(D d, hn::Vec<D> blocks, uint8_t* row, size_t row_stride) {
  if constexpr (hn::MaxLanes(d) == kBlockBytes) {
    hn::StoreU(blocks, d, row);
  } else {
    const hn::Half<D> half;
    StoreBlocks(half, hn::LowerHalf(half, blocks), row, row_stride);
    StoreBlocks(half, hn::UpperHalf(half, blocks), row + hn::MaxLanes(half) / kGroupBytes * row_stride,
                row_stride);
  }
}

// Writes whole blocks of the codes of kLanes rows, plus `shift`, to a column of a panel of kPanelRows.
// `places` are the rows' distances from `codes`.
HWY_INLINE void ToPanel(const uint8_t* codes, const uint32_t* places, size_t first_dim, size_t end_dim,
                        uint8_t shift, uint8_t* column) {
  const Bytes d8;
#pragma nounroll
  for (size_t dim = first_dim; dim < end_dim; dim += kBlockBytes) {
    IntVector v[kBlockGroups];
#pragma unroll
    for (size_t i = 0; i < kBlockGroups; ++i)
      v[i] = hn::BitCast(Ints(), LoadBlocks(d8, codes + dim, places + i));
    TransposeBlocks(v);
#pragma unroll
    for (size_t i = 0; i < kBlockGroups; ++i) {
      hn::Store(hn::Add(hn::BitCast(d8, v[i]), hn::Set(d8, shift)), d8,
                column + (dim + i * kGroupBytes) * kPanelRows);
    }
  }
}

// Writes the codes of a column of kLanes rows, row by row, in whole blocks.
HWY_INLINE void FromPanel(const TileRows column, uint8_t* rows, size_t row_stride) {
  const Bytes d8;
  const auto load = [&](size_t first, IntVector(&v)[kBlockGroups]) HWY_ATTR __attribute__((always_inline)) {
#pragma unroll
    for (size_t i = 0; i < kBlockGroups; ++i) {
      const size_t group = std::min(first + i, column.groups - 1);
      v[i] = hn::BitCast(Ints(), hn::LoadU(d8, column.codes + group * column.width * kGroupBytes));
    }
    TransposeBlocks(v);
  };
  size_t first = 0;
#if HWY_TARGET == HWY_AVX3
  // Transposing the blocks too gives whole cache lines, and a quarter of the stores.
  for (; first + kLanes <= column.groups; first += kLanes) {
    const Ints d;
    IntVector v[4][kBlockGroups];
#pragma unroll
    for (size_t block = 0; block < 4; ++block) load(first + block * kBlockGroups, v[block]);
#pragma unroll
    for (size_t i = 0; i < kBlockGroups; ++i) {
      const auto store = [&](size_t row, IntVector line) HWY_ATTR {
        hn::StoreU(hn::BitCast(d8, line), d8, rows + (row + i) * row_stride + first * kGroupBytes);
      };
      const auto even01 = hn::InterleaveEvenBlocks(d, v[0][i], v[1][i]);
      const auto odd01 = hn::InterleaveOddBlocks(d, v[0][i], v[1][i]);
      const auto even23 = hn::InterleaveEvenBlocks(d, v[2][i], v[3][i]);
      const auto odd23 = hn::InterleaveOddBlocks(d, v[2][i], v[3][i]);
      store(0, hn::ConcatLowerLower(d, even23, even01));
      store(4, hn::ConcatLowerLower(d, odd23, odd01));
      store(8, hn::ConcatUpperUpper(d, even23, even01));
      store(12, hn::ConcatUpperUpper(d, odd23, odd01));
    }
  }
#endif
  for (; first < column.groups; first += kBlockGroups) {
    IntVector v[kBlockGroups];
    load(first, v);
#pragma unroll
    for (size_t i = 0; i < kBlockGroups; ++i) {
      StoreBlocks(d8, hn::BitCast(d8, v[i]), rows + i * row_stride + first * kGroupBytes, row_stride);
    }
  }
}

// Adds the products of unsigned and signed bytes, four to a lane, with no limit on their sums.
HWY_INLINE IntVector AddExactProducts(bool vnni, IntVector sums, hn::Vec<Bytes> a, hn::Vec<SignedBytes> b) {
  const Ints d;
  if (!HasShortSums(vnni)) return AddProducts<Form<false, false>>(sums, hn::BitCast(d, a), hn::BitCast(d, b));
  return hn::Add(
      sums, hn::WidenMulPairwiseAdd(d, hn::SatWidenMulPairwiseAdd(Shorts(), a, b), hn::Set(Shorts(), 1)));
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
