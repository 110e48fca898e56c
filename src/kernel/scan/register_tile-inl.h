// The register tile: a few queries times a few vectors of rows. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_REGISTER_TILE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_REGISTER_TILE_INL_H
#undef NEARJOIN_KERNEL_REGISTER_TILE_INL_H
#else
#define NEARJOIN_KERNEL_REGISTER_TILE_INL_H
#endif

#include <array>
#include <cstring>

#include "kernel/prepare/packing.h"
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// The sums take three quarters of the registers.
inline constexpr size_t kTileQueries = 6;
inline constexpr size_t kTileVectors = HWY_REGISTERS / 8;
inline constexpr size_t kTileRows = kTileVectors * kLanes;

using IntVector = hn::Vec<Ints>;

using Shorts = hn::Repartition<int16_t, Ints>;
using Bytes = hn::Repartition<uint8_t, Ints>;
using SignedBytes = hn::Repartition<int8_t, Ints>;

// Saturates, in whatever order is quickest.
HWY_INLINE hn::Vec<SignedBytes> PackToBytes(const IntVector (&four)[4]) {
  return hn::ReorderDemote2To(SignedBytes(), hn::ReorderDemote2To(Shorts(), four[0], four[1]),
                              hn::ReorderDemote2To(Shorts(), four[2], four[3]));
}

// A bit for each lane that is not negative, at the place that RowsOfBits() tells.
HWY_INLINE uint64_t BitsOfNotNegative(const IntVector (&four)[4]) {
  return hn::BitsFromMask(SignedBytes(), hn::Ge(PackToBytes(four), hn::Zero(SignedBytes())));
}

// Which lane of four vectors each of those bytes comes from.
HWY_INLINE std::array<int8_t, 4 * kLanes> RowsOfBits() {
  IntVector four[4];
  for (size_t v = 0; v < 4; ++v) four[v] = hn::Iota(Ints(), v * kLanes);
  std::array<int8_t, 4 * kLanes> rows;
  hn::StoreU(PackToBytes(four), SignedBytes(), rows.data());
  return rows;
}

// How codes are multiplied.
template <bool kIsWide, bool kHasShortSums, bool kHasMatrixTile = false>
struct Form {
  static constexpr bool kWide = kIsWide;
  static constexpr bool kShortSums = kHasShortSums;
  static constexpr bool kMatrix = kHasMatrixTile;
};

// Returns call(Form<kWide, ...>()), for one of the forms that this target has.
template <bool kWide, typename Call>
auto WithForm(bool vnni, const Call& call) {
  if constexpr (HWY_TARGET == HWY_AVX3) {
    if (!vnni) return call(Form<kWide, true>());
  }
  return call(Form<kWide, HWY_TARGET == HWY_AVX2>());
}

// With short sums, 8-bit products are added to the two halves of each lane.
template <typename Form>
HWY_INLINE IntVector AddProducts(IntVector sums, IntVector rows, IntVector query) {
  const Ints d;
  const Shorts d16;
  const auto row_bytes = hn::BitCast(hn::Repartition<uint8_t, Ints>(), rows);
  const auto query_bytes = hn::BitCast(hn::Repartition<int8_t, Ints>(), query);
#if HWY_TARGET == HWY_AVX3
  // In assembly, since the rest of this target must also run without VNNI.
  if constexpr (!Form::kShortSums) {
    if (Form::kWide) asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(rows.raw), "v"(query.raw));
    if (!Form::kWide) asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(rows.raw), "v"(query.raw));
    return sums;
  }
#endif
  if constexpr (Form::kWide) {
    return hn::Add(sums, hn::WidenMulPairwiseAdd(d, hn::BitCast(d16, rows), hn::BitCast(d16, query)));
  } else if constexpr (Form::kShortSums) {
    return hn::BitCast(
        d, hn::Add(hn::BitCast(d16, sums), hn::SatWidenMulPairwiseAdd(d16, row_bytes, query_bytes)));
  } else {
    return hn::SumOfMulQuadAccumulate(d, row_bytes, query_bytes, sums);
  }
}

HWY_INLINE IntVector BroadcastGroup(const int8_t* codes, size_t group) {
  int32_t bytes = 0;
  std::memcpy(&bytes, codes + group * kGroupBytes, kGroupBytes);
  return hn::Set(Ints(), bytes);
}

// Where a tile's rows lie in a panel, and how much of them to multiply.
struct TileRows {
  const uint8_t* codes;
  size_t width;  // Of the panel, in packed rows.
  size_t groups;
};

