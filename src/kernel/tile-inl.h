// The register tile: a few queries times a few vectors of rows. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_TILE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_TILE_INL_H
#undef NEARJOIN_KERNEL_TILE_INL_H
#else
#define NEARJOIN_KERNEL_TILE_INL_H
#endif

#include <cstring>

#include "kernel/packing.h"
#include "kernel/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// The sums take three quarters of the registers.
inline constexpr size_t kTileQueries = 6;
inline constexpr size_t kTileVectors = HWY_REGISTERS / 8;
inline constexpr size_t kTileRows = kTileVectors * kLanes;

using IntVector = hn::Vec<Ints>;

HWY_INLINE IntVector AddWideProducts(IntVector sums, IntVector rows, IntVector query) {
  const hn::Repartition<int16_t, Ints> d16;
#if HWY_TARGET == HWY_AVX3_DL
  return hn::SatWidenMulPairwiseAccumulate(Ints(), hn::BitCast(d16, rows), hn::BitCast(d16, query), sums);
#else
  return hn::Add(sums, hn::WidenMulPairwiseAdd(Ints(), hn::BitCast(d16, rows), hn::BitCast(d16, query)));
#endif
}

HWY_INLINE IntVector AddProducts(IntVector sums, IntVector rows, IntVector query) {
  const auto row_bytes = hn::BitCast(hn::Repartition<uint8_t, Ints>(), rows);
  const auto query_bytes = hn::BitCast(hn::Repartition<int8_t, Ints>(), query);
#if HWY_TARGET == HWY_AVX2
  const hn::Repartition<int16_t, Ints> d16;
  const auto pairs = hn::SatWidenMulPairwiseAdd(d16, row_bytes, query_bytes);
  return hn::Add(sums, hn::WidenMulPairwiseAdd(Ints(), pairs, hn::Set(d16, 1)));
#else
  return hn::SumOfMulQuadAccumulate(Ints(), row_bytes, query_bytes, sums);
#endif
}

template <size_t kQueries, size_t kVectors, bool kWide = false>
struct Tile {
  // Multiplies the first `groups` groups. `rows` points into a panel of `width` slots.
  HWY_INLINE Tile(const int8_t* const* queries, const uint8_t* rows, size_t width, size_t groups) {
    const Ints d;
#pragma unroll
    for (size_t i = 0; i < kQueries * kVectors; ++i) sums[i / kVectors][i % kVectors] = hn::Zero(d);
    HWY_ASSUME(groups > 0);
#pragma nounroll
    for (size_t group = 0; group < groups; ++group, rows += width * kGroupBytes) {
      IntVector row_codes[kVectors];
#pragma unroll
      for (size_t v = 0; v < kVectors; ++v) {
        row_codes[v] =
            hn::BitCast(d, hn::LoadU(hn::Repartition<uint8_t, Ints>(), rows + v * kLanes * kGroupBytes));
      }
#pragma unroll
      for (size_t q = 0; q < kQueries; ++q) {
        int32_t group_codes = 0;
        std::memcpy(&group_codes, queries[q] + group * kGroupBytes, kGroupBytes);
#pragma unroll
        for (size_t v = 0; v < kVectors; ++v) {
          const IntVector query = hn::Set(d, group_codes);
          sums[q][v] = kWide ? AddWideProducts(sums[q][v], row_codes[v], query)
                             : AddProducts(sums[q][v], row_codes[v], query);
        }
      }
    }
  }

  HWY_INLINE bool AnyAbove(size_t query, int32_t threshold) const {
    IntVector best = sums[query][0];
#pragma unroll
    for (size_t v = 1; v < kVectors; ++v) best = hn::Max(best, sums[query][v]);
    return !hn::AllFalse(Ints(), hn::Gt(best, hn::Set(Ints(), threshold)));
  }

  IntVector sums[kQueries][kVectors];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
