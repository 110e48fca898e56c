#include "kmeans/zones.h"

#include <algorithm>
#include <utility>

#include "kmeans/tree.h"

namespace nearjoin::kmeans {

Zones::Zones(const StoredTree& tree, const Frame& frame)
    : fine_(Cut(tree, frame, LowestNodes(tree), tree.leaves())) {}

Zones::Zones(const StoredTree& tree, const Frame& frame, const Zones& lower)
    : fine_(Cut(tree, frame, lower.Branches(tree), lower.size())) {}

Ragged<uint32_t> Zones::Visitors(size_t points,
                                 const std::function<void(size_t, std::vector<uint32_t>&)>& choose) const {
  constexpr uint32_t kGroup = Panel::kGroup;
  std::vector<uint32_t> last_visitors(DivideUp(starts_.back(), kGroup), UINT32_MAX);
  std::vector<uint32_t> own(last_visitors.size() + 1);
  std::vector<uint32_t> zones;
  Ragged<uint32_t> groups;
  for (uint32_t point = 0; point < points; ++point) {
    zones.clear();
    choose(point, zones);
    size_t count = 0;
    const auto visit = [&](uint32_t group) {
      own[count] = group;
      count += std::exchange(last_visitors[group], point) != point ? 1 : 0;
    };
    for (const uint32_t zone : zones) {
      const uint32_t first = starts_[zone] / kGroup;
      const uint32_t last = (starts_[zone + 1] - 1) / kGroup;
      // Most zones lie in one group or two, which then takes no branch.
      visit(first);
      for (uint32_t group = first + 1; group < last; ++group) visit(group);
      visit(last);
    }
    if (count == 1 && own[0] > 0) visit(own[0] - 1);
    groups.Append(std::span(own).first(count));
  }
  Pool this_thread;
  return GroupByKey(points, last_visitors.size(), this_thread, [&](size_t point, const auto& emit) {
    for (const uint32_t group : groups[point]) emit(group, point);
  });
}

// A node that shares leaves names its own first. A leaf whose siblings are nodes is a zone by itself.
std::vector<Zones::Start> Zones::LowestNodes(const StoredTree& tree) {
  std::vector<Start> starts;
  for (uint32_t centre = tree.leaves(); const StoredTree::Node& node : tree.nodes()) {
    const bool is_lowest = std::ranges::max(node.children()) < tree.leaves();
    if (is_lowest) starts.emplace_back(node.children(0), centre);
    for (const uint32_t child : node.children()) {
      if (!is_lowest && child < tree.leaves()) starts.emplace_back(child, child);
    }
    ++centre;
  }
  return starts;
}

std::vector<Zones::Start> Zones::Branches(const StoredTree& tree) const {
  std::vector<Start> starts;
  for (const uint32_t child : tree.nodes().rbegin()->children()) {
    uint32_t leaf = child;
    while (leaf >= tree.leaves()) leaf = tree.nodes(leaf - tree.leaves()).children(0);
    starts.emplace_back(std::ranges::upper_bound(starts_, leaf) - starts_.begin() - 1, child);
  }
  return starts;
}

Points Zones::Cut(const StoredTree& tree, const Frame& frame, std::vector<Start> starts, uint32_t members) {
  std::ranges::sort(starts);
  starts.erase(std::ranges::unique(starts, {}, &Start::first).begin(), starts.end());
  std::vector<uint32_t> centres;
  for (const auto& [first, centre] : starts) {
    starts_.push_back(centres.empty() ? 0 : first);
    centres.push_back(centre);
  }
  starts_.push_back(members);
  Points middles(centres.size(), tree.dims());
  Place({CentresOf(tree), centres}, frame, middles);
  return middles;
}

}  // namespace nearjoin::kmeans
