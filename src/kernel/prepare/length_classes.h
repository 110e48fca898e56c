// A cell's slack grows with the square of its longest row, and its centre follows a far one. So under l2 and
// dot, rows of like length should share cells.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/metric.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

// These come first, most promising first, each half an octave wide. They end at 16 times the median length.
inline constexpr uint32_t kOrdinaryClasses = 17;
// Each further class is four octaves wide, but the last.
inline constexpr uint32_t kOutlierClasses = 4;

// By row. Under l2, lengths count from the middle of the rows.
Array<uint8_t> ClassifyByLength(const Vectors& base, Metric metric, Pool& pool);

}  // namespace nearjoin::kernel
