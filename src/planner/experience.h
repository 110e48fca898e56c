// What a finished job shows about its cluster, and how the planner uses that.
#pragma once

#include "plan/plan.pb.h"
#include "planner/cost_model.h"

namespace nearjoin {

Experience Learn(Experience known, const Plan& plan, const Report& report);

// The defaults, but for what the fleet has shown.
Speeds SpeedsOf(const Fleet& fleet, const JobSpec& spec);

}  // namespace nearjoin
