#include "kmeans/shortlister.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

#include "base/count_up.h"
#include "kmeans/axes.h"

namespace nearjoin::kmeans {
namespace {

constexpr uint32_t kAxes = 128;
constexpr size_t kFewestShadowedValues = 400'000;  // Of all centres.
constexpr double kLeastShareOnAxes = 0.7;
// Inside a tight cluster, centres may differ off the axes. Such a point's squared distance to them is below
// this share of its squared length.
constexpr double kTightShare = 0.2;
constexpr size_t kBatch = 64;

Panel WithoutBiases(Panel panel) {
  std::ranges::fill(panel.biases(), 0);
  return panel;
}

// Quicker than Finalists::Sorted, since it drops the costs' last bits.
std::array<uint32_t, Shortlist::kLength> Cheapest(const Finalists& finalists) {
  constexpr int32_t kPlaces = Panel::kGroup;
  std::array<int32_t, kPlaces> keys;
  for (int32_t place = 0; place < kPlaces; ++place) keys[place] = (finalists.costs[place] & -kPlaces) | place;
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  std::array<uint32_t, Shortlist::kLength> centres;
  for (size_t i = 0; i < centres.size(); ++i) {
    const int32_t place = keys[i] & (kPlaces - 1);
    centres[i] = finalists.groups[place] * kPlaces + place;
  }
  return centres;
}

}  // namespace

struct Shortlister::Shadows {
  Shadows(Panel axes, const Points& centres)
      : fine_axes(std::move(axes)), fine_centres(Of(centres, centres.size())) {}

  Points Of(const Points& points, size_t count) const {
    const auto costs = hwy::AllocateAligned<int32_t>(count * kAxes);
    axes.Costs(points, count, costs.get());
    Points shadows(count, kAxes);
    std::transform(costs.get(), costs.get() + count * kAxes, shadows[0],
                   [](int32_t cost) { return static_cast<int16_t>(cost >> Axes::kLengthBits); });
    return shadows;
  }

  Panel fine_axes;
  RoughPanel axes{fine_axes, RoughPanel::kAnyBlur};
  Panel fine_centres;
  RoughPanel centres{fine_centres, RoughPanel::kAnyBlur};
};

Shortlister::Shortlister(const Matrix& centres, Pool& pool, const Shortlister* earlier)
    : codebook_({centres, CountUpTo(centres.rows)}), centres_(centres.rows, centres.dims) {
  Place({centres, CountUpTo(centres.rows)}, codebook_.frame, centres_);
  if (centres.dims < 2 * kAxes || centres.rows < 4 * kAxes ||
      centres.rows * centres.dims < kFewestShadowedValues || panel().HasStretches())
    return;
  if (earlier != nullptr) {
    if (earlier->shadows_) shadows_ = std::make_unique<Shadows>(earlier->shadows_->fine_axes, centres_);
  } else if (const Axes axes = FindAxes(centres_, kAxes, pool); axes.share >= kLeastShareOnAxes) {
    shadows_ = std::make_unique<Shadows>(WithoutBiases(Panel(axes.points)), centres_);
  }
}

Shortlister::~Shortlister() = default;

void Shortlister::Describe(const Points& points, size_t point, Shortlist& shortlist) const {
  shortlist.least = panel().DistanceOf(shortlist.entries[0].cost, points, point);
  shortlist.halvings = panel().HalvingsOfCosts(points.halvings[point]);
}

std::vector<uint32_t> Shortlister::FindByShadows(const Points& points,
                                                 std::span<Shortlist> shortlists) const {
  std::array<Finalists, kBatch> finalists;
  shadows_->centres.FindFinalists(shadows_->Of(points, shortlists.size()),
                                  std::span(finalists).first(shortlists.size()));
  std::vector<uint32_t> left;
  for (size_t point = 0; point < shortlists.size(); ++point) {
    const auto some = Cheapest(finalists[point]);
    std::array<int32_t, Shortlist::kLength> products;
    centres_.Products(points[point], some, products.data());
    std::array<int64_t, Shortlist::kLength> keys;
    for (size_t i = 0; i < some.size(); ++i)
      keys[i] = int64_t{panel().biases()[some[i]] - products[i]} << 32 | some[i];
    hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
    Shortlist& shortlist = shortlists[point];
    shortlist.entries = std::bit_cast<decltype(shortlist.entries)>(keys);
    Describe(points, point, shortlist);
    const double to_origin = shortlist.least - shortlist.entries[0].cost;
    if (points.halvings[point] > 0 || shortlist.least < kTightShare * to_origin) left.push_back(point);
  }
  return left;
}

void Shortlister::Show(const PickedRows& rows, Pool& pool,
                       const std::function<void(size_t, const Shortlist&)>& take) const {
  pool.ParallelRanges(rows.size(), 16 * kBatch, [&](size_t begin, size_t end) {
    Points points(kBatch, rows.matrix.dims);
    std::vector<Shortlist> shortlists(end - begin);
    std::vector<uint32_t> left = CountUpTo(shadows_ ? 0 : shortlists.size());
    for (size_t first = 0; shadows_ && first < shortlists.size(); first += kBatch) {
      const size_t count = std::min(kBatch, shortlists.size() - first);
      Place(rows.Slice(begin + first, count), codebook_.frame, points);
      for (const uint32_t point : FindByShadows(points, {&shortlists[first], count}))
        left.push_back(first + point);
    }
    for (size_t first = 0; first < left.size(); first += kBatch) {
      std::vector<uint32_t> some(std::min(kBatch, left.size() - first));
      for (size_t i = 0; i < some.size(); ++i) some[i] = rows.rows[begin + left[first + i]];
      Place({rows.matrix, some, rows.normalize}, codebook_.frame, points);
      std::array<Finalists, kBatch> finalists;
      rough_.FindFinalists(points, std::span(finalists).first(some.size()));
      for (size_t point = 0; point < some.size(); ++point) {
        Shortlist& shortlist = shortlists[left[first + point]];
        std::copy_n(finalists[point].Sorted().begin(), Shortlist::kLength, shortlist.entries.begin());
        Describe(points, point, shortlist);
      }
    }
    for (size_t i = 0; i < shortlists.size(); ++i) take(begin + i, shortlists[i]);
  });
}

}  // namespace nearjoin::kmeans
