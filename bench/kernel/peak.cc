#include "kernel/peak.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/peak.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/tile-inl.h"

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

uint64_t MultiplyInRegisters(uint64_t rounds) {
  constexpr size_t kSums = kTileQueries * kTileVectors;
  IntVector codes = hn::Set(Ints(), 0x01020304);
  IntVector sums[kSums];
  for (IntVector& sum : sums) sum = hn::Zero(Ints());
  for (uint64_t round = 0; round < rounds; ++round) {
#pragma unroll
    for (IntVector& sum : sums) {
      Hide(codes);
      sum = AddProducts(sum, codes, codes);
      Hide(sum);
    }
  }
  return rounds * kSums * kLanes * kGroupBytes * 2;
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
