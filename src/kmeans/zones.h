// A *zone* is a run of leaves that grew from one node of a tree, whose centre is the zone's *middle*. A point
// that weighs the middles knows which leaves to weigh first, on every side of the zones' borders.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "kmeans/rough_panel.h"
#include "kmeans/tree.pb.h"

namespace nearjoin::kmeans {

class Zones {
 public:
  // The tree has nodes.
  Zones(const StoredTree& tree, const Frame& frame);
  // Runs of those zones: one for each child of the root.
  Zones(const StoredTree& tree, const Frame& frame, const Zones& lower);

  size_t size() const { return fine_.size(); }
  const RoughPanel& middles() const { return rough_; }

  // The points that weigh each group of a panel of the zones' members. choose(point, zones) appends those
  // that a point enters. One that enters any gets a whole group, if there is one.
  Ragged<uint32_t> Visitors(size_t points,
                            const std::function<void(size_t, std::vector<uint32_t>&)>& choose) const;

 private:
  // A first member, and the number of the middle among the tree's centres.
  using Start = std::pair<uint32_t, uint32_t>;
  static std::vector<Start> LowestNodes(const StoredTree& tree);
  std::vector<Start> Branches(const StoredTree& tree) const;
  // Sets `starts_`, and returns the middles.
  Points Cut(const StoredTree& tree, const Frame& frame, std::vector<Start> starts, uint32_t members);

  std::vector<uint32_t> starts_;  // Of each zone, and then the end.
  Panel fine_;
  RoughPanel rough_{fine_};
};

}  // namespace nearjoin::kmeans
