#include "kmeans/lattice.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>
#include <ranges>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kmeans/lattice.cc"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/cache_control.h>
#include <hwy/highway.h>

// Vectors wider than the target's pass only between inlined functions.
#pragma clang diagnostic ignored "-Wpsabi"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kmeans::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Floating-point sums run in the same lanes on every target, so that they round alike.
template <typename T>
using Eight [[gnu::vector_size(8 * sizeof(T))]] = T;

template <typename T>
HWY_INLINE Eight<T> Load(const T* from) {
  Eight<T> v;
  std::memcpy(&v, from, sizeof v);
  return v;
}

template <typename T>
HWY_INLINE void Store(const Eight<T>& v, T* to) {
  std::memcpy(to, &v, sizeof v);
}

template <typename T>
HWY_INLINE T SumOfLanes(const Eight<T>& v) {
  return ((v[0] + v[4]) + (v[2] + v[6])) + ((v[1] + v[5]) + (v[3] + v[7]));
}

HWY_INLINE double SumOfSquares(std::span<const double> padded) {
  Eight<double> sums = {};
  for (size_t dim = 0; dim < padded.size(); dim += 8) {
    const Eight<double> v = Load(&padded[dim]);
    sums += v * v;
  }
  return SumOfLanes<double>(sums);
}

constexpr size_t kRowsAhead = 8;

HWY_INLINE void Fetch(const PickedRows& rows, size_t index) {
  if (index >= rows.size()) return;
  const auto* row = static_cast<const char*>(rows.matrix.Slice(rows.rows[index], 1).data);
  const size_t bytes = rows.matrix.row_bytes();
  for (size_t byte = 0; byte < bytes; byte += 64) hwy::Prefetch(row + byte);
}

// Copies a row into `out`, whose padding is zero, and returns the factor that makes it count as it should.
HWY_INLINE double LoadRow(const PickedRows& rows, size_t index, std::span<double> out) {
  const size_t dims = rows.matrix.dims;
  const void* row = rows.matrix.Slice(rows.rows[index], 1).data;
  if (rows.matrix.is_double) {
    std::memcpy(out.data(), row, dims * sizeof(double));
  } else {
    const auto* values = static_cast<const float*>(row);
    size_t dim = 0;
    for (; dim + 8 <= dims; dim += 8) {
      Store(__builtin_convertvector(Load(values + dim), Eight<double>), &out[dim]);
    }
    for (; dim < dims; ++dim) out[dim] = values[dim];
  }
  if (!rows.normalize) return 1;
  const double square = SumOfSquares(out);
  return square > 0 ? 1 / std::sqrt(square) : 0;
}

void WidenRows(const PickedRows& rows, std::span<double> out) {
  const size_t dims = rows.matrix.dims;
  std::vector<double> row(RoundUp(dims, 8));
  for (size_t index = 0; index < rows.size(); ++index) {
    Fetch(rows, index + kRowsAhead);
    const double factor = LoadRow(rows, index, row);
    for (size_t dim = 0; dim < dims; ++dim) out[index * dims + dim] = row[dim] * factor;
  }
}

// Places any row, in float64. `scratch` is as long as a point, and padded with zeros.
HWY_NOINLINE void PlaceCarefully(const PickedRows& rows, size_t index, const Frame& frame,
                                 std::span<double> scratch, int16_t* point, int& halvings) {
  const double factor = LoadRow(rows, index, scratch);
  const size_t dims = rows.matrix.dims;
  for (size_t dim = 0; dim < dims; ++dim) scratch[dim] = scratch[dim] * factor - frame.origin[dim];
  const double square = SumOfSquares(scratch);
  halvings = 0;
  double scale = frame.scale;
  if (square * frame.scale * frame.scale > kLatticeRadius * kLatticeRadius) [[unlikely]] {
    const double fitting = kLatticeRadius / std::sqrt(square);
    halvings = std::ilogb(frame.scale) - std::ilogb(fitting);
    if (std::ldexp(frame.scale, -halvings) > fitting) ++halvings;
    scale = std::ldexp(frame.scale, -halvings);
  }
  // Adding this leaves the nearest integer in the low bits.
  constexpr double kRounder = 0x1.8p52;
  for (size_t dim = 0; dim < scratch.size(); dim += 8) {
    const Eight<double> v = Load(&scratch[dim]) * scale + kRounder;
    Store(__builtin_convertvector(__builtin_bit_cast(Eight<int64_t>, v), Eight<int16_t>), point + dim);
  }
}

