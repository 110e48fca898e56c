#include "ivf/landmarks.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/choices.h"
#include "base/count_up.h"
#include "kernel/score.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {
namespace {

constexpr size_t kListsPerLandmark = 26;

// The first list of each landmark, and then the end. They are cut between groups, and at the widest gaps.
std::vector<uint32_t> CutsAmong(const Matrix& centroids) {
  std::vector<std::pair<double, uint32_t>> gaps;
  centroids.Visit([&](const auto* values) {
    for (uint32_t list = 0; list < centroids.rows; ++list, values += centroids.dims) {
      gaps.emplace_back(
          list % kmeans::Panel::kGroup == 0
              ? -std::numeric_limits<double>::infinity()
              : Merits<Metric::kL2>(values, 0, std::array{values - centroids.dims}, centroids.dims)[0],
          list);
    }
  });
  std::vector<uint32_t> cuts(DivideUp(centroids.rows, kListsPerLandmark));
  std::ranges::nth_element(gaps, gaps.begin() + std::ssize(cuts));
  for (size_t cut = 0; cut < cuts.size(); ++cut) cuts[cut] = gaps[cut].second;
  std::ranges::sort(cuts);
  cuts.push_back(centroids.rows);
  return cuts;
}

// Also appends the group of each.
kmeans::Points PlaceLandmarks(const Matrix& centroids, const kmeans::Frame& frame,
                              std::vector<uint32_t>& groups) {
  const std::vector<uint32_t> cuts = CutsAmong(centroids);
  const std::vector<uint32_t> lists = CountUpTo(centroids.rows);
  std::vector<double> mean(centroids.dims);
  kmeans::Points points(cuts.size() - 1, centroids.dims);
  for (size_t mark = 0; mark < points.size(); ++mark) {
    kmeans::SetToMean({centroids, std::span(lists).subspan(cuts[mark], cuts[mark + 1] - cuts[mark])}, mean);
    kmeans::Place({{mean.data(), 1, centroids.dims, true}, std::span(lists).first(1)}, frame, points, mark);
    groups.push_back(cuts[mark] / kmeans::Panel::kGroup);
  }
  return points;
}

}  // namespace

bool LandmarksPay(size_t lists, double rivals) {
  constexpr double kFewestLists = 8192;
  // Without clear clusters, a query's lists are strewn over many groups.
  constexpr double kFewestListsPerRival = 500;
  return PaysInMethod("landmarks",
                      static_cast<double>(lists) >= std::max(kFewestLists, kFewestListsPerRival * rivals));
}

Landmarks::Landmarks(const Matrix& centroids, const kmeans::Frame& frame)
    : panel(PlaceLandmarks(centroids, frame, groups)) {}

}  // namespace nearjoin::ivf
