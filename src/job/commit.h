// What is proposed as a job's outcome, and what follows its ending. job/ending.h has what lies between. Any
// number of coordinators may run any of this at once, and at any later time.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Returns the fault, if any. A passing one is thrown, unless the caller `gives_up`.
std::optional<Error> FaultOf(const std::function<void()>& call, bool gives_up = false);

// The part of a job's status that follows from its plan.
JobStatus StatusOf(const Plan& plan);
// The task may have found that the join runs exactly after all.
void NoteMethod(const Receipt& receipt, Report& report);

Outcome Failed(JobStatus status, const Failure& failure);
Outcome Cancelled(JobStatus status);

// A proposal to commit, from one receipt for each task, in order. It adds their rows to the report.
Outcome Success(const Plan& plan, std::span<const Receipt> receipts, JobStatus status);

// Whether this node finds the marker that the plan's author left in the output. If not, it must neither run
// the job nor commit it.
bool SeesOutput(Store& store, const Plan& plan);
Error UnseenOutputError(const Plan& plan);
// Whether the job's table has its marker, but not the version that it pinned, as in the middle of a restore.
// The rest of the log may then show the job as committed.
bool AwaitsLog(Store& store, const Plan& plan);
Error ShortLogError(const Plan& plan);

// Deletes the unused parts of a job that has ended, and its working files.
void DeleteLeftovers(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending);
// Its two halves. The second takes the job off the queue.
void FreeRoom(Store& store, const Plan& plan, Pool& store_pool, const JobStatus& ending);
void Dequeue(Store& store, const Plan& plan, Pool& store_pool);
// Whether its command gave it an id, by which a retry finds it.
bool IsNamed(const Plan& plan);
// Of a file's job without a cluster that has no ending, and whose marker lies among its records.
bool HasLostItsMarker(Store& store, const Plan& plan);
// Whether a stored plan stands for no job, since it came after the records of its id were deleted. Only the
// file can prove that, by naming a run of that id which is over. See job/admission.h.
bool IsForgotten(Store& store, const Plan& plan, Pool& store_pool);
// DeleteLeftovers for each earlier job without a cluster that ended and did not get that far. No leader
// would.
void FinishEndedJobs(Store& store, const Plan& next, Pool& store_pool);

}  // namespace nearjoin
