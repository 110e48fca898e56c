// Tells which plans of an earlier generation cannot be trusted.
#pragma once

#include <string>

#include "base/error.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// Empty unless the plan's generation may have pinned its inputs wrongly, which nothing can mend.
std::string ObjectionToSnapshots(const Plan& plan);
Error OldJobError(const std::string& objection);

}  // namespace nearjoin
