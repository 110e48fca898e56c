// What a coordinator does while it leads: it runs the queue's jobs one at a time, and gives workers their
// orders.
#pragma once

#include <optional>

#include "cluster/coordinator/client_service.h"
#include "cluster/coordinator/scheduler.h"
#include "cluster/nodes.h"
#include "job/replanning.h"

namespace nearjoin {

class Leader {
 public:
  Leader(GuardedRuntime& runtime, const CoordinatorOptions& options, const Roster& roster,
         SecondOpinions& opinions, uint64_t epoch, std::function<void(const std::string&)> note);

  ClientService& clients() { return clients_; }
  JobQueue& queue() { return queue_; }
  std::optional<Scheduler>& scheduler() { return scheduler_; }
  void OnLost(const Address& worker, uint64_t incarnation);
  void OnHeartbeat(const Address& worker);
  void Tick();
  // From now on no job runs, or begins to end. One that is ending goes on.
  void Halt();

  // The probe of a job that is stuck on this coordinator, or nothing.
  std::string WantedProbe() const;
  // Returns the report of the running job, or else of the last to end.
  Report DescribeJobs(ClusterStatus& status) const;

 private:
  void RunNext();
  Detached Start(QueuedJob& job, bool is_just_opened);
  // Plans a job that has got the workers that it waited for, so that losing some again only delays it.
  Detached PlanAhead(QueuedJob& job);
  Workforce CurrentWorkforce() const;
  void SetAside(QueuedJob& job, const Error& cause);
  // Takes the job off the workers, which keep what they hold until another one starts.
  void Interrupt(QueuedJob& job);
  // Lets others pass a job that is running, and that the store keeps from getting on.
  void WatchStall(QueuedJob& job);
  // Why the running job has long made no progress, if the store is the cause. Call it once a tick.
  std::string CauseOfStall(QueuedJob& job);
  void WatchShortage(QueuedJob& job);
  Detached Replan(QueuedJob& job);
  void OnProposal();
  void OnUnseenOutput();
  void Cancel(QueuedJob& job);
  void End(QueuedJob& job, Outcome proposal);
  void OnEnded(const JobStatus& ending);
  void SendOrders(const Address& worker);

  // The jobs that go before one in the queue.
  struct Ahead {
    int jobs = 0;
    double seconds = 0;
  };
  void Count(const QueuedJob& job, Ahead& ahead) const;
  JobStatus StatusOf(const QueuedJob& job) const;
  JobStatus StatusBehind(const Ahead& ahead, const QueuedJob& job) const;

  GuardedRuntime& runtime_;
  const Roster& roster_;
  SecondOpinions& opinions_;
  const bool alone_;
  uint64_t epoch_;
  std::function<void(const std::string&)> note_;

  std::string running_;  // The job that is starting, scoring or ending. Empty between jobs.
  bool is_halted_ = false;
  uint32_t workers_ = 0;  // At the last tick.
  double grew_at_ = runtime_.Now();
  JobQueue queue_;
  ClientService clients_;
  std::optional<Scope> starting_;
  // For how long the running job has waited for the store alone, since its progress was at that value.
  struct Stall {
    double seconds = 0;
    double progress = 0;
  };
  Stall stall_;
  bool is_replanning_ = false;
  std::optional<Scheduler> scheduler_;
  uint64_t sequence_ = 0;                                // Of orders.
  std::map<Address, std::pair<uint64_t, double>> sent_;  // The digest of each worker's last orders, and when.
  Scope scope_{runtime_};
};

}  // namespace nearjoin