// Places ordinary float32 rows in float32, which is three times as quick.
class QuickPlacer {
 public:
  QuickPlacer(const PickedRows& rows, const Frame& frame)
      : dims_(rows.matrix.dims), normalize_(rows.normalize), scale_(static_cast<float>(frame.scale)) {
    if (rows.matrix.is_double || dims_ < kWidth || frame.scale < 0x1p-40 || frame.scale > 0x1p40) return;
    // Rounding the origin to float32 must not move it by more than a step of the lattice.
    const auto is_far = [&](double value) { return std::abs(value) * frame.scale > 0x1p23; };
    if (std::ranges::any_of(frame.origin, is_far)) return;
    origin_.assign(frame.origin.begin(), frame.origin.end());
    for (size_t lane = 0; lane < kWidth; ++lane) fresh_in_last_[lane] = dims_ - kWidth + lane >= WholeDims();
  }

  bool suits_rows() const { return !origin_.empty(); }

  // False if the row is too long or too short for this. It fetches a later row meanwhile.
  HWY_INLINE bool Place(const float* row, const float* later, int16_t* point) const {
    float factor = 1;
    if (normalize_) {
      const float square = SumOfSquares([&](size_t dim) HWY_ATTR { return LoadAt(row + dim); });
      if (!(square > 0x1p-80F && square < 0x1p80F)) return false;
      factor = 1 / std::sqrt(square);
    }
    // Adding this leaves the nearest integer in the low bits.
    constexpr float kRounder = 0x1.8p23F;
    const float square = SumOfSquares([&](size_t dim) HWY_ATTR {
      __builtin_prefetch(later + dim, 0, 2);
      const Wide<float> v = (LoadAt(row + dim) * factor - LoadAt(&origin_[dim])) * scale_;
      const auto rounded =
          __builtin_convertvector(__builtin_bit_cast(Wide<int32_t>, v + kRounder), Wide<int16_t>);
      std::memcpy(point + dim, &rounded, sizeof rounded);
      return v;
    });
    return square <= kLatticeRadius * kLatticeRadius;
  }

 private:
  static constexpr size_t kWidth = 16;
  template <typename T>
  using Wide [[gnu::vector_size(kWidth * sizeof(T))]] = T;

  static HWY_INLINE Wide<float> LoadAt(const float* from) {
    Wide<float> v;
    std::memcpy(&v, from, sizeof v);
    return v;
  }

  size_t WholeDims() const { return dims_ / kWidth * kWidth; }

  // The last vector overlaps the one before, so as not to pass the end of the row.
  template <typename ValuesAt>
  HWY_INLINE float SumOfSquares(const ValuesAt& values_at) const {
    Wide<float> sums = {};
    const size_t whole = WholeDims();
    for (size_t dim = 0; dim < whole; dim += kWidth) {
      const Wide<float> v = values_at(dim);
      sums += v * v;
    }
    if (whole < dims_) {
      const Wide<float> v = values_at(dims_ - kWidth);
      sums += v * v * fresh_in_last_;
    }
    const Eight<float> halves = __builtin_shufflevector(sums, sums, 0, 1, 2, 3, 4, 5, 6, 7) +
                                __builtin_shufflevector(sums, sums, 8, 9, 10, 11, 12, 13, 14, 15);
    return SumOfLanes<float>(halves);
  }

  Wide<float> fresh_in_last_ = {};
  size_t dims_;
  bool normalize_;
  float scale_;
  std::vector<float> origin_;
};