struct Idle {
  void operator()() const {}
};

template <size_t kQueries, size_t kVectors, typename Form>
struct RegisterTile {
  using Sums = IntVector[kQueries][kVectors];

  // `stride` is that of the queries' points. Calls meanwhile() for each group of the codes.
  template <typename Meanwhile = Idle>
  HWY_INLINE RegisterTile(const int8_t* const* queries, size_t stride, const TileRows& rows,
                          const Meanwhile& meanwhile = {}) {
    ForEach([&](size_t q, size_t v) { sums[q][v] = hn::Zero(Ints()); });
    Multiply(queries, stride, rows, meanwhile);
  }

  // A pair's sum begins at its row's start, less its query's threshold.
  HWY_INLINE RegisterTile(const int8_t* const* queries, size_t stride, const TileRows& rows,
                          const int32_t* starts, const int32_t* thresholds) {
    ForEach([&](size_t q, size_t v) {
      sums[q][v] = hn::Sub(hn::Load(Ints(), starts + v * kLanes), hn::Set(Ints(), thresholds[q]));
    });
    Multiply(queries, stride, rows, Idle());
  }

  HWY_INLINE void Multiply(const int8_t* const* queries, size_t stride, const TileRows& rows,
                           const auto& meanwhile) {
    HWY_ASSUME(rows.groups > 0);
    if constexpr (Form::kWide || !Form::kShortSums) {
      Accumulate(queries, rows, 0, rows.groups, sums, meanwhile);
    } else {
      constexpr size_t kStep = kShortSumDims / kGroupBytes;
      for (size_t first = 0; first < rows.groups; first += kStep) {
        AddShortSums(queries, stride, rows, first, std::min(rows.groups, first + kStep), meanwhile);
      }
    }
  }

  template <typename Step>
  static HWY_INLINE void ForEach(const Step& step) {
#pragma unroll
    for (size_t i = 0; i < kQueries * kVectors; ++i) [[clang::always_inline]]
      step(i / kVectors, i % kVectors);
  }

  static HWY_INLINE void Accumulate(const int8_t* const* queries, const TileRows& rows, size_t first,
                                    size_t end, Sums& into, const auto& meanwhile) {
    const hn::Repartition<uint8_t, Ints> d8;
    const uint8_t* codes = rows.codes + first * rows.width * kGroupBytes;
    HWY_ASSUME(first < end);
#pragma nounroll
    for (size_t group = first; group < end; ++group, codes += rows.width * kGroupBytes) {
      meanwhile();
      ForEach([&](size_t q, size_t v) {
        const IntVector row_codes = hn::BitCast(Ints(), hn::LoadU(d8, codes + v * kLanes * kGroupBytes));
        into[q][v] = AddProducts<Form>(into[q][v], row_codes, BroadcastGroup(queries[q], group));
      });
    }
  }

  // The halves wrap around on the way, but end as true products, which the codes' ranges keep in 16 bits.
  HWY_INLINE void AddShortSums(const int8_t* const* queries, size_t stride, const TileRows& rows,
                               size_t first, size_t end, const auto& meanwhile) {
    const Ints d;
    const Shorts d16;
    Sums halves;
    ForEach([&](size_t q, size_t v) {
      const IntVector before = first == 0 ? hn::Zero(d) : BroadcastGroup(queries[q] + stride, first - 1);
      const IntVector after = BroadcastGroup(queries[q] + stride, end - 1);
      halves[q][v] = hn::BitCast(d, hn::Sub(hn::BitCast(d16, before), hn::BitCast(d16, after)));
    });
    Accumulate(queries, rows, first, end, halves, meanwhile);
    ForEach([&](size_t q, size_t v) {
      sums[q][v] =
          hn::Add(sums[q][v], hn::WidenMulPairwiseAdd(d, hn::BitCast(d16, halves[q][v]), hn::Set(d16, 1)));
    });
  }

  HWY_INLINE bool AnyAbove(size_t query, int32_t threshold) const {
    IntVector best = sums[query][0];
#pragma unroll
    for (size_t v = 1; v < kVectors; ++v) best = hn::Max(best, sums[query][v]);
    return !hn::AllFalse(Ints(), hn::Gt(best, hn::Set(Ints(), threshold)));
  }

  HWY_INLINE uint64_t NotNegative(size_t query) const {
    IntVector four[4];
    for (size_t v = 0; v < 4; ++v) four[v] = v < kVectors ? sums[query][v] : hn::Set(Ints(), -1);
    return BitsOfNotNegative(four);
  }

  Sums sums;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
