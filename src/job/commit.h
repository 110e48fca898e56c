// How a job ends. Any number of coordinators may run any of this at once, and at any later time.
#pragma once

#include <span>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// What the plan alone says.
JobStatus StatusOf(const Plan& plan);

Outcome Failed(JobStatus status, const Failure& failure);

// A proposal to commit, from one receipt for each task, in order. It adds their rows to the report.
Outcome Success(const Plan& plan, std::span<const Receipt> receipts, JobStatus status);

// The tasks that report a part which the store does not show at that size, found with one listing.
// They must be done again before anyone proposes to commit.
std::vector<Task> TasksWithMissingParts(Store& store, const Plan& plan, std::span<const Receipt> receipts);

// Competes for the job's outcome, then publishes whichever won. Returns its status, COMMITTED or not.
JobStatus Publish(Store& store, const Plan& plan, Outcome proposal, int64_t now_us, Pool& pool);

// Deletes the parts outside the outcome of a job that has ended, and its working files.
void Sweep(Store& store, const Plan& plan, Pool& pool);

}  // namespace nearjoin
