// The lists in the order of their costs for one query, sorted only as far as they are asked for.
//
// Among many lists, a query first weighs only those of its nearest zones, and ranks the cheapest thousand or
// so: its *circle*. If it asks for more, it weighs all. Any cheaper list that turns up then counts as costing
// just more than those of the circle. So the order is nearly true, and the same however far it is asked for.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "kmeans/codebook.h"
#include "kmeans/zones.h"

namespace nearjoin::ivf {

class Ranking {
 public:
  explicit Ranking(size_t lists) : lists_(lists) {}

  // Starts on another query. Its costs are as kmeans::Panel writes them, and outlive their use here.
  void Reset(std::span<int32_t> costs);
  // The same with only the keys of its circle, which it takes. `weigh_all` writes the costs, if need be.
  void Reset(std::span<int32_t> costs, std::vector<int64_t>& circle, std::function<void()> weigh_all);

  size_t size() const { return lists_; }

  // Cheapest first, and by number among equals.
  uint32_t operator[](size_t rank) {
    while (rank >= sorted_.size()) SortFurther(3 * sorted_.size());
    asked_ = std::max(asked_, rank + 1);
    return static_cast<uint32_t>(sorted_[rank]);
  }

  double least_cost() const { return static_cast<double>(sorted_.front() >> 32); }
  // How many ranks its circle has. Without one, that is all.
  size_t circle() const { return circle_; }
  // How much more a list costs than the cheapest. If there is a circle, the list has been ranked.
  double ExcessOf(uint32_t list) const { return costs_[list] - least_cost(); }
  size_t CountCheaperThan(uint32_t list);
  // The mean distance from the first list's centroid to those of the next few.
  double Spacing(const Matrix& centroids);

 private:
  void SortFurther(size_t wanted);

  size_t lists_;
  size_t circle_ = lists_;
  size_t asked_ = 0;
  std::span<int32_t> costs_;
  std::function<void()> weigh_all_;  // Empty once all are weighed.
  std::vector<int64_t> sorted_;      // A cost, and below it the number of its list.
  std::vector<int32_t> minima_;
  std::vector<uint32_t> gathered_;
};

// Finds the circles of queries. A few evenly spaced lists, the *scouts*, tell how much a circle's may cost.
class Circles {
 public:
  // The tree has nodes, and `lists` has its leaves.
  Circles(const StoredTree& tree, const kmeans::Codebook& lists);

  // The keys of each point's circle, in any order.
  std::vector<std::vector<int64_t>> Around(kmeans::RoughPoints& points,
                                           const kmeans::RoughPanel& lists) const;

 private:
  kmeans::Zones zones_;
  kmeans::Panel scouts_;
  kmeans::RoughPanel rough_scouts_{scouts_};
};

// RankLists holds a cost for each list and each of so many rows.
size_t RowsRankedTogether(size_t lists);

// Quicker ways than to weigh every list finely. Circles need the rough panel.
struct Shortcut {
  const kmeans::RoughPanel* rough = nullptr;
  const Circles* circles = nullptr;
};

// Calls take(index, points, point, ranking) for each of the rows, with its place on the lattice.
void RankLists(const kmeans::Panel& lists, const kmeans::PickedRows& rows, const kmeans::Frame& frame,
               const std::function<void(size_t, const kmeans::Points&, size_t, Ranking&)>& take,
               Shortcut shortcut = {});

}  // namespace nearjoin::ivf
