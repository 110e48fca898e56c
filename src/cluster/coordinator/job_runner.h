// One job's time with a crew: it starts the job, runs its scheduler, and sees whether it gets on.
#pragma once

#include "cluster/coordinator/job_queue.h"
#include "cluster/coordinator/scheduler.h"
#include "cluster/coordinator/second_opinions.h"
#include "job/replanning.h"

namespace nearjoin {

class JobRunner {
 public:
  // What all of a leader's runners share.
  struct Context {
    GuardedRuntime& runtime;
    const Roster& roster;
    SecondOpinions& opinions;
    JobQueue& queue;
    std::function<void(const std::string&)> note;
    std::function<void(const Address&)> send_orders;
    std::function<bool(const QueuedJob&, const Address&)> is_given;
    std::function<Workforce()> workforce;
    // Each of these destroys the runner.
    std::function<void(QueuedJob&, Outcome)> end;
    std::function<void(QueuedJob&)> rest;
    std::function<void(const std::string& job_id, const std::function<void()>&)> contain;  // If that throws.
  };

  JobRunner(const Context& context, QueuedJob& job)
      : context_(context), job_(job), runtime_(context.runtime, std::bind_front(context.contain, job.id())) {}

  Detached Start(bool is_just_opened = false);
  QueuedJob& job() const { return job_; }
  // Null while the job is starting.
  Scheduler* scheduler() const { return scheduler_.get(); }

  // Whether the job has long made no progress, for the store or for lack of workers. `seconds` are since the
  // last call.
  bool IsStalled(double seconds);
  bool goes_well() const { return !job_.faulty_since && !job_.shortage && stall_.seconds == 0; }
  bool may_be_held_up() const { return stall_.seconds > kTakeOverStuckSeconds; }

 private:
  void AwaitOutput(const Error& fault);
  void OnStartFault(const Error& fault);
  void AwaitOtherWorkers(const std::optional<Error>& misfit);
  void OnProposal();
  void OnUnseenOutput();
  bool IsStalledByStore(double seconds);
  bool IsStalledByShortage();

  const Context& context_;
  QueuedJob& job_;
  GuardedRuntime runtime_;
  // For how long it has waited for the store alone, since its progress was at that value.
  struct Stall {
    double seconds = 0;
    double progress = 0;
  };
  Stall stall_;
  std::unique_ptr<Scheduler> scheduler_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