class Placer {
 public:
  Placer(const PickedRows& rows, const Frame& frame)
      : rows_(rows), frame_(frame), quick_(rows, frame), scratch_(RoundUp(rows.matrix.dims, 8)) {
    for (size_t index = 0; index < kRowsAhead; ++index) Fetch(rows, index);
  }

  HWY_INLINE void Place(size_t index, Points& points, size_t point) {
    if (!quick_.suits_rows()) Fetch(rows_, index + kRowsAhead);
    points.halvings[point] = 0;
    const auto row_at = [&](size_t at) {
      return static_cast<const float*>(
          rows_.matrix.Slice(rows_.rows[std::min(at, rows_.size() - 1)], 1).data);
    };
    if (!quick_.suits_rows() || !quick_.Place(row_at(index), row_at(index + kRowsAhead), points[point]))
      PlaceCarefully(rows_, index, frame_, scratch_, points[point], points.halvings[point]);
  }

 private:
  const PickedRows rows_;
  const Frame& frame_;
  const QuickPlacer quick_;
  std::vector<double> scratch_;
};

void PlaceRows(const PickedRows& rows, const Frame& frame, Points& points, size_t first) {
  Placer placer(rows, frame);
  for (size_t index = 0; index < rows.size(); ++index) placer.Place(index, points, first + index);
}

using Sums = hn::CappedTag<int32_t, Panel::kGroup / 2>;
using Pairs = hn::Repartition<int16_t, Sums>;

template <size_t kCount>
HWY_INLINE void SomeProducts(const Points& points, const int16_t* other, const uint32_t* some, int32_t* out) {
  const Sums d;
  const Pairs pairs;
  const size_t stride = points.stride;
  hn::Vec<Sums> sums[kCount];
  for (auto& sum : sums) sum = hn::Zero(d);
  const auto add = [&](size_t dim, const auto& load) HWY_ATTR {
#pragma unroll
    for (size_t i = 0; i < kCount; ++i)
      sums[i] = hn::Add(sums[i], hn::WidenMulPairwiseAdd(d, load(other + dim), load(points[some[i]] + dim)));
  };
  size_t dim = 0;
#pragma nounroll
  for (; dim + hn::Lanes(pairs) <= stride; dim += hn::Lanes(pairs))
    add(dim, [&](const int16_t* from) HWY_ATTR { return hn::LoadU(pairs, from); });
  if (dim < stride)
    add(dim, [&](const int16_t* from) HWY_ATTR { return hn::LoadN(pairs, from, stride - dim); });
  for (size_t i = 0; i < kCount; ++i) out[i] = hn::ReduceSum(d, sums[i]);
}

void ProductsOf(const Points& points, const int16_t* other, std::span<const uint32_t> some, int32_t* out) {
  size_t i = 0;
  for (; i + 4 <= some.size(); i += 4) SomeProducts<4>(points, other, &some[i], out + i);
  for (; i < some.size(); ++i) SomeProducts<1>(points, other, &some[i], out + i);
}

// The costs of kPoints points against two vectors of centres. Row 0 of the costs is that of point `first`.
template <size_t kPoints>
HWY_INLINE void CostTile(const int16_t* centres, const int32_t* biases, const Points& points, size_t first,
                         const auto& row_of, int32_t* costs, size_t width) {
  const Sums d;
  const Pairs pairs;
  const size_t lanes = hn::Lanes(d);
  hn::Vec<Sums> sums[kPoints][2];
  hn::Vec<Sums> odd_sums[kPoints][2];  // Some targets keep half the products apart.
  for (size_t i = 0; i < kPoints; ++i)
    sums[i][0] = sums[i][1] = odd_sums[i][0] = odd_sums[i][1] = hn::Zero(d);
  const int16_t* values[kPoints];
  for (size_t i = 0; i < kPoints; ++i) values[i] = points[first + row_of[i]];
  for (size_t dim = 0; dim < points.dims; dim += 2, centres += 2 * Panel::kGroup) {
    const auto left = hn::LoadU(pairs, centres);
    const auto right = hn::LoadU(pairs, centres + 2 * lanes);
#pragma unroll
    for (size_t i = 0; i < kPoints; ++i) {
      int32_t bits = 0;
      std::memcpy(&bits, values[i] + dim, sizeof bits);
      const auto pair = hn::BitCast(pairs, hn::Set(d, bits));
      sums[i][0] = hn::ReorderWidenMulAccumulate(d, pair, left, sums[i][0], odd_sums[i][0]);
      sums[i][1] = hn::ReorderWidenMulAccumulate(d, pair, right, sums[i][1], odd_sums[i][1]);
    }
  }
#pragma unroll
  for (size_t i = 0; i < kPoints; ++i) {
    const int halvings = std::min(points.halvings[first + row_of[i]], 31);
    for (size_t half = 0; half < 2; ++half) {
      const auto bias = hn::ShiftRightSame(hn::LoadU(d, biases + half * lanes), halvings);
      const auto products = hn::RearrangeToOddPlusEven(sums[i][half], odd_sums[i][half]);
      hn::StoreU(hn::Sub(bias, products), d, costs + row_of[i] * width + half * lanes);
    }
  }
}

