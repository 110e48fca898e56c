// Groups many centres into *zones* of near ones, so that a point need weigh only the zones' middles, and then
// the centres of its nearest zones. It finds its nearest centre across their borders, which a descent often
// misses. Every CPU gets the same zones and finalists, and a point's never depend on the others of a call.
#pragma once

#include <span>
#include <vector>

#include "base/pool.h"
#include "kmeans/rough_panel.h"

namespace nearjoin::kmeans {

class Zones {
 public:
  // About how many products a point takes among so many centres.
  static double ProductsAmong(size_t centres);

  // `points` are the centres in the frame, and none of them is halved.
  Zones(const Matrix& centres, const Frame& frame, const Points& points, Pool& pool);

  // As RoughPanel's, with fine costs. The more points, the more of them share each reading of a zone.
  void FindFinalists(const Points& points, std::span<Finalists> finalists) const;
  // Finalists number the centres in the order of the zones. Padding stays as it is.
  uint32_t CentreAt(uint32_t place) const { return place < order_.size() ? order_[place] : place; }

 private:
  Zones(const Ragged<uint32_t>& members, const Matrix& centres, const Frame& frame, const Points& points);

  // The points that weigh each group.
  Ragged<uint32_t> Visitors(const Points& points, size_t count) const;

  std::vector<uint32_t> order_;
  std::vector<uint32_t> starts_;  // Of each zone in that order, and then the end.
  std::vector<Panel> groups_;     // Cut from that order.
  Panel middles_;
  RoughPanel rough_middles_{middles_};
};

}  // namespace nearjoin::kmeans
