// The jobs that the leader knows of, from their acceptance until they have ended and passed into the history.
#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/roster.h"
#include "cluster/scope.h"

namespace nearjoin {

// A job's wait for workers that can run its plan.
struct Shortage {
  double since = 0;
  double progress = 0;
  // Of the latest look at whether to plan the job again.
  double looked_at = 0;
  uint32_t workers = 0;
  // Those among which it gave way. Only its crew knew which of them were of no use to it.
  std::set<uint64_t> incarnations;
};

struct QueuedJob {
  const std::string& id() const { return plan->job_id(); }
  // The lower goes first.
  auto place() const { return std::pair(-int64_t{plan->schedule().priority()}, plan->submitted_us()); }
  bool gives_way() const { return stuck_since || is_held_up; }
  bool is_behind() const { return gives_way() && passed_seconds < patience * kBehindSeconds; }
  bool has_just_tried(double now) const { return gives_way() && now - tried_at < patience * kBehindSeconds; }
  void ForgetFaults();

  std::shared_ptr<const Plan> plan;
  JobStatus figures;         // The last known figures, which are reported while the job has no scheduler.
  bool is_new = false;       // This leader has only just stored its plan, so there is nothing to read first.
  uint32_t min_workers = 0;  // That it waits for, while its plan has no steps. A retry may lower it.
  bool is_being_planned = false;
  bool is_ending = false;
  bool is_cancelled = false;  // A client has asked for that.
  bool has_seen_output = false;
  bool reads_base = false;  // To commit, the leader must see whether the base is empty.
  std::string store_fault;  // The latest fault that held it up.
  // Set while a lasting fault holds it up. Other jobs then go first, and another coordinator may take over.
  std::optional<double> stuck_since;
  std::optional<double> faulty_since;
  // Its passing faults go on although the state folder answers. Jobs for other outputs then go first.
  bool is_held_up = false;
  double tried_at = 0;
  // For how long jobs that go well have run since then. Failing ones do not count, or a few could take all
  // turns.
  double passed_seconds = 0;
  // Doubles whenever it is taken off the workers for the store, which may only be slow. So it ends some time.
  double patience = 1;
  double asked_workers_at = 0;              // Whether they see its output.
  std::optional<Shortage> shortage;         // All other jobs go first.
  std::vector<Future<>::Promise> watchers;  // Of its ending.
};

class JobQueue {
 public:
  struct Hooks {
    std::function<std::string()> running;                        // The id of that job, if any.
    std::function<void(QueuedJob&, const Outcome&)> on_decided;  // By some other leader.
    std::function<void(const JobStatus&)> on_ended;
    std::function<void(const std::string&)> note;
    std::function<Future<bool>(const Plan&)> inputs_are_gone;  // The workers say so.
  };

  // A coordinator that is `alone` has no rival, nobody to hand a stuck job to, and exits when its job ends.
  JobQueue(Runtime& runtime, std::string state_url, const Roster& roster, bool alone, Hooks hooks);

  const std::string& state_url() const { return state_url_; }
  // False until it has seen the store's queue.
  bool is_known() const { return is_known_; }
  const std::map<std::string, QueuedJob>& jobs() const { return jobs_; }
  std::map<std::string, QueuedJob>& jobs() { return jobs_; }

  QueuedJob& Add(Plan plan);
  QueuedJob* Find(const std::string& job_id);
  const JobStatus* FindEnded(const std::string& job_id) const;
  // Whether a job with this id is in the queue, or has lately ended.
  bool Knows(const std::string& job_id) const;
  // The first job in line that is not stuck, or else a stuck one that is due for another try, or else one
  // that lacks workers. One that workers are at goes on, whatever its priority.
  QueuedJob* Next();
  bool AwaitsWorkers(const QueuedJob& job) const;
  bool WorkersAreAt(const Plan& plan) const;

  // Decides and publishes the outcome, stores the ending, tells the watchers, and deletes what is left.
  // Nobody hears an ending before it is stored, however long the store refuses it.
  Detached End(QueuedJob& job, Outcome proposal);
  void NoteFault(QueuedJob& job, const Error& fault);
  // Whether a fault of the job's output should now fail it, rather than wait for another coordinator.
  bool IsLastTry(const QueuedJob& job) const;

  // The jobs whose output this leader has seen, or one before it that told it so. Their records were not
  // restored since, so a cancel that is stored there has not come after a commit.
  WholeRuns whole_runs() const;
  void Inherit(const WholeRuns& runs) { inherited_.insert(runs.run_ids().begin(), runs.run_ids().end()); }

  // The history is kept in the store too, so that the next leader has it.
  const History& history() const { return history_; }
  void Remember(const JobStatus& job);
  void Learn(const Plan& plan, const Report& report);
  // What new jobs are planned with.
  std::optional<Experience> CurrentExperience() const;

 private:
  // Keeps looking for the jobs of earlier leaders, and for what a rival accepts or decides.
  Detached FollowStore();
  Detached KeepHistory();
  Future<JobStatus> Commit(QueuedJob& job, std::shared_ptr<const Outcome> proposal);
  Detached Finish(std::shared_ptr<const Plan> plan, JobStatus ending);
  // Whether a cancel should no longer wait for the output.
  bool GivesUp(const QueuedJob& job) const;
  bool HasWholeRecords(const QueuedJob& job) const;
  void Close(const JobStatus& ending);

  Runtime& runtime_;
  const std::string state_url_;
  const Roster& roster_;
  const bool alone_;
  Hooks hooks_;
  bool is_known_ = alone_;
  double state_answered_at_ = -std::numeric_limits<double>::infinity();
  std::map<std::string, QueuedJob> jobs_;
  std::set<std::string> closed_;  // They have ended, but the store's queue still has them.
  std::set<std::string> inherited_;
  std::deque<JobStatus> ended_;
  History history_;
  Future<>::Promise on_history_;
  std::vector<Future<>::Promise> on_history_saved_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
