#include "kernel/peak.h"

#include "kernel/target.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/peak.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/register_tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Makes the compiler forget what a register holds, so that it can neither fold nor drop the arithmetic.
HWY_INLINE void Hide(IntVector& vector) {
#if HWY_ARCH_X86
  asm volatile("" : "+v"(vector.raw));
#else
  asm volatile("" : "+w"(vector.raw));
#endif
}

template <typename Form>
uint64_t MultiplyAs(uint64_t rounds) {
  constexpr size_t kSums = kTileQueries * kTileVectors;
  IntVector query = hn::Set(Ints(), 0x01020304);
  IntVector rows[kTileVectors];
  IntVector sums[kTileQueries][kTileVectors];
  for (IntVector& row : rows) row = query;
  for (auto& of_query : sums) std::ranges::fill(of_query, query);
  for (uint64_t round = 0; round < rounds; ++round) {
    for (IntVector& row : rows) Hide(row);
#pragma unroll
    for (auto& of_query : sums) {
      Hide(query);
#pragma unroll
      for (size_t v = 0; v < kTileVectors; ++v) {
        of_query[v] = AddProducts<Form>(of_query[v], rows[v], query);
        Hide(of_query[v]);
      }
    }
  }
  return rounds * kSums * kLanes * kGroupBytes * 2;
}

uint64_t MultiplyInRegisters(uint64_t rounds) {
  return WithForm<false>(UsesVnni(), [&]<typename Form>(Form) { return MultiplyAs<Form>(rounds); });
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin {
namespace kernel {
HWY_EXPORT(MultiplyInRegisters);
uint64_t Dispatch(uint64_t rounds) { return HWY_DYNAMIC_DISPATCH(MultiplyInRegisters)(rounds); }
}  // namespace kernel

uint64_t MultiplyInRegisters(uint64_t rounds) { return kernel::Dispatch(rounds); }

}  // namespace nearjoin
#endif
