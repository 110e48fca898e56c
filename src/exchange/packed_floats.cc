// A block is split into four planes of a byte for each float: three of mantissa and sign, and the exponents.
// A plane of zeros is left out. If each exponent is zero or near the block's largest, its gap to that has
// four bits. Three adjacent gaps are usual, and take only two. The fourth value of those two announces a rare
// gap.
#include "exchange/packed_floats.h"

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/error.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exchange/packed_floats.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kFloats = kFloatBlockBytes / sizeof(float);
constexpr size_t kQuarter = kFloats / 4;
constexpr size_t kExponents = 3;  // The last plane.
constexpr uint8_t kGapOfZero = 15;
constexpr uint8_t kRare = 3;

using Bytes = hn::CappedTag<uint8_t, kQuarter>;
using Plane = std::array<uint8_t, kFloats>;
using RareGaps = std::array<uint8_t, kFloats + 2 * kQuarter>;  // With room for whole vectors at the end.

struct Header {
  uint8_t planes : 4;  // A bit for each that is there in full.
  uint8_t first_usual : 4;
  uint8_t largest;
  uint8_t rare_bytes;

  bool Has(size_t plane) const { return (planes >> plane) % 2 == 1; }
  size_t PackedBytes() const {
    return sizeof(Header) + std::popcount(planes) * kFloats + (Has(kExponents) ? 0 : kQuarter + rare_bytes);
  }
};

// False if some exponent is too far from the largest.
bool FindGaps(const Plane& exponents, uint8_t largest, Plane& gaps) {
  const Bytes d;
  auto farthest = hn::Zero(d);
  for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
    const auto exponent = hn::LoadU(d, &exponents[i]);
    const auto is_zero = hn::Eq(exponent, hn::Zero(d));
    const auto gap = hn::IfThenZeroElse(is_zero, hn::Sub(hn::Set(d, largest), exponent));
    farthest = hn::Max(farthest, gap);
    hn::StoreU(hn::IfThenElse(is_zero, hn::Set(d, kGapOfZero), gap), d, &gaps[i]);
  }
  return hn::AllTrue(d, hn::Lt(farthest, hn::Set(d, kGapOfZero)));
}

uint8_t ChooseUsual(const Plane& gaps) {
  std::array<uint16_t, kGapOfZero + 1> counts{};
  for (const uint8_t gap : gaps) ++counts[gap];
  return std::ranges::max(std::views::iota(0, kGapOfZero - 1), {},
                          [&](int first) { return counts[first] + counts[first + 1] + counts[first + 2]; });
}

// Returns the bytes that the rare gaps take. Their first half lies in the low bits of those.
uint8_t CodeGaps(const Plane& gaps, uint8_t first_usual, uint8_t* out) {
  const Bytes d;
  RareGaps rare;
  size_t count = 0;
  for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
    const auto gap = hn::LoadU(d, &gaps[i]);
    const auto code = hn::Min(hn::Sub(gap, hn::Set(d, first_usual)), hn::Set(d, kRare));
    count += hn::CompressStore(gap, hn::Eq(code, hn::Set(d, kRare)), d, &rare[count]);
    uint8_t* codes = out + i % kQuarter;
    hn::StoreU(i < kQuarter ? code : hn::Or(hn::ShiftLeft<2>(hn::LoadU(d, codes)), code), d, codes);
  }
  rare[count] = 0;
  const size_t half = (count + 1) / 2;
  for (size_t i = 0; i < half; i += hn::Lanes(d))
    hn::StoreU(hn::Or(hn::LoadU(d, &rare[i]), hn::ShiftLeft<4>(hn::LoadU(d, &rare[half + i]))), d,
               out + kQuarter + i);
  return half;
}

void DecodeExponents(Header header, const uint8_t* coded, Plane& exponents) {
  const Bytes d;
  RareGaps rare;
  const size_t half = header.rare_bytes;
  for (const size_t high : {0, 1}) {
    for (size_t i = 0; i < half; i += hn::Lanes(d)) {
      const auto both = hn::LoadN(d, coded + kQuarter + i, half - i);
      hn::StoreU(high == 1 ? hn::ShiftRight<4>(both) : hn::And(both, hn::Set(d, 0x0F)), d,
                 &rare[high * half + i]);
    }
  }
  const uint8_t* next_rare = rare.data();
  for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
    const auto codes =
        hn::ShiftRightSame(hn::LoadU(d, coded + i % kQuarter), static_cast<int>(6 - i / kQuarter * 2));
    const auto code = hn::And(codes, hn::Set(d, kRare));
    const auto is_rare = hn::Eq(code, hn::Set(d, kRare));
    const auto gap = hn::IfThenElse(is_rare, hn::Expand(hn::LoadU(d, next_rare), is_rare),
                                    hn::Add(code, hn::Set(d, header.first_usual)));
    next_rare += hn::CountTrue(d, is_rare);
    hn::StoreU(
        hn::IfThenZeroElse(hn::Eq(gap, hn::Set(d, kGapOfZero)), hn::Sub(hn::Set(d, header.largest), gap)), d,
        &exponents[i]);
  }
}