HWY_INLINE void CostTiles(const int16_t* centres, std::span<const int32_t> biases, size_t group,
                          const Points& points, size_t first, const auto& rows, int32_t* costs,
                          size_t width) {
  constexpr size_t kTall = HWY_MAX_BYTES >= 64 ? 8 : 4;
  for (size_t within = 0; within < Panel::kGroup; within += 2 * hn::Lanes(Sums())) {
    const size_t centre = group * Panel::kGroup + within;
    const int16_t* packed = centres + (centre - within) * points.stride + 2 * within;
    const int32_t* bias = &biases[centre];
    size_t i = 0;
    for (; i + kTall <= rows.size(); i += kTall)
      CostTile<kTall>(packed, bias, points, first, rows.begin() + i, costs + within, width);
    for (; i + 4 <= rows.size(); i += 4)
      CostTile<4>(packed, bias, points, first, rows.begin() + i, costs + within, width);
    for (; i + 2 <= rows.size(); i += 2)
      CostTile<2>(packed, bias, points, first, rows.begin() + i, costs + within, width);
    if (i < rows.size()) CostTile<1>(packed, bias, points, first, rows.begin() + i, costs + within, width);
  }
}

void PanelCosts(const int16_t* centres, std::span<const int32_t> biases, const Points& points, size_t first,
                size_t count, int32_t* costs) {
  for (size_t group = 0; group < biases.size() / Panel::kGroup; ++group)
    CostTiles(centres, biases, group, points, first, std::views::iota(size_t{0}, count),
              costs + group * Panel::kGroup, biases.size());
}

void CostsOfGroup(const int16_t* centres, std::span<const int32_t> biases, const Points& points,
                  std::span<const uint32_t> some, size_t group, int32_t* costs) {
  CostTiles(centres, biases, group, points, 0, some, costs, Panel::kGroup);
}

// Turns a point's costs for the halved centres into those for their own places. All factors are powers of
// two, so every CPU rounds alike.
void StretchCosts(std::span<const double> stretches, const int32_t* HWY_RESTRICT biases, int halvings,
                  int halvings_of_costs, int32_t* HWY_RESTRICT costs) {
  constexpr double kHighest = Panel::kHighestCost;
  const int shift = std::min(halvings, 31);
  const double for_biases = std::ldexp(1, -halvings_of_costs);
  const double for_products = std::ldexp(1, halvings - halvings_of_costs);
  for (size_t centre = 0; centre < stretches.size(); ++centre) {
    const double stretch = stretches[centre];
    const double product = (biases[centre] >> shift) - costs[centre];
    const double cost = stretch * (stretch * for_biases * biases[centre] - for_products * product);
    costs[centre] = static_cast<int32_t>(std::min(cost, kHighest));
  }
}

