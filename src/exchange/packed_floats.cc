// A block is split into four planes of a byte for each float: three of mantissa and sign, and the exponents.
// A plane of zeros is left out. Exponents take four bits if each is zero or near the block's largest.
// Two bytes come first: a bit for each plane that is there in full, and the largest exponent.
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
constexpr size_t kHalf = kFloats / 2;
constexpr size_t kHeaderBytes = 2;
constexpr size_t kExponents = 3;  // The last plane.
constexpr uint8_t kCodeOfZero = 15;

using Bytes = hn::CappedTag<uint8_t, kHalf>;
using Plane = std::array<uint8_t, kFloats>;

bool HasPlane(uint8_t planes, size_t plane) { return (planes >> plane) % 2 == 1; }

size_t PackedBytes(uint8_t planes) {
  return kHeaderBytes + std::popcount(planes) * kFloats + (HasPlane(planes, kExponents) ? 0 : kHalf);
}

// False if some exponent has no code.
bool CodeExponents(const Plane& exponents, uint8_t largest, uint8_t* out) {
  const Bytes d;
  auto farthest = hn::Zero(d);
  for (size_t i = 0; i < kHalf; i += hn::Lanes(d)) {
    auto codes = hn::Zero(d);
    for (const size_t half : {kHalf, size_t{0}}) {
      const auto exponent = hn::LoadU(d, &exponents[half + i]);
      const auto is_zero = hn::Eq(exponent, hn::Zero(d));
      const auto gap = hn::IfThenZeroElse(is_zero, hn::Sub(hn::Set(d, largest), exponent));
      farthest = hn::Max(farthest, gap);
      codes = hn::Or(hn::ShiftLeft<4>(codes), hn::IfThenElse(is_zero, hn::Set(d, kCodeOfZero), gap));
    }
    hn::StoreU(codes, d, out + i);
  }
  return hn::AllTrue(d, hn::Lt(farthest, hn::Set(d, kCodeOfZero)));
}

void PackBlock(const uint8_t* floats, uint8_t* out) {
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
  out[0] = 0;
  out[1] = hn::ReduceMax(d, largest);
  uint8_t* next = out + kHeaderBytes;
  for (size_t plane = 0; plane < planes.size(); ++plane) {
    if (plane == kExponents ? CodeExponents(planes[plane], out[1], next) : planes[plane] == Plane{}) continue;
    out[0] |= 1 << plane;
    for (size_t i = 0; i < kFloats; i += hn::Lanes(d))
      hn::StoreU(hn::LoadU(d, &planes[plane][i]), d, next + i);
    next += kFloats;
  }
}

void UnpackBlock(const uint8_t* packed, uint8_t* floats) {
  static constexpr Plane kZeros{};
  const Bytes d;
  const auto top = hn::Set(d, 0x80);
  const auto code_of_zero = hn::Set(d, kCodeOfZero);
  const auto largest = hn::Set(d, packed[1]);
  const bool is_coded = !HasPlane(packed[0], kExponents);
  const uint8_t* next = packed + kHeaderBytes;
  std::array planes{kZeros.data(), kZeros.data(), kZeros.data()};
  for (size_t plane = 0; plane < planes.size(); ++plane) {
    if (!HasPlane(packed[0], plane)) continue;
    planes[plane] = next;
    next += kFloats;
  }
  for (size_t i = 0; i < kFloats; i += hn::Lanes(d)) {
    auto exponent = hn::LoadU(d, next + (is_coded ? i % kHalf : i));
    if (is_coded) {
      const auto code = i < kHalf ? hn::And(exponent, hn::Set(d, 0x0F)) : hn::ShiftRight<4>(exponent);
      exponent = hn::IfThenZeroElse(hn::Eq(code, code_of_zero), hn::Sub(largest, code));
    }
    const auto with_sign = hn::LoadU(d, planes[2] + i);
    hn::StoreInterleaved4(hn::LoadU(d, planes[0] + i), hn::LoadU(d, planes[1] + i),
                          hn::BitwiseIfThenElse(top, hn::ShiftLeft<7>(exponent), with_sign),
                          hn::BitwiseIfThenElse(top, with_sign, hn::ShiftRight<1>(exponent)), d,
                          floats + i * sizeof(float));
  }
}

size_t PackBlocks(std::string_view floats, std::string& out) {
  std::array<uint8_t, kHeaderBytes + kFloatBlockBytes> block;
  const size_t start = out.size();
  size_t done = 0;
  for (; done + kFloatBlockBytes <= floats.size(); done += kFloatBlockBytes) {
    PackBlock(reinterpret_cast<const uint8_t*>(floats.data()) + done, block.data());
    const size_t bytes = PackedBytes(block[0]);
    if (out.size() - start + bytes + kLeastSavedBytes > done + kFloatBlockBytes) break;
    out.append(reinterpret_cast<const char*>(block.data()), bytes);
  }
  return done / kFloatBlockBytes;
}

std::string_view UnpackBlocks(std::string_view packed, size_t blocks, std::string& out) {
  HWY_ALIGN std::array<uint8_t, kFloatBlockBytes> floats;
  for (; blocks > 0; --blocks) {
    Require(!packed.empty() && PackedBytes(packed[0]) <= packed.size(), "whole blocks of packed floats");
    UnpackBlock(reinterpret_cast<const uint8_t*>(packed.data()), floats.data());
    out.append(reinterpret_cast<const char*>(floats.data()), floats.size());
    packed.remove_prefix(PackedBytes(packed[0]));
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

std::string_view UnpackFloats(std::string_view packed, size_t blocks, std::string& out) {
  return HWY_DYNAMIC_DISPATCH(UnpackBlocks)(packed, blocks, out);
}

}  // namespace nearjoin
#endif
