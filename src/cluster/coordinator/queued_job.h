// What the leader knows of one accepted job.
//
// The Leader gives a queued or resting job a crew, and its JobRunner takes it from starting to running. The
// Leader queues it again if it loses all its workers to another job or gets a revision, and lets it rest if
// it makes no progress. The JobQueue ends it.
//
// - A job has a JobRunner exactly while it is starting or running.
// - It keeps its receipts when it leaves its crew, and they count again under the same plan.
// - It ends once, and gets no workers after that, unless it must make its parts again. The stage is not
// stored: a new leader finds each job as
//   queued, and learns from its records whether it was ending.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/rests.h"
#include "cluster/future.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// A job's wait for workers that can run its plan.
struct Shortage {
  double since = 0;
  double progress = 0;
  double looked_at = 0;       // For whether to plan the job again.
  bool needs_ailing = false;  // It did not fit on the sound workers.
  std::string misfit;         // What it needs, if it has no plan yet.
};

// The workers that have been up for some time.
struct SteadyFleet {
  double workers = 0;
  double since = 0;
  uint32_t weighed = 0;  // For so many of them, a new plan has been weighed.
};

struct QueuedJob {
  enum class Stage : uint8_t {
    kQueued,    // Until it gets a crew. It is so again if a more urgent job takes all of that.
    kStarting,  // It has a crew, while the leader reads its records and plans it. Also after its opening.
    kRunning,   // A scheduler leases its tasks.
    kResting,   // It made no progress, and gave its crew back. Like kQueued, but for a while it goes last.
    kEnding,    // From any stage. It has no crew.
  };

  const std::string& id() const { return plan->job_id(); }
  // The lower goes first.
  auto place() const { return std::pair(-int64_t{plan->schedule().priority()}, plan->submitted_us()); }
  // Also resets the figures to what the plan predicts.
  void Adopt(std::shared_ptr<const Plan> next);
  bool has_crew() const { return stage == Stage::kStarting || stage == Stage::kRunning; }
  bool is_ending() const { return stage == Stage::kEnding; }
  bool waits_for_store() const { return stuck_since || is_held_up; }
  void ForgetFaults() {
    store_fault.clear();
    stuck_since.reset();
    faulty_since.reset();
    is_held_up = false;
    is_unknown = false;
  }

  std::shared_ptr<const Plan> plan;
  std::shared_ptr<const Plan> next_plan;  // This leader's revision, until the job starts with it.
  std::string real_out;                // As in its plan, which an earlier release may have made without that.
  std::optional<double> planned_work;  // The seconds that it would take on one worker, if that can be told.
  Stage stage = Stage::kQueued;
  JobStatus figures;                 // The last known ones, which are reported while it is not running.
  std::optional<Progress> finished;  // When it last left its crew. The store may lack some of that.
  std::vector<Future<>::Promise> watchers;  // Of its ending.
  bool is_new = false;  // This leader has only just stored its plan, so there is nothing to read first.
  bool is_taken_over = false;  // From an earlier leader.
  bool was_running = false;    // Under that one, and it has not left a crew since.
  bool is_own = false;         // This leader has accepted it.
  // Workers came with its plan. A restore stops every node, so its records have all that was decided since.
  bool came_running = false;
  bool has_lost_output = false;        // Another has come in its place.
  bool runs_again = false;             // It has proposed to commit, but lacks its parts or its real plan.
  std::optional<double> cancelled_at;  // By a client.
  double watched_at = 0;
  bool has_ending = false;  // This leader has stored it, and is about to tell it.

  // Its workers.
  uint32_t min_workers = 0;  // That it waits for, while its plan has no steps. A retry may lower it.
  bool is_being_planned = false;
  size_t useless_workers = 0;  // Of its latest crew, so it needs as many more.
  std::optional<Shortage> shortage;
  SteadyFleet fleet;

  Rests rest;

  // Its faults with the store.
  bool has_seen_output = false;
  std::string store_fault;  // The latest.
  std::optional<double> faulty_since;
  std::optional<double>
      stuck_since;          // Set while the fault is a lasting one. Another coordinator may then take over.
  bool is_held_up = false;  // Its passing faults go on although the state folder answers.
  bool has_dead_table = false;  // It waits in the queue, and a try would only be held up as another job is.
  bool is_unknown = false;      // Nothing proves how it ends, and waiting has not helped.
};

}  // namespace nearjoin
