// Plans a job again when the workers that there are cannot run its plan. The job keeps its inputs, its place
// and its output, and starts over.
#pragma once

#include <span>

#include "planner/planner.h"

namespace nearjoin {

// Stores the plan's next revision, and returns true, once the job has waited for as long as that would set it
// back. So a job that is nearly done, or has few workers left, gives the others more time to return.
// `progress` is from 0 to 1. Throws kUsage if the job does not fit on the machines.
bool Replan(Store& store, const Plan& plan, std::span<const Machine> machines, double progress,
            double waited_seconds);

void SetWaitingForWorkers(JobStatus& status, const Plan& plan);

}  // namespace nearjoin