void FirstCheapest(const int32_t* costs, size_t width, std::span<uint32_t> cheapest) {
  const Sums d;
  for (uint32_t& result : cheapest) {
    auto least = hn::LoadU(d, costs);
    auto starts = hn::Zero(d);
    for (size_t start = hn::Lanes(d); start < width; start += hn::Lanes(d)) {
      const auto next = hn::LoadU(d, costs + start);
      starts = hn::IfThenElse(hn::Lt(next, least), hn::Set(d, static_cast<int32_t>(start)), starts);
      least = hn::Min(least, next);
    }
    const auto places = hn::Add(starts, hn::Iota(d, 0));
    const auto nowhere = hn::Set(d, static_cast<int32_t>(width));
    result = hn::ReduceMin(d, hn::IfThenElse(hn::Eq(least, hn::MinOfLanes(d, least)), places, nowhere));
    costs += width;
  }
}

// A few rows at a time, so that the next ones arrive from memory during the multiply.
void NearestToRows(const Panel& panel, const PickedRows& rows, const Frame& frame,
                   std::span<uint32_t> nearest) {
  const size_t width = panel.padded_size();
  Placer placer(rows, frame);
  Points points(kRowsAhead, rows.matrix.dims);
  hwy::AlignedVector<int32_t> costs(points.size() * width);
  for (size_t first = 0; first < rows.size(); first += points.size()) {
    const size_t count = std::min(points.size(), rows.size() - first);
    for (size_t i = 0; i < count; ++i) placer.Place(first + i, points, i);
    panel.Costs(points, 0, count, costs.data());
    FirstCheapest(costs.data(), width, nearest.subspan(first, count));
  }
}

}  // namespace nearjoin::kmeans::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kmeans {

HWY_EXPORT(WidenRows);
HWY_EXPORT(PlaceRows);
HWY_EXPORT(ProductsOf);
HWY_EXPORT(PanelCosts);
HWY_EXPORT(CostsOfGroup);
HWY_EXPORT(StretchCosts);
HWY_EXPORT(FirstCheapest);
HWY_EXPORT(NearestToRows);

void Widen(const PickedRows& rows, std::span<double> out) { HWY_DYNAMIC_DISPATCH(WidenRows)(rows, out); }

void Place(const PickedRows& rows, const Frame& frame, Points& points, size_t first) {
  HWY_DYNAMIC_DISPATCH(PlaceRows)(rows, frame, points, first);
}

Frame Frame::Around(const PickedRows& rows) {
  constexpr size_t kMeasured = 128;
  constexpr size_t kVoters = 7;
  constexpr double kWidestOutlier = 32;  // In median distances.
  constexpr double kFinestRadius = 1e-155;
  const size_t dims = rows.matrix.dims;
  std::vector<uint32_t> picks(std::min(rows.size(), kMeasured));
  for (size_t i = 0; i < picks.size(); ++i) picks[i] = rows.rows[i * rows.size() / picks.size()];
  std::vector<double> values(picks.size() * dims);
  Widen({rows.matrix, picks, rows.normalize}, values);

  Frame frame{std::vector<double>(dims)};
  if (picks.empty()) return frame;
  std::vector<double> votes(std::min(picks.size(), kVoters));
  for (size_t dim = 0; dim < dims; ++dim) {
    for (size_t i = 0; i < votes.size(); ++i) votes[i] = values[i * picks.size() / votes.size() * dims + dim];
    std::ranges::sort(votes);
    frame.origin[dim] = votes[votes.size() / 2];
  }
  std::vector<double> distances;
  for (size_t i = 0; i < picks.size(); ++i) {
    double square = 0;
    for (size_t dim = 0; dim < dims; ++dim) {
      const double offset = values[i * dims + dim] - frame.origin[dim];
      square += offset * offset;
    }
    if (square > 0) distances.push_back(std::sqrt(square));
  }
  if (distances.empty()) return frame;
  std::ranges::sort(distances);
  const double radius = std::min(distances.back(), kWidestOutlier * distances[(distances.size() - 1) / 2]);
  frame.scale = kLatticeRadius / 2 / std::max(radius, kFinestRadius);
  return frame;
}

int32_t Points::Product(size_t point, size_t other) const {
  int32_t product = 0;
  Products((*this)[other], std::array{static_cast<uint32_t>(point)}, &product);
  return product;
}

