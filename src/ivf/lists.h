// Learns a base's lists from a sample of it.
#pragma once

#include <cstdint>
#include <span>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/ivf.pb.h"
#include "kernel/metric.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {

// Whether rows tend to lie near the next one, as they do in a table that is sorted by topic.
bool NeighboursAreAlike(const Matrix& rows);

inline constexpr size_t kRowsPerUnseenRow = 16;
inline constexpr size_t kFewestRowsPerList = 4;

// Trains at most `count` lists; see CentroidTree::Refine for `choices`. `order` has each of the sample's rows
// once, and the lists depend only on the rows in that order. The last one in kRowsPerUnseenRow of them are
// left out of the training, to measure the fit.
Lists TrainLists(const Matrix& sample, std::span<const uint32_t> order, uint32_t count, uint32_t choices,
                 Metric metric, uint64_t seed, Pool& pool);

// About how many of so many lists a query would probe, judged from a few thousand rows of the base.
double LikelyProbes(const Matrix& rows, uint32_t lists, Metric metric, Pool& pool);

// Whether signs would tell most rows' neighbours from the other rows of their lists, judged likewise.
bool SignsTellMuch(const Matrix& rows, Metric metric);

// Turns the lists' branches, if they have any, into their tree.
void Unfold(Lists& lists);
StoredTree TreeOf(Lists lists);

// The rows from `first_unseen` on in the order count as unseen.
Tally TallyRows(const CentroidTree& tree, const Matrix& sample, std::span<const uint32_t> order,
                size_t first_unseen, Pool& pool);

// Fills in what a whole sample tells about each list, and returns how they fit it.
Fit Describe(std::span<const Tally> tallies, Lists& lists);

// Describes `lists` anew by a sample of a changed base. False if they no longer suit it.
bool Resample(Lists& lists, std::span<const Tally> tallies);

// How much of the way to no longer suiting them the lists would have gone, if all rows were like some new
// ones. `rows_of_list` counts those, and `tally` is of a sample of them.
double DriftBy(const Lists& lists, const Tally& tally, std::span<const uint64_t> rows_of_list);

}  // namespace nearjoin::ivf
