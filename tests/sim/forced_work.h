// A seed's tuning may force more work on slow machines than any scheduler could do in the time that jobs
// have. These speed up what would be the cause, by estimates that rest on the seed's draws and not on its
// run.
#pragma once

#include <deque>

#include "sim/workload.h"
#include "sim/world.h"

namespace nearjoin::sim {

inline constexpr double kSlowestSpeed = 0.5;  // Of a sound worker.

void KeepTilesFeasible(Weather& weather, const std::deque<Job>& jobs, size_t workers);
void KeepTransfersFeasible(Weather& weather, const std::deque<Job>& jobs, size_t workers);

}  // namespace nearjoin::sim
