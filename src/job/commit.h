// How a job ends. Any number of coordinators may run any of this at once, and at any later time.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// The part of a job's status that follows from its plan.
JobStatus StatusOf(const Plan& plan);

Outcome Failed(JobStatus status, const Failure& failure);

// A proposal to commit, from one receipt for each task, in order. It adds their rows to the report.
Outcome Success(const Plan& plan, std::span<const Receipt> receipts, JobStatus status);

// Whether this node finds the marker that the plan's author left in the output. If not, it must neither run
// the job nor commit it.
bool SeesOutput(Store& store, const Plan& plan);
Error UnseenOutputError(const Plan& plan);
// Whether the job's table has its marker, but not the version that it pinned, as in the middle of a restore.
// The rest of the log may then show the job as committed.
bool AwaitsLog(Store& store, const Plan& plan);
// After the write that publishes a job, which went to this node's own disk if the share was away just then.
// Throws unless the marker is in sight, and `is_there` holds after that.
void RequireOnShare(Store& store, const Plan& plan, const std::function<bool()>& is_there);

struct CommitOptions {
  int64_t now_us = 0;
  bool is_last_try = true;  // No other coordinator is likely to do better with the output.
  // A client has cancelled the job, which this leader has seen unpublished, and the output's faults go on.
  // Then even passing ones are not waited out.
  bool gives_up = false;
  // An input that this node does not find may be there for others. It then fails no job, even on the last
  // try.
  bool may_lack_inputs = false;
  // An earlier try could not withdraw the job. Records that lie in the output may be out of sight with it.
  bool may_have_landed = false;
  // On the last try, such a job no longer waits for an output that is gone, unless it may be published there.
  bool is_cancelled = false;
  // So an output on S3 that this node finds empty is not just one of another store.
  bool no_worker_finds_marker = false;
};

// What is settled about a job that may have run before: its stored outcome or, if that is lost, the word of
// its output. Either can be proposed to Commit.
std::optional<Outcome> FindOutcome(Store& store, const Plan& plan, Pool& store_pool);

// Proposes the job's outcome, then publishes whichever proposal won, and returns the status to store as the
// ending. A job that the output shows is COMMITTED, whatever is proposed or recorded.
// If the output cannot be seen or keeps refusing writes, or a base that may be empty cannot be read, the
// status is RUNNING and names the fault. On the last try it is FAILED, but only if the job can no longer be
// published. Throws if the records cannot be written, or if the store is unavailable.
JobStatus Commit(Store& store, const Plan& plan, const Outcome& proposal, const CommitOptions& options,
                 Pool& store_pool);

// Deletes the unused parts of a job that has ended, and its working files.
void DeleteLeftovers(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending = {});
// Its two halves. The second takes the job off the queue.
void FreeRoom(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending = {});
void Dequeue(Store& store, const Plan& plan, Pool& store_pool);
// Whether the job keeps no records once it has ended, and has lost its marker. A late write may bring back
// its plan, which then stands for no job.
bool IsForgotten(Store& store, const Plan& plan);
// DeleteLeftovers for each earlier job without a cluster that ended and did not get that far. No leader
// would.
void FinishEndedJobs(Store& store, const Plan& next, Pool& store_pool);

}  // namespace nearjoin
