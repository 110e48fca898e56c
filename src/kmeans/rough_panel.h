// A Panel's centres again in 8 bits, which multiply two to ten times as quickly. Every CPU gets the same
// sums.
//
// Rounding blurs a cost in proportion to the point's length. Where that is much for its distance to a centre,
// as inside a tight cluster, the Panel gives the costs of that group. So a squared distance is typically off
// by 1% at most.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "kmeans/lattice.h"

namespace nearjoin::kmeans {

// For each place in a group, the first of the cheapest centres there. Most of the nearest few are among them.
struct alignas(64) Finalists {
  struct Entry {
    uint32_t centre;
    int32_t cost;
  };

  std::array<int32_t, Panel::kGroup> costs;
  std::array<int32_t, Panel::kGroup> groups;

  uint32_t CentreAt(size_t place) const { return groups[place] * Panel::kGroup + place; }
  // Cheapest first. Padding comes last.
  std::array<Entry, Panel::kGroup> Sorted() const;
  // The centre that is first in that order.
  uint32_t First() const;
  // A bit for each place that costs `highest` at most, and is beaten by fewer than `count`.
  uint32_t Cheapest(size_t count, int32_t highest) const;
};

// Rows of bytes, each with a step of its own.
struct Bytes {
  size_t stride = 0;
  hwy::AlignedVector<int8_t> values;
  hwy::AlignedVector<float> steps;
  // Of a centre's values, times the zero of a point's. For a point, the cost below which it is too blurred.
  hwy::AlignedVector<int32_t> sums;
};

// Some points, in rising order, that weigh one group.
struct Visit {
  size_t group;
  std::span<const uint32_t> points;
};
std::vector<Visit> VisitsOf(const Ragged<uint32_t>& points_by_group);

// The first points of some, ready to meet any RoughPanel on one thread.
struct RoughPoints {
  RoughPoints(const Points& points, size_t count);
  // Each point's visit to each group.
  std::vector<Visit> ToAll(const Panel& panel) const;

  const Points& fine;
  std::vector<uint32_t> all;
  Bytes bytes;  // Empty until they are needed.
  hwy::AlignedVector<int32_t> fine_costs;
};

class RoughPanel {
 public:
  // `fine` outlives this, and its costs grow with the distance. It does all the work where bytes do not pay.
  explicit RoughPanel(const Panel& fine);
  // Shares the bytes of a panel with the same centres.
  RoughPanel(const Panel& fine, const RoughPanel& like) : fine_(fine), centres_(like.centres_) {}
  RoughPanel(const RoughPanel&) = delete;

  static bool Suits(size_t centres, uint32_t dims) { return centres >= 256 && dims >= 128; }

  const Panel& fine() const { return fine_; }

  // Writes the visited groups of the costs that Panel::Costs would, from the first point on.
  void Costs(RoughPoints& points, std::span<const Visit> visits, int32_t* costs) const;
  // Of each point, among the groups that it visits. Those rise.
  void FindFinalists(RoughPoints& points, std::span<const Visit> visits,
                     std::span<Finalists> finalists) const;
  // Appends to each point's keys one for each visited centre that costs it `highest` at most: the cost, and
  // below it the centre's number.
  void Collect(RoughPoints& points, std::span<const Visit> visits, std::span<const int32_t> highest,
               std::span<std::vector<int64_t>> keys) const;

 private:
  const Panel& fine_;
  std::shared_ptr<const Bytes> centres_;  // By group, four dimensions, centre.
};

}  // namespace nearjoin::kmeans
