// Cuts a plan's tables into tasks, and lists its steps.
#pragma once

#include "plan/plan.pb.h"

namespace nearjoin {

// The plan has its inputs, its fleet and its layout.
void ListJoinSteps(Plan& plan);
void ListIndexSteps(Plan& plan);

}  // namespace nearjoin
