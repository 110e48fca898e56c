#include "base/checksum.h"

#include <arrow/util/crc32.h>
#ifdef __x86_64__
#include <immintrin.h>
// With these, xxHash compiles its loops for wider vectors too.
#define XXH_X86DISPATCH
#define XXH_DISPATCH_AVX2 1
#define XXH_DISPATCH_AVX512 1
#define XXH_TARGET_AVX2 __attribute__((target("avx2")))
#define XXH_TARGET_AVX512 __attribute__((target("avx512f")))
#endif

#include <array>
#include <cstring>
#include <format>

#include "base/error.h"
#include "base/hash.h"

namespace nearjoin {
namespace {

constexpr std::string_view kSealName = R"("nearjoinCrc32":")";
constexpr size_t kSealBytes = kSealName.size() + std::string_view(R"(01234567",)").size();

std::string SealOf(std::string_view rest) { return std::format(R"({}{:08x}",)", kSealName, Crc32(rest)); }

#ifdef __x86_64__
using Lane = long long __attribute__((vector_size(16)));
using Block = std::array<Lane, 8>;

// x to that power, modulo the CRC's polynomial, with the bits in the order that a carry-less product needs.
consteval int64_t PowerOfX(size_t exponent) {
  uint32_t power = 0x80000000;
  for (; exponent > 0; --exponent) power = power >> 1 ^ (power % 2 == 0 ? 0 : 0xEDB88320);
  return int64_t{power} << 1;
}

// Multiplies each block forward onto the next, which keeps the remainder, until one is left for the tables.
[[gnu::target("pclmul")]] uint32_t FoldBlocks(std::string_view blocks, uint32_t before) {
  constexpr Lane kForward{PowerOfX(8 * sizeof(Block) + 32), PowerOfX(8 * sizeof(Block) - 32)};
  Block sum;
  std::memcpy(sum.data(), blocks.data(), sizeof sum);
  sum[0] ^= Lane{~before, 0};
  for (size_t at = sizeof sum; at < blocks.size();) {
    for (Lane& lane : sum) {
      Lane next;
      std::memcpy(&next, blocks.data() + at, sizeof next);
      lane = _mm_clmulepi64_si128(lane, kForward, 0x00) ^ _mm_clmulepi64_si128(lane, kForward, 0x11) ^ next;
      at += sizeof next;
    }
  }
  const Block last = sum;
  return arrow::internal::crc32(~0U, last.data(), sizeof last);
}

XXH_TARGET_AVX512 uint64_t HashWithAvx512(std::string_view bytes, uint64_t seed) {
  return XXH3_hashLong_64b_withSeed_internal(bytes.data(), bytes.size(), seed, XXH3_accumulate_avx512,
                                             XXH3_scrambleAcc_avx512, XXH3_initCustomSecret_avx512);
}

XXH_TARGET_AVX2 uint64_t HashWithAvx2(std::string_view bytes, uint64_t seed) {
  return XXH3_hashLong_64b_withSeed_internal(bytes.data(), bytes.size(), seed, XXH3_accumulate_avx2,
                                             XXH3_scrambleAcc_avx2, XXH3_initCustomSecret_avx2);
}
#endif

}  // namespace

uint64_t Checksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX) {
    if (__builtin_cpu_supports("avx512f")) return HashWithAvx512(bytes, seed);
    if (__builtin_cpu_supports("avx2")) return HashWithAvx2(bytes, seed);
  }
#endif
  return Hash(bytes, seed);
}

uint32_t Crc32(std::string_view bytes, uint32_t before) {
#ifdef __x86_64__
  const size_t whole = bytes.size() / sizeof(Block) * sizeof(Block);
  if (whole > 0 && __builtin_cpu_supports("pclmul")) {
    before = FoldBlocks(bytes.substr(0, whole), before);
    bytes.remove_prefix(whole);
  }
#endif
  return arrow::internal::crc32(before, bytes.data(), bytes.size());
}

std::string SealJson(std::string_view json, std::string_view opening) {
  Require(json.starts_with(opening) && json.substr(opening.size()).starts_with('"'), "an object with fields");
  json.remove_prefix(opening.size());
  return std::string(opening).append(SealOf(json)).append(json);
}

bool IsDamagedJson(std::string_view json, std::string_view opening) {
  const auto after = [&](size_t bytes) { return json.substr(std::min(bytes, json.size())); };
  return after(opening.size()).starts_with(kSealName) &&
         !json.starts_with(std::string(opening) + SealOf(after(opening.size() + kSealBytes)));
}

}  // namespace nearjoin
