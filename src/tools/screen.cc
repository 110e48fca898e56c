#include "tools/screen.h"

#include <cmath>

#include "base/arithmetic.h"
#include "tools/plain_scores.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tools/screen.cc"
#include <hwy/foreach_target.h>
// It must come after that.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::tools::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// `products` is by row, and then by query.
void MultiplyTile(const float* tile, const float* rows, size_t dims, float* products) {
  constexpr size_t kRows = Screen::kTileRows;
  constexpr size_t kQueries = Screen::kTileQueries;
  const hn::CappedTag<float, kQueries / 2> tag;
  const size_t lanes = hn::Lanes(tag);
  for (size_t first = 0; first < kQueries; first += 2 * lanes) {
    hn::Vec<decltype(tag)> sums[2 * kRows];
    for (auto& sum : sums) sum = hn::Zero(tag);
    for (size_t dim = 0; dim < dims; ++dim) {
#pragma unroll
      for (size_t i = 0; i < 2 * kRows; ++i) {
        sums[i] = hn::MulAdd(hn::Load(tag, tile + dim * kQueries + first + i % 2 * lanes),
                             hn::Set(tag, rows[i / 2 * dims + dim]), sums[i]);
      }
    }
#pragma unroll
    for (size_t i = 0; i < 2 * kRows; ++i)
      hn::StoreU(sums[i], tag, products + i / 2 * kQueries + first + i % 2 * lanes);
  }
}

}  // namespace nearjoin::tools::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::tools {

HWY_EXPORT(MultiplyTile);

Screen::Screen(JobSpec::Metric metric, size_t queries, size_t dims)
    : metric_(metric),
      dims_(dims),
      terms_(queries),
      tiles_(DivideUp(queries, kTileQueries) * kTileQueries * dims) {}

// Under L2 the merit is minus half the squared distance. The toll is a little low, to allow for rounding.
Screen::Terms Screen::Split(std::span<const double> vector, float* unit, size_t stride) const {
  const double squares = PlainScore(JobSpec::DOT, vector, vector);
  const double length = std::sqrt(squares);
  const double scale = length == 0 ? 0 : 1 / length;
  for (size_t dim = 0; dim < vector.size(); ++dim)
    unit[dim * stride] = static_cast<float>(vector[dim] * scale);
  if (metric_ == JobSpec::COSINE) return {1, 0};
  return {length, metric_ == JobSpec::DOT ? 0 : squares * (0.5 - 1e-9)};
}

void Screen::Set(size_t query, std::span<const double> vector) {
  const size_t place = query % kTileQueries;
  terms_[query] = Split(vector, tiles_.data() + (query - place) * dims_ + place, kTileQueries);
}

void Screen::ForEachCandidate(std::span<const double> rows, std::span<const double> worst,
                              const std::function<void(size_t query, size_t row)>& visit) const {
  // Twice the most by which rounding two unit vectors, and summing their products, can move a cosine.
  const double slack = static_cast<double>(dims_ + 4) * 0x1p-23;
  const size_t count = rows.size() / dims_;
  std::vector<float> units((count + kTileRows) * dims_);
  std::vector<Terms> row_terms(count);
  for (size_t row = 0; row < count; ++row)
    row_terms[row] = Split(rows.subspan(row * dims_, dims_), &units[row * dims_], 1);

  std::vector<float> cosines((count + kTileRows) * kTileQueries);
  for (size_t first = 0; first < terms_.size(); first += kTileQueries) {
    for (size_t row = 0; row < count; row += kTileRows) {
      HWY_DYNAMIC_DISPATCH(MultiplyTile)(&tiles_[first * dims_], &units[row * dims_], dims_,
                                         &cosines[row * kTileQueries]);
    }
    for (size_t query = first; query < std::min(first + kTileQueries, terms_.size()); ++query) {
      const Terms own = terms_[query];
      // A count of differing bits is a squared distance.
      const double squared = metric_ == JobSpec::L2 ? worst[query] * worst[query] : worst[query];
      const double least = own.toll + (IsDistance(metric_) ? -squared / 2 : worst[query]);
      for (size_t row = 0; row < count; ++row) {
        const double cosine = cosines[row * kTileQueries + query - first] + slack;
        if (cosine * own.factor * row_terms[row].factor - row_terms[row].toll >= least) [[unlikely]]
          visit(query, row);
      }
    }
  }
}

}  // namespace nearjoin::tools
#endif