void Points::Products(const int16_t* other, std::span<const uint32_t> some, int32_t* products) const {
  HWY_DYNAMIC_DISPATCH(ProductsOf)(*this, other, some, products);
}

Panel::Panel(const Points& centres)
    : size_(centres.size()), dims_(centres.dims), stride_(centres.stride), biases_(RoundUp(size_, kGroup)) {
  const auto all = std::make_shared<hwy::AlignedVector<int16_t>>(padded_size() * stride_);
  values_ = {all, all->data()};
  for (size_t centre = 0; centre < size_; ++centre) {
    const size_t within = centre % kGroup;
    int16_t* packed = &(*all)[(centre - within) * stride_ + 2 * within];
    const int16_t* values = centres[centre];
    for (size_t dim = 0; dim < centres.stride; dim += 2) {
      std::copy_n(values + dim, 2, packed + dim * kGroup);
    }
    biases_[centre] = centres.SquaredLength(centre) / 2;
  }
  if (std::ranges::all_of(centres.halvings, [](int halvings) { return halvings == 0; })) return;
  most_halvings_ = std::min(std::ranges::max(centres.halvings), kMostHalvings);
  for (const int halvings : centres.halvings)
    stretches_.push_back(std::ldexp(1, std::min(halvings, kMostHalvings)));
}

void Panel::Unpack(size_t centre, int16_t* values) const {
  const size_t within = centre % kGroup;
  const int16_t* packed = &values_[(centre - within) * stride_ + 2 * within];
  for (size_t dim = 0; dim < dims_; dim += 2) std::copy_n(packed + dim * kGroup, 2, values + dim);
}

double Panel::DistanceOf(double cost, const Points& points, size_t point) const {
  const int doublings = 2 * points.halvings[point] - HalvingsOfCosts(points.halvings[point]);
  return cost + std::ldexp(points.SquaredLength(point), std::min(doublings, 31) - 1);
}

void Panel::Costs(const Points& points, size_t first, size_t count, int32_t* costs) const {
  const size_t width = padded_size();
  HWY_DYNAMIC_DISPATCH(PanelCosts)(values_.get(), std::span(biases_).first(width), points, first, count,
                                   costs);
  for (size_t i = 0; i < count; ++i) Finish(points.halvings[first + i], 0, width, costs + i * width);
}

void Panel::GroupCosts(const Points& points, std::span<const uint32_t> some, size_t group,
                       int32_t* costs) const {
  HWY_DYNAMIC_DISPATCH(CostsOfGroup)(values_.get(), biases_, points, some, group, costs);
  for (const uint32_t point : some)
    Finish(points.halvings[point], group * kGroup, (group + 1) * kGroup, costs + point * kGroup);
}

void Panel::Finish(int halvings, size_t begin, size_t end, int32_t* costs) const {
  const size_t filled = std::min(size_, end);
  if (!stretches_.empty()) {
    HWY_DYNAMIC_DISPATCH(StretchCosts)(std::span(stretches_).subspan(begin, filled - begin), &biases_[begin],
                                       halvings, HalvingsOfCosts(halvings), costs);
  }
  std::fill(costs + (filled - begin), costs + (end - begin), std::numeric_limits<int32_t>::max());
}

void Panel::Nearest(const Points& points, size_t first, std::span<uint32_t> nearest) const {
  constexpr size_t kBatch = 16;
  hwy::AlignedVector<int32_t> costs(kBatch * padded_size());
  for (size_t start = 0; start < nearest.size(); start += kBatch) {
    const size_t count = std::min(kBatch, nearest.size() - start);
    Costs(points, first + start, count, costs.data());
    HWY_DYNAMIC_DISPATCH(FirstCheapest)(costs.data(), padded_size(), nearest.subspan(start, count));
  }
}

void Panel::Nearest(const PickedRows& rows, const Frame& frame, std::span<uint32_t> nearest) const {
  HWY_DYNAMIC_DISPATCH(NearestToRows)(*this, rows, frame, nearest);
}

}  // namespace nearjoin::kmeans
#endif
