// Lays out a join in which one table streams past the other, and decides when one does.
//
// Streamed queries are a layout of stripes like any other, whose blocks read their own ranges. A streamed
// base has no stripes but the chunks that are being read: see work/steps/scan.h.
#pragma once

#include <functional>

#include "planner/cost_model.h"
#include "planner/memory_budget.h"

namespace nearjoin {

// The quickest layout of some kind, if any fits.
using BestLayout = std::function<std::optional<Prediction>(const JobShape&, const Tuning&)>;

// Empty if the job fits in no way. `best_of_stripes` holds all of a shape's base in stripes.
std::optional<Prediction> StreamedOrKept(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                                         const Speeds& speeds, const BestLayout& best_of_stripes);

// What the workers hold of the job at any one time.
JobShape HeldShape(JobShape shape, const Fleet& fleet, const Layout& layout);
// Shares out the memory that this leaves.
Bounds BoundsOf(const JobShape& shape, const Fleet& fleet, const Tuning& tuning, const Layout& layout);

}  // namespace nearjoin
