// The lists in the order of their costs for one query, sorted only as far as they are asked for.
//
// With landmarks, groups of lists are also weighed only as needed, in ever wider *circles*. A circle ranks
// those of its lists that are cheaper than nearly all on its fringe. Any cheaper list that turns up later
// counts as costing just more than these. So the order is nearly true, and the same however far it is asked
// for.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "ivf/landmarks.h"
#include "kmeans/lattice.h"

namespace nearjoin::ivf {

class Circles;

class Ranking {
 public:
  explicit Ranking(size_t lists);

  // Starts on another query. Its costs are as kmeans::Panel writes them, and outlive their use here.
  // If there are `circles`, those write them. About so many ranks are `likely` to be asked for.
  void Reset(std::span<const int32_t> costs, Circles* circles, size_t likely);

  size_t size() const { return lists_; }

  // Cheapest first, and by number among equals.
  uint32_t operator[](size_t rank) {
    while (rank >= sorted_.size()) SortFurther();
    asked_ = std::max(asked_, rank + 1);
    return static_cast<uint32_t>(sorted_[rank]);
  }
  size_t asked() const { return asked_; }

  double least_cost() const { return static_cast<double>(sorted_.front() >> 32); }
  // The groups whose lists have been weighed, which include all that have been ranked.
  std::span<const uint32_t> groups() const { return groups_; }
  // How much more such a list costs than the cheapest.
  double ExcessOf(uint32_t list) const { return costs_[list] - least_cost(); }
  size_t CountCheaperThan(uint32_t list);
  // The mean distance from the first list's centroid to those of the next few.
  double Spacing(const Matrix& centroids);

 private:
  void SortFurther();
  void SortWithinCircle(size_t wanted);

  size_t lists_;
  size_t asked_ = 0;
  std::span<const int32_t> costs_;
  Circles* circles_ = nullptr;
  std::vector<uint32_t> all_groups_;
  std::span<const uint32_t> groups_;
  int32_t sure_up_to_ = 0;  // Costs.
  int32_t sorted_up_to_ = 0;
  std::vector<int64_t> sorted_;  // A cost, and below it the number of its list.
  std::vector<int32_t> minima_;
};

// RankLists holds a cost for each list and each of so many rows.
size_t RowsRankedTogether(size_t lists);

// A quicker way than to weigh every list finely. Landmarks go first.
struct Shortcut {
  const Landmarks* landmarks = nullptr;
  const kmeans::RoughPanel* rough = nullptr;
};

// Calls take(index, points, point, ranking) for each of the rows, with its place on the lattice.
void RankLists(const kmeans::Panel& lists, const kmeans::PickedRows& rows, const kmeans::Frame& frame,
               const std::function<void(size_t, const kmeans::Points&, size_t, Ranking&)>& take,
               Shortcut shortcut = {});

}  // namespace nearjoin::ivf
