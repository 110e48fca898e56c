// Accepts a job: it takes its turn in its output, and its request is stored. Only then does anything show it.
//
// A try first pins the inputs and the output, and writes its marker into the output. It is then a draft.
// Storing its plan under the job's id accepts it. A draft that is refused or beaten is deleted.
//
// - The plan is stored by put-if-absent, so one id is one job however many tries race. The others get that
//   job, or a refusal if their options differ.
// - A file's job without a cluster deletes its plan once the footer names it, so one of the two always holds
//   its id. The footer outranks the plan. It is read after each plan that is found or stored, and again for
//   the write that replaces it. If it names another run of that id, the plan is no job, and is deleted.
// - The marker comes before the plan, so later jobs see the turn of each accepted one, and `clean` spares it.
// - An id has the turn of its first command. Until the plan has that, the leader's record of a try or the
//   client's note does. A command without an id takes up an interrupted job only if no turn lies between,
//   and raises its turn.
// - A write that failed may still land. So a refusal or a cancel that could race with a draft first takes the
//   id, with a job that has ended. See Forestall.
#pragma once

#include <functional>

#include "base/error.h"
#include "base/pool.h"
#include "plan/plan.pb.h"
#include "planner/planner.h"
#include "store/store.h"

namespace nearjoin {

struct Submission {
  // If empty, an interrupted job with the same options and inputs is resumed, or else a new one starts.
  std::string job_id;
  JobSpec spec;
  std::string state_url;
  std::vector<Machine> machines;  // One for each live worker.
  int64_t submitted_us = 0;       // When the client first asked, by this node's clock.
  uint64_t nonce = 0;             // Random.
  std::optional<Experience> experience;
  bool opens_at_once = false;           // However many files there are.
  std::function<int64_t()> age_us;      // How long ago the client first asked. See job/turn.h.
  uint32_t min_workers = 0;             // With fewer machines, the job is accepted without a layout.
  const Plan* earlier_draft = nullptr;  // Of this command, whose turn holds.
  size_t other_jobs = 0;                // That are submitted and have not ended.
  std::string landmark = {};            // See job/landmark.h.
  int64_t head_start_us = 0;            // The part of its age that an earlier command has passed on.
};

// Whether a submit and a later one may share an id, and the refusal of the second if they may not.
bool IsSameJob(const JobSpec& one, const JobSpec& other);
Error UsedIdError(const std::string& job_id);
// Bytes that such submits have in common.
std::string EssenceOf(const JobSpec& spec);

// Refuses at once a job that would wait for workers in vain. Writes nothing. Returns the turn of the last job
// that wrote those rows.
int64_t CheckOutput(Store& store, const Submission& submission, Pool& store_pool);

struct Admission {
  Plan plan;                        // The earlier one, if the job was submitted before.
  std::optional<JobStatus> ending;  // If that job has ended.
  bool is_new = false;              // This call stored the plan.
  bool is_draft = false;            // The plan is not stored yet.
  bool is_shelved = false;          // It has no ending, and is not in the queue.
};

// Empty if there are no machines and none are awaited, and the job is new or goes on without a cluster. A job
// that is refused leaves nothing behind.
std::optional<Admission> Admit(Store& store, const Submission& submission, Pool& store_pool);

// The two halves of Admit. A draft has written its marker into the output, and must be accepted or deleted.
std::optional<Admission> Draft(Store& store, Submission submission, Pool& store_pool);
// After a passing fault its request may still land, so a repeat refuses nothing but a clash of ids.
Admission Accept(Store& store, const Plan& draft, Pool& store_pool, bool is_repeat = false);

// Records that lie with their output must all be written to the folder that has the marker, even if it moves.
std::shared_ptr<Store> HoldRecords(Store& store, const Plan& plan);

// Workers have written to such an output, so it is no bare mount point.
bool HoldsAResult(const Plan& draft);

// Ends a job as cancelled before it is accepted, by taking its id with a plan that has nothing to run. If an
// acceptance comes first, this returns that job.
Admission Forestall(Store& store, const Submission& submission);

// What a leader knows of other tries at a job's id, without a look at the output.
struct OtherTries {
  bool are_possible = false;
  bool has_namesake = false;  // A command with other options is being admitted, and must not lose its id.
  bool inputs_are_gone =
      false;  // The workers say so. Otherwise those that a draft has seen may only be unmounted here.
};

struct Forestalling {
  std::optional<Admission> winner;  // Empty if there is no draft, and the id stays free.
  bool is_provisional = false;      // The refusal may not hold for that draft, so it cannot be told yet.
};

// Before a refusal is told. If an earlier try has left a draft, its plan may still land, so this takes the id
// in the same way, for a job that has failed.
Forestalling ForestallDrafts(Store& store, const Submission& submission, const Error& refusal,
                             OtherTries tries = {});
void DeleteForestalledDrafts(Store& store, Plan ended);

// Finds the job with this id. Unless it has ended, it is queued again, because its submit may have stopped
// half way. But one that has an outcome was taken off the queue, and a client that `only_looks` leaves it so.
std::optional<Admission> Readmit(Store& store, const std::string& state_url, const std::string& job_id,
                                 bool only_looks = false);

}  // namespace nearjoin
