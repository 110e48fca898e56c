#include "kmeans/shortlister.h"

#include <algorithm>
#include <bit>

#include "base/choices.h"
#include "base/count_up.h"
#include "kmeans/tree.h"

namespace nearjoin::kmeans {
namespace {

// See journal/approx-zones.md for the counts behind these.
constexpr size_t kFewestLeavesForZones = 1024;
constexpr size_t kFewestZonesForBranches = 1024;
// A row enters so many zones at most, and only those whose middles lie within this much more than the nearest
// one's squared distance.
constexpr size_t kMostZones = 16;
constexpr double kMostExcess = 0.4;
// Rows go in batches, so that many share each reading of a group.
constexpr size_t kLeavesPerBatchRow = 16;
constexpr size_t kFewestBatchRows = 256;
constexpr size_t kMostBatchValues = 1 << 20;

// The points that weigh each group of the zones' members, given their finalists among the middles.
Ragged<uint32_t> Visitors(const Zones& zones, const Points& points, std::span<const Finalists> finalists) {
  return zones.Visitors(finalists.size(), [&](size_t point, std::vector<uint32_t>& entered) {
    const Finalists& near = finalists[point];
    const double least = std::ranges::min(near.costs);
    const double distance = std::max(0.0, zones.middles().fine().DistanceOf(least, points, point));
    const double highest = std::min<double>(least + kMostExcess * distance, Panel::kHighestCost);
    for (uint32_t places = near.Cheapest(kMostZones, static_cast<int32_t>(highest)); places != 0;
         places &= places - 1)
      entered.push_back(near.CentreAt(std::countr_zero(places)));
  });
}

}  // namespace

Shortlister::Shortlister(const StoredTree& tree) : codebook_({CentroidsOf(tree), CountUpTo(tree.leaves())}) {
  if (tree.nodes().empty() || !PaysInMethod("zones", tree.leaves() >= kFewestLeavesForZones)) return;
  const Zones& zones = levels_.emplace_back(tree, codebook_.frame);
  if (PaysInMethod("branches", zones.size() >= kFewestZonesForBranches))
    levels_.emplace_front(tree, codebook_.frame, zones);
}

void Shortlister::Find(const PickedRows& rows, Pool& pool, const Taker& take) const {
  NoteShortcut("zones", !levels_.empty());
  const size_t wanted = std::min({codebook_.panel.size() / kLeavesPerBatchRow,
                                  kMostBatchValues / rows.matrix.dims, rows.size() / pool.width()});
  pool.ParallelRanges(rows.size(), std::max(wanted, kFewestBatchRows), [&](size_t begin, size_t end) {
    Points points(end - begin, rows.matrix.dims);
    Place(rows.Slice(begin, end - begin), codebook_.frame, points);
    RoughPoints rough(points, points.size());
    std::vector<Finalists> finalists(points.size());
    const auto panel_at = [&](size_t level) -> const RoughPanel& {
      return level < levels_.size() ? levels_[level].middles() : rough_;
    };
    panel_at(0).FindFinalists(rough, rough.ToAll(panel_at(0).fine()), finalists);
    for (size_t level = 0; level < levels_.size(); ++level) {
      const Ragged<uint32_t> visitors = Visitors(levels_[level], points, finalists);
      panel_at(level + 1).FindFinalists(rough, VisitsOf(visitors), finalists);
    }
    take(begin, points, finalists);
  });
}

void Shortlister::Show(const PickedRows& rows, Pool& pool,
                       const std::function<void(size_t, const Shortlist&)>& take) const {
  Find(rows, pool, [&](size_t first, const Points& points, std::span<const Finalists> finalists) {
    for (size_t point = 0; point < finalists.size(); ++point) {
      Shortlist shortlist{.halvings = codebook_.panel.HalvingsOfCosts(points.halvings[point])};
      std::copy_n(finalists[point].Sorted().begin(), Shortlist::kLength, shortlist.entries.begin());
      shortlist.least = codebook_.panel.DistanceOf(shortlist.entries[0].cost, points, point);
      take(first + point, shortlist);
    }
  });
}

void Shortlister::Nearest(const PickedRows& rows, std::span<uint32_t> nearest, Pool& pool) const {
  Find(rows, pool, [&](size_t first, const Points& /*points*/, std::span<const Finalists> finalists) {
    std::ranges::transform(finalists, &nearest[first], &Finalists::First);
  });
}

}  // namespace nearjoin::kmeans
