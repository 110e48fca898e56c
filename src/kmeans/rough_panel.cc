#include "kmeans/rough_panel.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/count_up.h"
#include "kmeans/tiles.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kmeans/rough_panel.cc"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kmeans::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kGroup = Panel::kGroup;
using Ints = hn::CappedTag<int32_t, kGroup / 2>;
using Floats = hn::Rebind<float, Ints>;

// A point's values take seven bits, so that AVX2 can add two products in 16.
constexpr int kZero = 64;

// Rounds to whole steps, of which the largest value gets `most`, and adds `zero`. Returns the step.
HWY_INLINE float Round(std::span<const int16_t> values, int most, int zero, int8_t* HWY_RESTRICT out) {
  int16_t largest = 1;
  for (const int16_t value : values) largest = std::max(largest, static_cast<int16_t>(std::abs(value)));
  const float factor = static_cast<float>(most) / largest;
  // Adding this leaves the nearest integer in the low bits.
  const float rounder = 0x1.8p23F + zero;
#pragma clang loop interleave_count(1)
  for (size_t dim = 0; dim < values.size(); ++dim)
    out[dim] = static_cast<int8_t>(__builtin_bit_cast(int32_t, values[dim] * factor + rounder));
  return 1 / factor;
}

Bytes RoundCentres(const Panel& panel) {
  Bytes bytes{RoundUp(panel.dims(), Tiles::kDepth)};
  bytes.values.resize(panel.padded_size() * bytes.stride);
  bytes.steps.resize(panel.padded_size());
  bytes.sums.resize(panel.padded_size());
  std::vector<int16_t> values(bytes.stride);
  std::vector<int8_t> rounded(bytes.stride);
  for (size_t centre = 0; centre < panel.size(); ++centre) {
    panel.Unpack(centre, values.data());
    bytes.steps[centre] = Round(values, INT8_MAX, 0, rounded.data());
    bytes.sums[centre] = kZero * std::accumulate(rounded.begin(), rounded.end(), 0);
    int8_t* packed = &bytes.values[centre / kGroup * kGroup * bytes.stride + centre % kGroup * 4];
    for (size_t dim = 0; dim < rounded.size(); dim += 4) std::memcpy(packed + dim * kGroup, &rounded[dim], 4);
  }
  return bytes;
}

// Also writes the cost below which each point's are too blurred.
Bytes RoundPoints(const Points& points, RoughPanel::Blur blur, std::span<int32_t> least_clear) {
  // In steps times the point's length. The blur's standard deviation is a third of that.
  constexpr double kClearDistance = 24;
  Bytes bytes{RoundUp(points.dims, Tiles::kDepth)};
  bytes.values.resize(RoundUp(least_clear.size(), kGroup) * bytes.stride);
  bytes.steps.resize(least_clear.size());
  for (size_t point = 0; point < least_clear.size(); ++point) {
    const float step = bytes.steps[point] =
        Round({points[point], points.stride}, kZero - 1, kZero, &bytes.values[point * bytes.stride]);
    least_clear[point] = INT32_MIN;
    if (blur == RoughPanel::kAnyBlur) continue;
    const double square = points.SquaredLength(point);
    least_clear[point] = points.halvings[point] > 0
                             ? INT32_MAX
                             : static_cast<int32_t>(kClearDistance * step * std::sqrt(square) - square / 2);
  }
  return bytes;
}

HWY_INLINE hn::Vec<Ints> AddProducts(hn::Vec<Ints> sums, hn::Vec<Ints> point,
                                     hn::Vec<hn::Repartition<int8_t, Ints>> centres) {
  const auto values = hn::BitCast(hn::Repartition<uint8_t, Ints>(), point);
#if HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3_DL
  const hn::Repartition<int16_t, Ints> shorts;
  return hn::Add(sums, hn::WidenMulPairwiseAdd(Ints(), hn::SatWidenMulPairwiseAdd(shorts, values, centres),
                                               hn::Set(shorts, 1)));
#else
  return hn::SumOfMulQuadAccumulate(Ints(), values, centres, sums);
#endif
}

