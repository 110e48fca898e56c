// Judges from what a query has found whether further lists could hold better rows.
//
// Under l2 and cosine, the true neighbours lie within the floor's distance r. One of them can be in another
// list only if it is past the border between that list's centroid and the nearest one. In d dimensions, a
// neighbour moves about r / sqrt(d) in any one direction. A list's *reach* is the distance to its border,
// as a share of r. Under dot, it is how far the list's centroid falls short of the floor, as a share of how
// far its rows stray.
#pragma once

#include "ivf/prospects.h"
#include "kernel/metric.h"

namespace nearjoin::ivf {

// What the first round saw around a query.
struct Outlook {
  double next_excess = 0;  // Of the first list not probed. Infinite if no list can improve the answer.
  // The distance to the nearest centroid. Under dot, the product with that of the first list not probed.
  double centre = 0;
  // The mean distance from that centroid to the next few. Under dot, the root of that list's spread.
  double spacing = 0;
  double length = 0;  // Of the query, under dot.
  Prospect beyond;    // Of as many lists again as were probed, each like the best of the next few.

  // The reach of a list that costs `excess` more than the nearest. It rises with the excess.
  double ReachOf(double excess, double floor, Metric metric) const;
  // That of the first list not probed. The lower it is, the more the query's answer is in doubt.
  double NextReach(double floor, Metric metric) const { return ReachOf(next_excess, floor, metric); }

  double FarnessOf(double floor, Metric metric) const;
  // The sampled rows that would beat the floor if the query probed twice as far.
  double Promise(double floor, Metric metric) const { return beyond.RowsWithin(FarnessOf(floor, metric)); }
};

}  // namespace nearjoin::ivf
