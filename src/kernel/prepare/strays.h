// A cell's slack grows with the square of its farthest row, and its centre follows that one. So a few usual
// rows spoil a cell of near copies, whose pairs differ far less.
#pragma once

#include <cstdint>
#include <span>

#include "kernel/metric.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

// Moves a cell's far rows to its end if most of it is far tighter than the base, and returns their number.
// That is at most half.
uint32_t PartitionStrays(const Vectors& base, Metric metric, std::span<uint32_t> rows);

}  // namespace nearjoin::kernel
