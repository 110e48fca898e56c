// The rows that score best against their list's centroid are the likeliest neighbours of any query. So a
// search that meets them first has its floor early, and few pages of a disk hold most of what it fetches.
#pragma once

#include <cstdint>
#include <span>

#include "base/matrix.h"
#include "kernel/metric.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

// Puts the likeliest first.
void SortByPromise(Metric metric, const Matrix& centroid, const Vectors& base, std::span<uint32_t> rows);

}  // namespace nearjoin::kernel
