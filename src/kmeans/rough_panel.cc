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

Bytes RoundPoints(const Points& points, size_t count) {
  // In steps times the point's length. The blur's standard deviation is a third of that.
  constexpr double kClearDistance = 24;
  Bytes bytes{RoundUp(points.dims, Tiles::kDepth)};
  bytes.values.resize((count + kGroup) * bytes.stride);
  bytes.steps.resize(count);
  bytes.sums.resize(count);
  for (size_t point = 0; point < count; ++point) {
    const float step = bytes.steps[point] =
        Round({points[point], points.stride}, kZero - 1, kZero, &bytes.values[point * bytes.stride]);
    const double square = points.SquaredLength(point);
    bytes.sums[point] = points.halvings[point] > 0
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

// As Tiles::Multiply, for kTall of the points. It fetches half as many bytes as a group has from `later`.
template <size_t kTall>
HWY_INLINE void Multiply(const int8_t* const* points, const int8_t* centres, size_t stride,
                         const int8_t* later, int32_t* out) {
  const Ints d;
  const hn::Repartition<int8_t, Ints> bytes;
  const size_t lanes = hn::Lanes(d);
  for (size_t place = 0; place < kGroup; place += 2 * lanes) {
    hn::Vec<Ints> sums[kTall][2];
    for (auto& two : sums) two[0] = two[1] = hn::Zero(d);
    for (size_t dim = 0; dim < stride; dim += 4) {
      __builtin_prefetch(later + dim * kGroup / 2, 0, 2);
      const auto left = hn::Load(bytes, centres + dim * kGroup + 4 * place);
      const auto right = hn::Load(bytes, centres + dim * kGroup + 4 * (place + lanes));
#pragma unroll
      for (size_t i = 0; i < kTall; ++i) {
        int32_t four = 0;
        std::memcpy(&four, points[i] + dim, sizeof four);
        sums[i][0] = AddProducts(sums[i][0], hn::Set(d, four), left);
        sums[i][1] = AddProducts(sums[i][1], hn::Set(d, four), right);
      }
    }
#pragma unroll
    for (size_t i = 0; i < 2 * kTall; ++i)
      hn::Store(sums[i / 2][i % 2], d, out + i / 2 * kGroup + place + i % 2 * lanes);
  }
}

// Multiplies up to a group's worth of points with one group of centres.
class Multiplier {
 public:
  Multiplier(const Bytes& points, bool are_many)
      : points_(points),
        tiles_(/*wanted=*/are_many && HWY_TARGET <= HWY_AVX3_SPR),
        gathered_(tiles_.are_ready() ? kGroup * points.stride : 0) {}

  // Returns a row of sums for each point. It fetches the `next` group meanwhile, if there is one.
  HWY_INLINE int32_t* Sums(std::span<const uint32_t> some, const int8_t* centres, const int8_t* next) {
    constexpr size_t kTall = HWY_MAX_BYTES >= 64 ? 8 : 4;
    const size_t stride = points_.stride;
    std::array<const int8_t*, kGroup> rows;
    for (size_t i = 0; i < RoundUp(some.size(), 4); ++i)
      rows[i] = &points_.values[some[std::min(i, some.size() - 1)] * stride];
    if (tiles_.are_ready()) {
      const bool are_adjacent = some.back() - some[0] < some.size();
      for (size_t i = 0; !are_adjacent && i < some.size(); ++i)
        std::memcpy(&gathered_[i * stride], rows[i], stride);
      Tiles::Multiply(are_adjacent ? rows[0] : gathered_.data(), centres, stride, sums_.data());
      return sums_.data();
    }
    size_t i = 0;
    const auto later = [&] {
      return next != nullptr && i <= kTall ? next + i / kTall * stride * kGroup / 2 : centres;
    };
    for (; i + kTall < some.size() + 4; i += kTall)
      Multiply<kTall>(&rows[i], centres, stride, later(), &sums_[i * kGroup]);
    if (i < some.size()) Multiply<4>(&rows[i], centres, stride, later(), &sums_[i * kGroup]);
    return sums_.data();
  }

 private:
  alignas(64) std::array<int32_t, kGroup * kGroup> sums_;
  const Bytes& points_;
  const Tiles tiles_;
  hwy::AlignedVector<int8_t> gathered_;
};

// Turns a point's sums for the group that begins at `start` into costs. False if they are too blurred.
HWY_INLINE bool ToCosts(const Bytes& points, size_t point, const Bytes& centres, size_t start,
                        const float* biases, int32_t* sums) {
  // No true cost is beyond this.
  constexpr float kMost = 0x1.fffp30F;
  const Floats d;
  auto least = hn::Set(Ints(), INT32_MAX);
  for (size_t place = 0; place < kGroup; place += hn::Lanes(d)) {
    const auto sum = hn::Sub(hn::Load(Ints(), sums + place), hn::Load(Ints(), &centres.sums[start + place]));
    const auto product = hn::Mul(hn::Mul(hn::ConvertTo(d, sum), hn::Load(d, &centres.steps[start + place])),
                                 hn::Set(d, points.steps[point]));
    const auto costs = hn::ConvertInRangeTo(Ints(), hn::Clamp(hn::Sub(hn::Load(d, biases + place), product),
                                                              hn::Set(d, -kMost), hn::Set(d, kMost)));
    hn::Store(costs, Ints(), sums + place);
    least = hn::Min(least, costs);
  }
  return hn::AllFalse(Ints(), hn::Lt(least, hn::Set(Ints(), points.sums[point])));
}

// Calls take(point, group, costs) for each point of each visit.
HWY_INLINE void Weigh(const Panel& fine, const Bytes& centres, RoughPoints& points,
                      std::span<const Visit> visits, const auto& take) {
  const bool is_rough = !centres.values.empty();
  if (is_rough && points.bytes.values.empty()) points.bytes = RoundPoints(points.fine, points.all.size());
  Multiplier multiplier(points.bytes,
                        is_rough && !visits.empty() && visits[visits.size() / 2].points.size() > 1);
  alignas(64) std::array<float, kGroup> biases;
  std::vector<uint32_t> blurred;
  for (size_t visit = 0; visit < visits.size(); ++visit) {
    const auto& [group, visitors] = visits[visit];
    const int8_t* next = centres.values.data() +
                         visits[std::min(visit + 1, visits.size() - 1)].group * kGroup * centres.stride;
    const size_t start = group * kGroup;
    const size_t filled = std::min(kGroup, fine.size() - start);
    biases.fill(std::numeric_limits<float>::infinity());
    std::copy_n(&fine.biases()[start], filled, biases.begin());
    blurred.clear();
    for (size_t first = 0; is_rough && first < visitors.size(); first += kGroup) {
      const auto some = visitors.subspan(first, std::min(kGroup, visitors.size() - first));
      int32_t* costs =
          multiplier.Sums(some, &centres.values[start * centres.stride], first == 0 ? next : nullptr);
      for (const uint32_t point : some) {
        if (ToCosts(points.bytes, point, centres, start, biases.data(), costs)) [[likely]] {
          if (filled < kGroup) std::fill(costs + filled, costs + kGroup, INT32_MAX);
          take(point, group, costs);
        } else {
          blurred.push_back(point);
        }
        costs += kGroup;
      }
    }
    const std::span<const uint32_t> left = is_rough ? blurred : visitors;
    if (!left.empty()) fine.GroupCosts(points.fine, left, group, points.fine_costs.data());
    for (const uint32_t point : left) take(point, group, &points.fine_costs[point * kGroup]);
  }
}

void WriteCosts(const Panel& fine, const Bytes& centres, RoughPoints& points, std::span<const Visit> visits,
                int32_t* all) {
  Weigh(fine, centres, points, visits,
        [=, width = fine.padded_size()](size_t point, size_t group, const int32_t* costs)
            HWY_ATTR { std::memcpy(all + point * width + group * kGroup, costs, kGroup * sizeof *costs); });
}

void AdmitCosts(const Panel& fine, const Bytes& centres, RoughPoints& points, std::span<const Visit> visits,
                std::span<Finalists> finalists) {
  for (Finalists& best : finalists) {
    best.costs.fill(INT32_MAX);
    best.groups.fill(0);
  }
  Weigh(fine, centres, points, visits, [=](size_t point, size_t group, const int32_t* costs) HWY_ATTR {
    const Ints d;
    Finalists& best = finalists[point];
    for (size_t place = 0; place < kGroup; place += hn::Lanes(d)) {
      const auto some = hn::Load(d, costs + place);
      const auto least = hn::Load(d, &best.costs[place]);
      hn::Store(hn::Min(some, least), d, &best.costs[place]);
      hn::Store(hn::IfThenElse(hn::Lt(some, least), hn::Set(d, group), hn::Load(d, &best.groups[place])), d,
                &best.groups[place]);
    }
  });
}

void CollectCosts(const Panel& fine, const Bytes& centres, RoughPoints& points, std::span<const Visit> visits,
                  std::span<const int32_t> highest, std::span<std::vector<int64_t>> keys) {
  // Hits wait here, so that finding them takes no branch.
  constexpr size_t kRoom = 512;
  std::array<int32_t, kRoom + kGroup> hit_costs;
  std::array<int32_t, kRoom + kGroup> hit_centres;
  std::array<int32_t, kRoom + kGroup> hit_points;
  size_t hits = 0;
  const auto hand_out = [&] {
    for (size_t hit = 0; hit < hits; ++hit)
      keys[hit_points[hit]].push_back(int64_t{hit_costs[hit]} << 32 | hit_centres[hit]);
    hits = 0;
  };
  Weigh(fine, centres, points, visits, [&](size_t point, size_t group, const int32_t* costs) HWY_ATTR {
    const Ints d;
    for (size_t place = 0; place < kGroup; place += hn::Lanes(d)) {
      const auto some = hn::Load(d, costs + place);
      const auto chosen = hn::Le(some, hn::Set(d, highest[point]));
      hn::StoreU(hn::Compress(some, chosen), d, &hit_costs[hits]);
      hn::StoreU(hn::Compress(hn::Iota(d, group * kGroup + place), chosen), d, &hit_centres[hits]);
      hn::StoreU(hn::Set(d, point), d, &hit_points[hits]);
      hits += hn::CountTrue(d, chosen);
    }
    if (hits >= kRoom) hand_out();
  });
  hand_out();
}

uint32_t FirstOf(const Finalists& finalists) {
  int64_t first = INT64_MAX;
  for (uint32_t place = 0; place < kGroup; ++place)
    first = std::min(first, int64_t{finalists.costs[place]} << 32 | finalists.CentreAt(place));
  return static_cast<uint32_t>(first);
}

uint32_t CheapestOf(const Finalists& finalists, size_t count, int32_t highest) {
  const Ints d;
  uint32_t places = 0;
  for (size_t place = 0; place < kGroup; place += hn::Lanes(d)) {
    const auto own = hn::Load(d, &finalists.costs[place]);
    auto ranks = hn::Zero(d);
    for (const int32_t cost : finalists.costs)
      ranks = hn::Sub(ranks, hn::VecFromMask(d, hn::Lt(hn::Set(d, cost), own)));
    const auto chosen = hn::And(hn::Lt(ranks, hn::Set(d, count)), hn::Le(own, hn::Set(d, highest)));
    places |= static_cast<uint32_t>(hn::BitsFromMask(d, chosen)) << place;
  }
  return places;
}

}  // namespace nearjoin::kmeans::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kmeans {

HWY_EXPORT(RoundCentres);
HWY_EXPORT(WriteCosts);
HWY_EXPORT(AdmitCosts);
HWY_EXPORT(CollectCosts);
HWY_EXPORT(FirstOf);
HWY_EXPORT(CheapestOf);

std::array<Finalists::Entry, Panel::kGroup> Finalists::Sorted() const {
  std::array<int64_t, Panel::kGroup> keys;
  for (size_t place = 0; place < keys.size(); ++place)
    keys[place] = int64_t{costs[place]} << 32 | CentreAt(place);
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  return std::bit_cast<std::array<Entry, Panel::kGroup>>(keys);
}

uint32_t Finalists::First() const { return HWY_DYNAMIC_DISPATCH(FirstOf)(*this); }

uint32_t Finalists::Cheapest(size_t count, int32_t highest) const {
  return HWY_DYNAMIC_DISPATCH(CheapestOf)(*this, count, highest);
}

std::vector<Visit> VisitsOf(const Ragged<uint32_t>& points_by_group) {
  std::vector<Visit> visits;
  for (size_t group = 0; group < points_by_group.size(); ++group) {
    if (!points_by_group[group].empty()) visits.push_back({group, points_by_group[group]});
  }
  return visits;
}

RoughPoints::RoughPoints(const Points& points, size_t count)
    : fine(points), all(CountUpTo(count)), fine_costs(count * Panel::kGroup) {}

std::vector<Visit> RoughPoints::ToAll(const Panel& panel) const {
  std::vector<Visit> visits(panel.padded_size() / Panel::kGroup);
  for (size_t group = 0; group < visits.size(); ++group) visits[group] = {group, all};
  return visits;
}

RoughPanel::RoughPanel(const Panel& fine)
    : fine_(fine),
      centres_(std::make_shared<const Bytes>(Suits(fine.size(), fine.dims()) && !fine.HasStretches()
                                                 ? HWY_DYNAMIC_DISPATCH(RoundCentres)(fine)
                                                 : Bytes())) {}

void RoughPanel::Costs(RoughPoints& points, std::span<const Visit> visits, int32_t* costs) const {
  HWY_DYNAMIC_DISPATCH(WriteCosts)(fine_, *centres_, points, visits, costs);
}

void RoughPanel::FindFinalists(RoughPoints& points, std::span<const Visit> visits,
                               std::span<Finalists> finalists) const {
  HWY_DYNAMIC_DISPATCH(AdmitCosts)(fine_, *centres_, points, visits, finalists);
}

void RoughPanel::Collect(RoughPoints& points, std::span<const Visit> visits, std::span<const int32_t> highest,
                         std::span<std::vector<int64_t>> keys) const {
  HWY_DYNAMIC_DISPATCH(CollectCosts)(fine_, *centres_, points, visits, highest, keys);
}

}  // namespace nearjoin::kmeans
#endif
