// The lists in the order of their costs for one query, sorted only as far as they are asked for.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "kmeans/lattice.h"

namespace nearjoin::ivf {

class Ranking {
 public:
  explicit Ranking(size_t lists) : lists_(lists) {}

  // Starts on another query. Its costs are as kmeans::Panel writes them, and outlive their use here.
  void Reset(std::span<const int32_t> costs);

  size_t size() const { return lists_; }

  // Cheapest first, and by number among equals.
  uint32_t operator[](size_t rank) {
    while (rank >= sorted_.size()) SortFurther();
    return static_cast<uint32_t>(sorted_[rank]);
  }

  double least_cost() const { return static_cast<double>(sorted_.front() >> 32); }
  // How much more a list costs than the cheapest.
  double ExcessOf(uint32_t list) const { return costs_[list] - least_cost(); }
  size_t CountCheaperThan(uint32_t list);

 private:
  void SortFurther();

  size_t lists_;
  std::span<const int32_t> costs_;
  std::vector<int64_t> sorted_;  // A cost, and below it the number of its list.
  std::vector<int32_t> minima_;
};

// Half the squared distance to the cheapest list, if costs have no other part. It is halved as often as they
// are.
inline double CostOfDistance(const kmeans::Panel& lists, const kmeans::Points& points, size_t point,
                             const Ranking& ranking) {
  const int doublings = 2 * points.halvings[point] - lists.HalvingsOfCosts(points.halvings[point]);
  return ranking.least_cost() + std::ldexp(points.SquaredLength(point), std::min(doublings, 31) - 1);
}

// RankLists holds a cost for each list and each of so many rows.
size_t RowsRankedTogether(size_t lists);

// Calls take(index, points, point, ranking) for each of the rows, with its place on the lattice.
void RankLists(const kmeans::Panel& lists, const kmeans::PickedRows& rows, const kmeans::Frame& frame,
               const std::function<void(size_t, const kmeans::Points&, size_t, Ranking&)>& take);

}  // namespace nearjoin::ivf
