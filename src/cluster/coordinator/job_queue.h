// The jobs that the leader knows of, from their acceptance until they have ended and passed into the history.
//
// The queue in the store is the true one. This follows it, since another leader may accept or decide jobs
// too. A job ends in steps that are each safe to repeat: its verdict is carried out, its ending is stored,
// its leftovers are deleted, the history gets it, and it leaves the store's queue.
//
// - Nobody hears an ending before it is stored, so no later leader can tell another.
// - The job leaves the store's queue last, so the next leader finds and finishes whatever this one did not.
//   The exception is a cancelled job whose ending is unknown: see Shelve.
#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/note_keeper.h"
#include "cluster/coordinator/queued_job.h"
#include "cluster/coordinator/roster.h"
#include "cluster/nodes.h"
#include "cluster/scope.h"
#include "job/ending.h"

namespace nearjoin {

class JobQueue {
 public:
  struct Hooks {
    std::function<void(QueuedJob&, const Outcome&)> on_decided;  // By some other leader.
    std::function<void(const JobStatus&)> on_ended;
    std::function<void(const std::string&)> note;
    std::function<Future<bool>(const Plan&)> inputs_are_gone;  // The workers say so.
    std::function<bool(const std::string& job_id)> is_witness;
  };

  // A coordinator that is `alone` has no rival, nobody to hand a stuck job to, and exits when its job ends.
  JobQueue(Runtime& runtime, const CoordinatorOptions& options, const Roster& roster, Hooks hooks);

  const std::string& state_url() const { return state_url_; }
  // False until it has seen the store's queue.
  bool is_known() const { return is_known_; }
  // It has read the queue and the history, or met a fault that `status` should show.
  bool has_looked() const { return (is_known_ || is_unreadable_) && has_tried_history_; }
  const std::map<std::string, QueuedJob>& jobs() const { return jobs_; }
  std::map<std::string, QueuedJob>& jobs() { return jobs_; }

  QueuedJob& Add(Plan plan);
  NoteKeeper& notes() { return notes_; }
  QueuedJob* Find(const std::string& job_id);
  const JobStatus* FindEnded(const std::string& job_id) const;
  // The store has only the run with this turn under the id, or none. The records of others have been cleaned
  // up.
  void ForgetOtherRuns(const std::string& job_id, std::optional<int64_t> submitted_us);
  // Whether a job with this id is in the queue, or has lately ended.
  bool Knows(const std::string& job_id) const;
  bool AwaitsWorkers(const QueuedJob& job) const;
  bool WorkersAreAt(const Plan& plan) const;

  // Decides and publishes the outcome, stores the ending, tells the watchers, and deletes what is left.
  // Nobody hears an ending before it is stored, however long the store refuses it. A job that must make
  // its parts again is queued instead.
  Detached End(QueuedJob& job, Outcome proposal);
  // Takes a job whose ending is unknown off the queue, until a client asks about it again.
  Future<> Shelve(std::string job_id);
  void NoteFault(QueuedJob& job, const Error& fault);
  // For longer than a standby needs to take over.
  bool HasLongBeenStuck(const QueuedJob& job) const;
  // Whether a lasting fault at the job's start should now fail it.
  bool IsLastTry(const QueuedJob& job) const;

  // The history is kept in the store too, so that the next leader has it.
  const History& history() const { return history_; }
  void Remember(const JobStatus& job);
  // Waits until the stored history has all that was remembered, or the store turns it down, but no longer
  // than a client may be kept.
  Future<> AwaitHistory();
  void Learn(const Plan& plan, const Report& report);
  // What new jobs are planned with.
  std::optional<Experience> CurrentExperience() const;

 private:
  // Keeps looking for the jobs of earlier leaders, and for what a rival accepts or decides.
  Detached FollowStore();
  // The jobs that a rival may have decided: all that run, and in turn a few of the others.
  std::vector<std::string> JobsToLookAt();
  Detached FollowLinksOf(std::shared_ptr<const Plan> plan);
  Detached KeepHistory();
  Future<> SaveHistory(History history);
  Future<JobStatus> Commit(QueuedJob& job, std::shared_ptr<const Outcome> proposal, Scope& scope);
  Future<CommitOptions> OptionsFor(const QueuedJob& job, const Outcome& proposal, Scope& scope);
  void NoteUnknown(QueuedJob& job, const Error& fault) const;
  Future<> AwaitNextTry(const QueuedJob& job, Scope& scope);
  // An ending that `may_be_told` already, by an earlier leader, is not held back for the clean-up.
  Detached Finish(std::shared_ptr<const Plan> plan, JobStatus ending, bool may_be_told);
  Future<bool> CleanUp(std::function<void(Store&, const Plan&, Pool&)> step,
                       std::shared_ptr<const Plan> plan);
  Detached SweepLateWrites(std::string job_id);
  void Close(const JobStatus& ending);

  Runtime& runtime_;
  const std::string state_url_;
  const Roster& roster_;
  const bool alone_;
  const std::string link_;
  Hooks hooks_;
  bool is_known_ = alone_;
  bool is_unreadable_ = false;
  bool has_tried_history_ = alone_;
  double state_answered_at_ = -std::numeric_limits<double>::infinity();
  std::map<std::string, QueuedJob> jobs_;
  std::set<std::string> closed_;          // They have ended, but the store's queue still has them.
  std::set<std::string> closed_lately_;   // Since the last look at the store began.
  std::string looked_at_;                 // The last of the waiting jobs to have had its turn.
  std::map<std::string, Scope> commits_;  // Of the jobs that are ending.
  std::deque<JobStatus> ended_;
  History history_;
  Future<>::Promise on_history_;
  std::vector<Future<>::Promise> on_history_saved_;
  std::vector<Future<>::Promise> on_history_refused_;
  bool is_history_refused_ = false;
  NoteKeeper notes_{runtime_};
  Scope scope_{runtime_};
};

}  // namespace nearjoin