// As Tiles::Multiply, for at least `count` points.
HWY_INLINE void Multiply(const int8_t* points, size_t count, const int8_t* centres, size_t stride,
                         int32_t* out) {
  constexpr size_t kTall = HWY_MAX_BYTES >= 64 ? 8 : 4;
  const Ints d;
  const hn::Repartition<int8_t, Ints> bytes;
  const size_t lanes = hn::Lanes(d);
  for (size_t first = 0; first < count; first += kTall) {
    for (size_t place = 0; place < kGroup; place += 2 * lanes) {
      hn::Vec<Ints> sums[kTall][2];
      for (auto& two : sums) two[0] = two[1] = hn::Zero(d);
      for (size_t dim = 0; dim < stride; dim += 4) {
        const auto left = hn::Load(bytes, centres + dim * kGroup + 4 * place);
        const auto right = hn::Load(bytes, centres + dim * kGroup + 4 * (place + lanes));
#pragma unroll
        for (size_t i = 0; i < kTall; ++i) {
          int32_t four = 0;
          std::memcpy(&four, points + (first + i) * stride + dim, sizeof four);
          sums[i][0] = AddProducts(sums[i][0], hn::Set(d, four), left);
          sums[i][1] = AddProducts(sums[i][1], hn::Set(d, four), right);
        }
      }
#pragma unroll
      for (size_t i = 0; i < 2 * kTall; ++i)
        hn::Store(sums[i / 2][i % 2], d, out + (first + i / 2) * kGroup + place + i % 2 * lanes);
    }
  }
}

// Calls take(point, centre, costs) for a vector of centres at a time, in order. Padding costs infinity.
HWY_INLINE void ForEachCost(const Bytes& points, const Bytes& centres, std::span<const int32_t> biases,
                            const auto& take) {
  const Floats d;
  const size_t count = points.steps.size();
  const size_t stride = points.stride;
  const float* const point_steps = points.steps.data();
  const Tiles tiles(/*wanted=*/HWY_TARGET <= HWY_AVX3_SPR);
  alignas(64) std::array<int32_t, kGroup * kGroup> sums;
  alignas(64) std::array<float, kGroup> group_biases;
  for (size_t start = 0; start < biases.size(); start += kGroup) {
    group_biases.fill(std::numeric_limits<float>::infinity());
    std::copy_n(&biases[start], std::min(kGroup, biases.size() - start), group_biases.begin());
    for (size_t first = 0; first < count; first += kGroup) {
      const size_t some = std::min(kGroup, count - first);
      if (tiles.are_ready()) {
        Tiles::Multiply(&points.values[first * stride], &centres.values[start * stride], stride, sums.data());
      } else {
        Multiply(&points.values[first * stride], some, &centres.values[start * stride], stride, sums.data());
      }
      for (size_t place = 0; place < kGroup; place += hn::Lanes(d)) {
        const auto of_zero = hn::Load(Ints(), &centres.sums[start + place]);
        const auto steps = hn::Load(d, &centres.steps[start + place]);
        const auto bias = hn::Load(d, &group_biases[place]);
#pragma unroll 4
        for (size_t i = 0; i < some; ++i) {
          const auto sum = hn::ConvertTo(d, hn::Sub(hn::Load(Ints(), &sums[i * kGroup + place]), of_zero));
          take(first + i, start + place,
               hn::Sub(bias, hn::Mul(hn::Mul(sum, steps), hn::Set(d, point_steps[first + i]))));
        }
      }
    }
  }
}

// No true cost is beyond these bounds.
HWY_INLINE hn::Vec<Ints> WholeCosts(hn::Vec<Floats> costs) {
  constexpr float kMost = 0x1.fffp30F;
  return hn::ConvertInRangeTo(Ints(), hn::Clamp(costs, hn::Set(Floats(), -kMost), hn::Set(Floats(), kMost)));
}

void RoughCosts(const Panel& fine, const Bytes& centres, RoughPanel::Blur blur, const Points& points,
                size_t count, int32_t* costs) {
  const size_t width = fine.padded_size();
  std::vector<int32_t> least_clear(count);
  std::vector<std::pair<uint32_t, uint32_t>> blurred;  // Groups and points.
  ForEachCost(RoundPoints(points, blur, least_clear), centres, fine.biases(),
              [&, least = least_clear.data()](size_t point, size_t centre, hn::Vec<Floats> some) HWY_ATTR {
                const Ints d;
                const auto whole = WholeCosts(some);
                hn::StoreU(whole, d, costs + point * width + centre);
                if (!hn::AllFalse(d, hn::Lt(whole, hn::Set(d, least[point])))) [[unlikely]]
                  blurred.emplace_back(centre / kGroup, point);
              });
  for (size_t point = 0; point < count; ++point)
    std::fill(costs + point * width + fine.size(), costs + (point + 1) * width, INT32_MAX);
  std::vector<uint32_t> some;
  for (size_t i = 0; i < blurred.size(); ++i) {
    const auto [group, point] = blurred[i];
    if (std::ranges::find(some, point) == some.end()) some.push_back(point);
    if (i + 1 < blurred.size() && blurred[i + 1].first == group) continue;
    fine.GroupCosts(points, some, group, costs);
    some.clear();
  }
}

