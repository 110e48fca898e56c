// A Panel's centres again in 8 bits, which multiply two to ten times as quickly. Every CPU gets the same
// sums.
//
// Rounding blurs a cost in proportion to the point's length. Where that is much for its distance to a centre,
// as inside a tight cluster, the Panel gives the cost. So a squared distance is typically off by 1% at most.
#pragma once

#include <array>
#include <cstdint>
#include <span>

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

  // Cheapest first. Padding comes last.
  std::array<Entry, Panel::kGroup> Sorted() const;
};

// Rows of bytes, each with a step of its own.
struct Bytes {
  size_t stride = 0;
  hwy::AlignedVector<int8_t> values;
  hwy::AlignedVector<float> steps;
  hwy::AlignedVector<int32_t> sums;  // Of a centre's values, times the zero of a point's.
};

class RoughPanel {
 public:
  enum Blur { kLittleBlur, kAnyBlur };

  // `fine` outlives this, and its costs grow with the distance. It does all the work where bytes do not pay.
  // With any blur it does none, and its costs may be any. It then has no stretches.
  explicit RoughPanel(const Panel& fine, Blur blur = kLittleBlur);
  RoughPanel(const RoughPanel&) = delete;

  static bool Suits(size_t centres, uint32_t dims) { return centres >= 256 && dims >= 128; }

  // As Panel::Costs, from the first point on.
  void Costs(const Points& points, size_t count, int32_t* costs) const;
  // Of as many points, from the first on, as there are finalists.
  void FindFinalists(const Points& points, std::span<Finalists> finalists) const;

 private:
  const Panel& fine_;
  Blur blur_;
  Bytes centres_;  // By group, four dimensions, centre.
};

}  // namespace nearjoin::kmeans
