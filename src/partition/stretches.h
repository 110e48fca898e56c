// A glance at a table, which the planner takes before any job runs.
#pragma once

#include <cstdint>
#include <vector>

#include "table/snapshot.h"

namespace nearjoin {

// At most so many short ranges. Each lies anywhere in its equal share of the rows, and together they cover
// all of a small table.
std::vector<RowRange> Stretches(const Snapshot& table, uint64_t most);

}  // namespace nearjoin
