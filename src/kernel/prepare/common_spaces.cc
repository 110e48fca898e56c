#include "kernel/prepare/common_spaces.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/hash.h"
#include "kernel/prepare/cell_map.h"
#include "kernel/prepare/space.h"

namespace nearjoin::kernel {
namespace {

constexpr size_t kSampledPairs = 128;
constexpr size_t kMostTried = 4;

struct Fit {
  // Another scale could cost the points their digits, and so could another origin. But their drift stays far
  // below the codes' error until they are many times as long as their differences.
  bool IsNearly(const Fit& own) const {
    return head_share >= 0.95 * own.head_share && differences <= 4 * own.differences &&
           4 * differences >= own.differences && squares < std::max(4 * own.squares, 400 * differences);
  }

  // All are sums over the sample.
  double head_share = 0;   // Of the differences within a cell, which are what a staircase multiplies.
  double differences = 0;  // Squared.
  double squares = 0;
};

// Two from each of some cells.
std::vector<uint32_t> DrawPairs(const CellMap& cell_map) {
  std::vector<uint32_t> rows(2 * kSampledPairs);
  for (size_t i = 0; i < rows.size(); ++i) {
    const auto of_cell = cell_map.RowsOf(cell_map.cells()[i / 2 * cell_map.cells().size() / kSampledPairs]);
    rows[i] = of_cell[Hash(i) % of_cell.size()];
  }
  return rows;
}

Fit FitOf(const Space& space, const Vectors& base, std::span<const uint32_t> pairs) {
  const size_t stride = space.stride();
  const Array<float> points(pairs.size() * stride);
  std::vector<double> norms(pairs.size());
  space.Place(base, pairs, Side::kBase, points.data(), norms.data());
  Fit fit;
  for (const float* point = points.data(); point < points.data() + points.size(); point += 2 * stride) {
    double head = 0;
    double all = 0;
    for (size_t dim = 0; dim < stride; ++dim) {
      fit.squares += std::pow(point[dim], 2);
      all += std::pow(point[dim] - point[stride + dim], 2);
      if (dim < stride / 4) head = all;
    }
    fit.differences += all;
    if (all > 0) fit.head_share += head / all;
  }
  return fit;
}

}  // namespace

std::shared_ptr<const Space> CommonSpaces::Choose(const Space& own, const Vectors& base,
                                                  const CellMap& cell_map) {
  const std::vector<uint32_t> pairs = DrawPairs(cell_map);
  const Fit own_fit = FitOf(own, base, pairs);
  const std::lock_guard lock(mutex_);
  std::erase_if(spaces_, [](const auto& space) { return space.expired(); });
  for (const auto& known : spaces_ | std::views::take(kMostTried)) {
    if (auto other = known.lock();
        other && other->IsOfOneKindWith(own) && FitOf(*other, base, pairs).IsNearly(own_fit))
      return other;
  }
  auto space = std::make_shared<const Space>(own);
  spaces_.push_back(space);
  return space;
}

}  // namespace nearjoin::kernel
