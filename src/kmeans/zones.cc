#include "kmeans/zones.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "base/count_up.h"
#include "kmeans/codebook.h"
#include "kmeans/tree.h"

namespace nearjoin::kmeans {
namespace {

constexpr size_t kGroup = Panel::kGroup;
// For as many products, many small zones miss less than a few large ones. See journal/approx-zones.md.
constexpr size_t kCentresPerZone = 64;
constexpr size_t kNearZones = 16;

// No zone is empty.
Ragged<uint32_t> FindZones(const Matrix& centres, Pool& pool) {
  const std::vector<uint32_t> all = CountUpTo(centres.rows);
  CentroidTree tree =
      CentroidTree::Train({centres, all}, DivideUp(all.size(), kCentresPerZone), /*seed=*/0, pool);
  if (tree.leaves() > kNearZones) tree.Loosen({centres, all}, pool);
  const Codebook middles({tree.centroids(), CountUpTo(tree.leaves())});
  std::vector<uint32_t> zone_of_centre(all.size());
  pool.ParallelRanges(all.size(), 1024, [&](size_t begin, size_t end) {
    middles.Nearest(PickedRows{centres, all}.Slice(begin, end - begin),
                    std::span(zone_of_centre).subspan(begin, end - begin));
  });
  Ragged<uint32_t> members = GroupBy(zone_of_centre, tree.leaves());
  members.offsets.erase(std::ranges::unique(members.offsets).begin(), members.offsets.end());
  return members;
}

Points MiddlesOf(const Ragged<uint32_t>& members, const Matrix& centres, const Frame& frame) {
  Points middles(members.size(), centres.dims);
  std::vector<double> mean(centres.dims);
  for (size_t zone = 0; zone < members.size(); ++zone) {
    SetToMean({centres, members[zone]}, mean);
    Place({{mean.data(), 1, centres.dims, true}, CountUpTo(1)}, frame, middles, zone);
  }
  return middles;
}

Points Gather(const Points& points, std::span<const uint32_t> some) {
  Points few(some.size(), points.dims);
  for (size_t i = 0; i < some.size(); ++i) {
    std::copy_n(points[some[i]], points.stride, few[i]);
    few.halvings[i] = points.halvings[some[i]];
  }
  return few;
}

}  // namespace

double Zones::ProductsAmong(size_t centres) {
  return static_cast<double>(
      std::min(centres, centres / kCentresPerZone + kNearZones * (kCentresPerZone + kGroup)));
}

Zones::Zones(const Matrix& centres, const Frame& frame, const Points& points, Pool& pool)
    : Zones(FindZones(centres, pool), centres, frame, points) {}

Zones::Zones(const Ragged<uint32_t>& members, const Matrix& centres, const Frame& frame, const Points& points)
    : order_(members.values), starts_(members.offsets), middles_(MiddlesOf(members, centres, frame)) {
  for (size_t first = 0; first < order_.size(); first += kGroup)
    groups_.emplace_back(
        Gather(points, std::span(order_).subspan(first, std::min(kGroup, order_.size() - first))));
}

Ragged<uint32_t> Zones::Visitors(const Points& points, size_t count) const {
  const size_t width = middles_.padded_size();
  const size_t near_zones = std::min(kNearZones, middles_.size());
  // The last group may be nearly empty, so it never comes alone.
  const size_t last_whole = std::max<size_t>(order_.size() / kGroup, 1) - 1;
  const auto costs = hwy::AllocateAligned<int32_t>(kGroup * width);
  const std::vector<uint32_t> all = CountUpTo(count);
  std::vector<int32_t> least;
  std::vector<uint32_t> groups;
  std::vector<uint32_t> visitors;
  for (size_t first = 0; first < count; first += kGroup) {
    const auto some = std::span(all).subspan(first, std::min(kGroup, count - first));
    rough_middles_.Costs(Gather(points, some), some.size(), costs.get());
    for (const uint32_t point : some) {
      const std::span of_zones(&costs[(point - first) * width], middles_.size());
      least.assign(of_zones.begin(), of_zones.end());
      hwy::VQSelect(least.data(), least.size(), near_zones - 1, hwy::SortAscending());
      const int32_t most = least[near_zones - 1];
      for (size_t zone = 0, group = 0; zone < of_zones.size(); ++zone) {
        if (of_zones[zone] > most) [[likely]]
          continue;
        for (group = std::max(group, std::min(starts_[zone] / kGroup, last_whole));
             group * kGroup < starts_[zone + 1]; ++group)
          groups.push_back(group);
      }
      visitors.resize(groups.size(), point);
    }
  }
  Ragged<uint32_t> by_group = GroupBy(groups, groups_.size());
  for (uint32_t& visit : by_group.values) visit = visitors[visit];
  return by_group;
}

void Zones::FindFinalists(const Points& points, std::span<Finalists> finalists) const {
  for (Finalists& best : finalists) {
    best.costs.fill(INT32_MAX);
    best.groups.fill(static_cast<int32_t>(groups_.size()) - 1);
  }
  const Ragged<uint32_t> visitors = Visitors(points, finalists.size());
  const auto costs = hwy::AllocateAligned<int32_t>(finalists.size() * kGroup);
  for (size_t group = 0; group < groups_.size(); ++group) {
    if (visitors[group].empty()) continue;
    groups_[group].GroupCosts(points, visitors[group], 0, costs.get());
    for (const uint32_t point : visitors[group]) finalists[point].Admit(&costs[point * kGroup], group);
  }
}

}  // namespace nearjoin::kmeans
