// Lays out the build of an index, and the stripes of a join that reads one.
#pragma once

#include <vector>

#include "plan/plan.pb.h"
#include "planner/job_shape.h"

namespace nearjoin {

// Throws kUsage if the build does not fit.
Layout IndexLayout(const Plan& plan, const Fleet& fleet);

// What one of so many workers keeps there.
uint64_t IndexScratchBytes(const Plan& plan, const Layout& layout, uint32_t workers);

// Builds a join's stripes from the runs of its index, if they come out even enough. The plan must have its
// layout. An exact join whose stripes are not whole lists cannot use the index, which is then dropped from
// the plan.
void PlaceRuns(const JobShape& shape, Plan& plan);

// The plan has an IndexOf.
// Covers the table in order with ranges of at most `max_rows`, each within one file.
std::vector<RowRange> CutFiles(const Snapshot& table, uint64_t max_rows);

// Sends the tasks that read or write a run to the worker whose cache has it. The fleet then forgets its
// caches.
void PreferCacheOwners(Plan& plan);

}  // namespace nearjoin
