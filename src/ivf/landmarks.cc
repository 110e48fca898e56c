#include "ivf/landmarks.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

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

}  // namespace

bool LandmarksPay(size_t lists, double rivals) {
  constexpr double kFewestLists = 8192;
  // Without clear clusters, a query's lists are strewn over many groups.
  constexpr double kFewestListsPerRival = 200;
  return static_cast<double>(lists) >= std::max(kFewestLists, kFewestListsPerRival * rivals);
}

Landmarks::Landmarks(const Matrix& centroids, const kmeans::Frame& frame) {
  const std::vector<uint32_t> cuts = CutsAmong(centroids);
  const std::vector<uint32_t> lists = CountUpTo(centroids.rows);
  const uint32_t dims = centroids.dims;
  std::vector<double> means((cuts.size() - 1) * dims);
  for (size_t mark = 0; mark + 1 < cuts.size(); ++mark) {
    kmeans::SetToMean({centroids, std::span(lists).subspan(cuts[mark], cuts[mark + 1] - cuts[mark])},
                      std::span(means).subspan(mark * dims, dims));
    groups.push_back(cuts[mark] / kmeans::Panel::kGroup);
  }
  codebook.frame = frame;
  codebook.Pack({{means.data(), groups.size(), dims, true}, CountUpTo(groups.size())});
}

}  // namespace nearjoin::ivf
