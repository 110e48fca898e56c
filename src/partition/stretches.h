// A glance at a table, which the planner takes before any job runs.
#pragma once

#include <cstdint>
#include <vector>

#include "base/pool.h"
#include "exchange/batches.h"
#include "table/snapshot.h"

namespace nearjoin {

// At most so many short ranges. Each lies anywhere in its equal share of the rows, and together they cover
// all of a small table.
std::vector<RowRange> Stretches(const Snapshot& table, uint64_t most);

// Reads a few stretches from all over the table, each of up to so many rows and without attributes.
inline constexpr uint64_t kGlancedStretchRows = 512;
std::vector<Batch> Glance(Store& store, const Snapshot& table, uint64_t stretch_rows, Pool& store_pool);

}  // namespace nearjoin
