#include "kmeans/lloyd.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/count_up.h"
#include "kmeans/tree.h"

namespace nearjoin::kmeans {
namespace {

constexpr size_t kRowsPerCluster = 128;
constexpr int kIterations = 8;
constexpr int kSettlingIterations = 2;  // The last ones, in which no centre is moved by force.
constexpr size_t kGrain = 512;
constexpr size_t kClustersPerTask = 8;

void SetToMean(const Points& points, std::span<const uint32_t> members, int16_t* centre) {
  std::vector<int32_t> sums(points.stride);
  for (const uint32_t member : members) {
    const int16_t* point = points[member];
    for (size_t dim = 0; dim < sums.size(); ++dim) sums[dim] += point[dim];
  }
  const double share = 1.0 / members.size();
  for (size_t dim = 0; dim < sums.size(); ++dim) centre[dim] = static_cast<int16_t>(sums[dim] * share);
}

// Gives the centres of the smallest clusters to the largest, which are cut in two at random.
void Rebalance(const Points& points, const Ragged<uint32_t>& members, Points& centres) {
  constexpr size_t kWorthMoving = 4;  // A ratio of sizes.
  std::vector<uint32_t> by_size = CountUpTo(members.size());
  std::ranges::stable_sort(by_size, {}, [&](uint32_t cluster) { return members[cluster].size(); });
  for (size_t small = 0, large = by_size.size() - 1; small < large; ++small, --large) {
    const auto crowd = members[by_size[large]];
    if (crowd.size() < 2 || crowd.size() <= kWorthMoving * members[by_size[small]].size()) break;
    SetToMean(points, crowd.first(crowd.size() / 2), centres[by_size[small]]);
    SetToMean(points, crowd.subspan(crowd.size() / 2), centres[by_size[large]]);
  }
}

// Orders `clusters` so that each is the nearest of those left to the one before.
void Chain(const Points& centres, std::vector<uint32_t>& clusters) {
  const Panel panel(centres);
  std::vector<int32_t> costs(centres.size() * panel.padded_size());
  panel.Costs(centres, 0, centres.size(), costs.data());
  for (auto next = clusters.begin() + 1; next < clusters.end(); ++next) {
    const int32_t* from_last = &costs[next[-1] * panel.padded_size()];
    std::iter_swap(next, std::ranges::min_element(next, clusters.end(), {},
                                                  [&](uint32_t cluster) { return from_last[cluster]; }));
  }
}

}  // namespace

std::vector<double> FindCentres(const PickedRows& rows, uint32_t clusters, Pool& pool) {
  const uint32_t dims = rows.matrix.dims;
  const Frame frame = Frame::Around(rows);
  Points points(std::min(rows.size(), clusters * kRowsPerCluster), dims);
  pool.ParallelRanges(points.size(), kGrain, [&](size_t begin, size_t end) {
    Place(rows.Slice(begin, end - begin), frame, points, begin);
  });
  // Outliers stay where they were pulled in to, until the clusters are found.
  const std::vector<int> halvings = std::exchange(points.halvings, std::vector<int>(points.size()));

  Points centres(clusters, dims);
  std::copy_n(points[0], centres.values.size(), centres[0]);
  std::vector<uint32_t> nearest(points.size());
  Ragged<uint32_t> members;
  std::vector<uint32_t> used;
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    const Panel panel(centres);
    pool.ParallelRanges(points.size(), kGrain, [&](size_t begin, size_t end) {
      panel.Nearest(points, begin, std::span(nearest).subspan(begin, end - begin));
    });
    members = GroupBy(nearest, clusters);
    pool.ParallelRanges(clusters, kClustersPerTask, [&](size_t begin, size_t end) {
      for (size_t cluster = begin; cluster < end; ++cluster) {
        if (!members[cluster].empty()) SetToMean(points, members[cluster], centres[cluster]);
      }
    });
    used = CountUpTo(clusters);
    std::erase_if(used, [&](uint32_t cluster) { return members[cluster].empty(); });
    if (iteration + kSettlingIterations < kIterations) Rebalance(points, members, centres);
  }

  Chain(centres, used);
  std::vector<double> result;
  result.reserve(used.size() * dims);
  for (const uint32_t cluster : used) {
    for (size_t dim = 0; dim < dims; ++dim) {
      result.push_back(frame.origin[dim] + centres[cluster][dim] / frame.scale);
    }
    // A cluster of outliers goes back out to them. Otherwise any leaf that gets there would take all its
    // rows.
    std::vector<uint32_t> outliers;
    for (const uint32_t member : members[cluster]) {
      if (halvings[member] > 0) outliers.push_back(rows.rows[member]);
    }
    if (2 * outliers.size() > members[cluster].size())
      kmeans::SetToMean({rows.matrix, outliers, rows.normalize}, std::span(result).last(dims));
  }
  return result;
}

}  // namespace nearjoin::kmeans
