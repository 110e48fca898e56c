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

// Whether this node finds the probe that the plan's author left in the output. If not, it must neither run
// the job nor commit it.
bool SeesOutput(Store& store, const Plan& plan);
Error UnseenOutputError(const Plan& plan);

struct CommitOptions {
  int64_t now_us = 0;
  bool is_last_try = true;  // No other coordinator is likely to do better with the output.
};

// Competes for the job's outcome, then publishes whichever won. Returns the status to store as the ending.
// An output that is out of sight or refuses for good fails the job on the last try. Before that, the status
// is RUNNING and has the fault. It throws if the records cannot be written, or on a passing fault.
JobStatus Commit(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
                 Pool& store_pool);

// Deletes the parts outside the outcome of a job that has ended, and its working files.
void DeleteLeftovers(Store& store, const Plan& plan, Pool& store_pool);

}  // namespace nearjoin