// Returns the points whose nearest centre is too blurred.
std::vector<uint32_t> RoughFinalists(const Panel& fine, const Bytes& centres, RoughPanel::Blur blur,
                                     const Points& points, std::span<Finalists> finalists) {
  const Floats d;
  std::vector<int32_t> least_clear(finalists.size());
  hwy::AlignedVector<float> costs(finalists.size() * kGroup, std::numeric_limits<float>::infinity());
  ForEachCost(RoundPoints(points, blur, least_clear), centres, fine.biases(),
              [=, all = costs.data()](size_t point, size_t centre, hn::Vec<Floats> some) HWY_ATTR {
                float* least = all + point * kGroup + centre % kGroup;
                const auto cheaper = hn::Lt(some, hn::Load(d, least));
                hn::BlendedStore(some, cheaper, d, least);
                hn::BlendedStore(hn::Set(Ints(), centre / kGroup), hn::RebindMask(Ints(), cheaper), Ints(),
                                 &finalists[point].groups[centre % kGroup]);
              });
  std::vector<uint32_t> blurred;
  for (size_t point = 0; point < finalists.size(); ++point) {
    for (size_t place = 0; place < kGroup; place += hn::Lanes(d))
      hn::Store(WholeCosts(hn::Load(d, &costs[point * kGroup + place])), Ints(),
                &finalists[point].costs[place]);
    if (std::ranges::count_if(finalists[point].costs,
                              [&](int32_t cost) { return cost < least_clear[point]; }) > 0)
      blurred.push_back(point);
  }
  return blurred;
}

void FineFinalists(const Panel& fine, const Points& points, std::span<const uint32_t> some,
                   std::span<Finalists> finalists) {
  Points few(8, points.dims);
  const auto costs = hwy::AllocateAligned<int32_t>(few.size() * fine.padded_size());
  for (size_t first = 0; first < some.size(); first += few.size()) {
    const size_t count = std::min(few.size(), some.size() - first);
    for (size_t i = 0; i < count; ++i) {
      std::copy_n(points[some[first + i]], points.stride, few[i]);
      few.halvings[i] = points.halvings[some[first + i]];
    }
    fine.Costs(few, 0, count, costs.get());
    const int32_t* next = costs.get();
    for (const uint32_t point : some.subspan(first, count)) {
      Finalists best{};
      best.costs.fill(INT32_MAX);
      for (size_t group = 0; group < fine.padded_size() / kGroup; ++group) {
        for (size_t place = 0; place < kGroup; place += hn::Lanes(Ints()), next += hn::Lanes(Ints())) {
          const auto cheaper = hn::Lt(hn::Load(Ints(), next), hn::Load(Ints(), &best.costs[place]));
          hn::BlendedStore(hn::Load(Ints(), next), cheaper, Ints(), &best.costs[place]);
          hn::BlendedStore(hn::Set(Ints(), group), cheaper, Ints(), &best.groups[place]);
        }
      }
      finalists[point] = best;
    }
  }
}

}  // namespace nearjoin::kmeans::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kmeans {

HWY_EXPORT(RoundCentres);
HWY_EXPORT(RoughCosts);
HWY_EXPORT(RoughFinalists);
HWY_EXPORT(FineFinalists);

std::array<Finalists::Entry, Panel::kGroup> Finalists::Sorted() const {
  std::array<int64_t, Panel::kGroup> keys;
  for (size_t place = 0; place < keys.size(); ++place)
    keys[place] = int64_t{costs[place]} << 32 | (groups[place] * Panel::kGroup + place);
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  return std::bit_cast<std::array<Entry, Panel::kGroup>>(keys);
}

RoughPanel::RoughPanel(const Panel& fine, Blur blur) : fine_(fine), blur_(blur) {
  if (blur == kAnyBlur || (Suits(fine.size(), fine.dims()) && !fine.HasStretches()))
    centres_ = HWY_DYNAMIC_DISPATCH(RoundCentres)(fine);
}

void RoughPanel::Costs(const Points& points, size_t count, int32_t* costs) const {
  if (centres_.values.empty()) return fine_.Costs(points, 0, count, costs);
  HWY_DYNAMIC_DISPATCH(RoughCosts)(fine_, centres_, blur_, points, count, costs);
}

void RoughPanel::FindFinalists(const Points& points, std::span<Finalists> finalists) const {
  const std::vector<uint32_t> left = centres_.values.empty() ? CountUpTo(finalists.size())
                                                             : HWY_DYNAMIC_DISPATCH(RoughFinalists)(
                                                                   fine_, centres_, blur_, points, finalists);
  if (!left.empty()) HWY_DYNAMIC_DISPATCH(FineFinalists)(fine_, points, left, finalists);
}

}  // namespace nearjoin::kmeans
#endif