// Returns the bytes that count. It may write a vector past them.
size_t PackBlock(const uint8_t* floats, std::optional<uint8_t>& first_usual, uint8_t* out) {
  const Bytes d;
  const auto top = hn::Set(d, 0x80);
  HWY_ALIGN std::array<Plane, 4> planes;
  auto largest = hn::Zero(d);
  for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
    hn::Vec<Bytes> first, second, third, fourth;
    hn::LoadInterleaved4(d, floats + i * sizeof(float), first, second, third, fourth);
    const auto exponent = hn::Or(hn::Add(fourth, fourth), hn::ShiftRight<7>(third));
    largest = hn::Max(largest, exponent);
    hn::StoreU(first, d, &planes[0][i]);
    hn::StoreU(second, d, &planes[1][i]);
    hn::StoreU(hn::BitwiseIfThenElse(top, fourth, third), d, &planes[2][i]);
    hn::StoreU(exponent, d, &planes[kExponents][i]);
  }
  Header header{.largest = hn::ReduceMax(d, largest)};
  HWY_ALIGN Plane gaps;
  uint8_t* next = out + sizeof header;
  for (size_t plane = 0; plane < planes.size(); ++plane) {
    if (plane == kExponents && FindGaps(planes[plane], header.largest, gaps)) {
      if (!first_usual) first_usual = ChooseUsual(gaps);
      header.first_usual = *first_usual;
      header.rare_bytes = CodeGaps(gaps, *first_usual, next);
      break;
    }
    auto any = hn::Zero(d);
    for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
      any = hn::Or(any, hn::LoadU(d, &planes[plane][i]));
      hn::StoreU(hn::LoadU(d, &planes[plane][i]), d, next + i);
    }
    if (hn::AllTrue(d, hn::Eq(any, hn::Zero(d)))) continue;
    header.planes |= 1 << plane;
    next += kFloats;
  }
  std::memcpy(out, &header, sizeof header);
  return header.PackedBytes();
}

void UnpackBlock(Header header, const uint8_t* next, uint8_t* floats) {
  static constexpr Plane kZeros{};
  const Bytes d;
  const auto top = hn::Set(d, 0x80);
  std::array planes{kZeros.data(), kZeros.data(), kZeros.data()};
  for (size_t plane = 0; plane < planes.size(); ++plane) {
    if (!header.Has(plane)) continue;
    planes[plane] = next;
    next += kFloats;
  }
  HWY_ALIGN Plane decoded;
  if (!header.Has(kExponents)) {
    DecodeExponents(header, next, decoded);
    next = decoded.data();
  }
  for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
    const auto exponent = hn::LoadU(d, next + i);
    const auto with_sign = hn::LoadU(d, planes[2] + i);
    hn::StoreInterleaved4(hn::LoadU(d, planes[0] + i), hn::LoadU(d, planes[1] + i),
                          hn::BitwiseIfThenElse(top, hn::ShiftLeft<7>(exponent), with_sign),
                          hn::BitwiseIfThenElse(top, with_sign, hn::ShiftRight<1>(exponent)), d,
                          floats + i * sizeof(float));
  }
}

// A block takes too many instructions for the processor to see the next one's misses by itself.
void FetchAhead(const char* place) {
  for (size_t byte = 0; byte < kFloatBlockBytes; byte += 64)
    __builtin_prefetch(place + 3 * kFloatBlockBytes + byte);
}

size_t PackBlocks(std::string_view floats, std::string& out) {
  std::array<uint8_t, sizeof(Header) + kFloatBlockBytes + kQuarter> block;
  std::optional<uint8_t> first_usual;
  const size_t start = out.size();
  size_t done = 0;
  for (; done + kFloatBlockBytes <= floats.size(); done += kFloatBlockBytes) {
    FetchAhead(floats.data() + done);
    FetchAhead(out.data() + out.size());
    const size_t bytes =
        PackBlock(reinterpret_cast<const uint8_t*>(floats.data()) + done, first_usual, block.data());
    if (out.size() - start + bytes > done + kFloatBlockBytes + kMostLostBytes) break;
    out.append(reinterpret_cast<const char*>(block.data()), bytes);
  }
  return done / kFloatBlockBytes;
}

std::string_view UnpackBlocks(std::string_view packed, std::span<char> out) {
  // The caller has just summed these bytes, and will next sum those that follow.
  const size_t distance = packed.size();
  for (; !out.empty(); out = out.subspan(kFloatBlockBytes)) {
    Header header{};
    if (packed.size() >= sizeof header) std::memcpy(&header, packed.data(), sizeof header);
    Require(header.PackedBytes() <= packed.size() && header.rare_bytes <= kFloats / 2,
            "whole blocks of packed floats");
    FetchAhead(packed.data() + distance);
    FetchAhead(out.data());
    UnpackBlock(header, reinterpret_cast<const uint8_t*>(packed.data()) + sizeof header,
                reinterpret_cast<uint8_t*>(out.data()));
    packed.remove_prefix(header.PackedBytes());
  }
  return packed;
}

}  // namespace
}  // namespace nearjoin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin {

HWY_EXPORT(PackBlocks);
HWY_EXPORT(UnpackBlocks);

size_t PackFloats(std::string_view floats, std::string& out) {
  return HWY_DYNAMIC_DISPATCH(PackBlocks)(floats, out);
}

std::string_view UnpackFloats(std::string_view packed, std::span<char> out) {
  return HWY_DYNAMIC_DISPATCH(UnpackBlocks)(packed, out);
}

}  // namespace nearjoin
#endif
