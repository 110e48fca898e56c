// Tells which plans of an earlier generation cannot be trusted.
#pragma once

#include <string>

#include "base/error.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// What these generations did wrong leaves no trace in the files. All later faults are found by opening those
// again, so no generation is ever added here.
// Earlier ones may have pinned the wrong files or rows.
inline constexpr uint32_t kFirstWithTrueSnapshots = 4;
// Earlier ones may have skipped rows by false bounds, or given folders the wrong type in a condition.
inline constexpr uint32_t kFirstWithTrueComparisons = 6;

// Empty unless the plan's generation may have pinned its inputs wrongly, which nothing can mend.
std::string ObjectionToSnapshots(const Plan& plan);
Error OldJobError(const std::string& objection);

}  // namespace nearjoin
