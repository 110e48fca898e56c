// Plans a job again when its plan no longer suits the workers or the output. The job keeps its inputs, its
// place and its output, and starts over.
#pragma once

#include <span>

#include "base/pool.h"
#include "planner/planner.h"

namespace nearjoin {

// Stores the plan's next revision, and returns true, once the job has waited for as long as that would set it
// back. So a job that is nearly done, or has few workers left, gives the others more time to return.
// `progress` is from 0 to 1. Throws kUsage if the job does not fit on the machines.
bool Replan(Store& store, const Plan& plan, std::span<const Machine> machines, double progress,
            double waited_seconds);

// Whichever job first commits a column decides its type. Stores the plan's next revision, and returns true,
// if one has given the table other types than those of the plan. Throws kUsage if the result cannot take
// them.
bool Refit(Store& store, const Plan& plan, Pool& store_pool);

void SetWaitingForWorkers(JobStatus& status, const Plan& plan);

}  // namespace nearjoin
