// Learns a base's lists from a sample of it.
#pragma once

#include <cstdint>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/ivf.pb.h"
#include "kernel/metric.h"

namespace nearjoin::ivf {

// Whether rows tend to lie near the next one, as they do in a table that is sorted by topic.
bool NeighboursAreAlike(const Matrix& rows);

inline constexpr size_t kRowsPerUnseenRow = 16;

// Trains at most `count` lists. See CentroidTree::Refine for `choices`. The last rows of the sample, one in
// kRowsPerUnseenRow, are not trained on, and only measure the fit.
Lists TrainLists(const Matrix& sample, uint32_t count, uint32_t choices, Metric metric, uint64_t seed,
                 Pool& pool);

// Describes `lists` anew by a sample of a changed base. False if they no longer suit it.
bool Resample(Lists& lists, const Matrix& sample, Pool& pool);

}  // namespace nearjoin::ivf
