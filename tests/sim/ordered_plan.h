#pragma once

#include <optional>

#include "job/ledger.h"
#include "sim/auditor.h"

namespace nearjoin::sim {

// Empty if no worker can read it either.
inline std::optional<Plan> PlanNamedBy(World& world, const Orders& orders) {
  try {
    return Ledger(world.store, kStateUrl).ReadRun(orders.job_id(), orders.plan_id());
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace nearjoin::sim
