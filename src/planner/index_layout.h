// Lays out the build of an index, and the stripes of a join that reads one.
#pragma once

#include <vector>

#include "plan/plan.pb.h"
#include "planner/job_shape.h"

namespace nearjoin {

// Throws kUsage if the build does not fit.
Layout IndexLayout(const Plan& plan, const Fleet& fleet);

// Makes the stripes of a join that has its layout out of its index's runs, if they come out even enough.
// An exact join whose stripes are not whole lists has no use for its index, and loses it.
void PlaceRuns(const JobShape& shape, Plan& plan);

// The plan has an IndexOf.
IndexInput& MutableIndexOf(Plan& plan);
// Covers the table in order with ranges of at most `max_rows`, each within one file.
std::vector<RowRange> CutFiles(const Snapshot& table, uint64_t max_rows);

}  // namespace nearjoin
