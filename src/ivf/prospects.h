// Foresees from a list's size and spread how many of its rows beat a query's floor.
//
// Borders tell little to a *stray*: a query with no usable rows around it, whose neighbours lie in many
// lists at much the same distance. Its second round goes by these prospects too.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nearjoin::ivf {

// Some sampled rows, by their *farness* from a query: the distance or, under dot, minus the product
// with the query's direction. It is taken to be normally distributed.
struct Prospect {
  double rows = 0;
  double mean = 0;
  double variance = 0;

  double RowsWithin(double farness) const;
};

// The one whose nearest rows are nearest.
Prospect MostPromising(std::span<const Prospect> lists);

// What a query has found in its first lists. Rows are counted as the sample would have them.
struct Haul {
  size_t lists = 0;
  double rows = 0;
  double farness = 0;  // Of the last.
};

// Of the lists not yet probed, the places of those that leave only `missed_share` of the rows within the
// haul's farness, the richest first.
std::vector<uint32_t> PromisingLists(std::span<const Prospect> by_list, const Haul& haul,
                                     double missed_share);

}  // namespace nearjoin::ivf
