// Decides, from the options and the data's size alone, whether a join is approximated.
#pragma once

#include <cstdint>
#include <optional>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// How many lists a join trains if it has no index; 0 if it runs exactly.
uint32_t ListsToTrain(const Plan& plan);

// For a plan that has its inputs; empty if it runs exactly. Either way a stale index throws kInput.
std::optional<ApproxPlan> PlanApprox(Store& store, const Plan& plan, Pool& store_pool);

}  // namespace nearjoin
