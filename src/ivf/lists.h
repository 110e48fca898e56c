// Learns a base's lists from a sample of it.
#pragma once

#include <cstdint>
#include <span>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/ivf.pb.h"
#include "kernel/metric.h"

namespace nearjoin::ivf {

// Whether rows tend to lie near the next one, as they do in a table that is sorted by topic.
bool NeighboursAreAlike(const Matrix& rows);

inline constexpr size_t kRowsPerUnseenRow = 16;

// Trains at most `count` lists; see CentroidTree::Refine for `choices`. `order` has each of the sample's rows
// once, and the lists depend only on the rows in that order. The last one in kRowsPerUnseenRow of them are
// left out of the training, to measure the fit.
Lists TrainLists(const Matrix& sample, std::span<const uint32_t> order, uint32_t count, uint32_t choices,
                 Metric metric, uint64_t seed, Pool& pool);

// Describes `lists` anew by a sample of a changed base. False if they no longer suit it.
bool Resample(Lists& lists, const Matrix& sample, std::span<const uint32_t> order, Pool& pool);

}  // namespace nearjoin::ivf
