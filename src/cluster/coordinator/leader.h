// What a coordinator does while it leads: it takes the queue's jobs through their stages (see queued_job.h),
// and gives workers their orders.
//
// A Leader lasts for one epoch. The next one rebuilds all that it needs from the store and the heartbeats.
//
// - A worker is given to one job at most, so a plan may count on all of its memory.
// - Orders are whole, and are sent again until a heartbeat has their digest. So any of them may be lost.
// - A worker that is given to no job gets no orders while its last job may go on, and so keeps what it holds.
// - An error in one job's step fails only that job, unless it is a passing fault or that job is ending.
#pragma once

#include <optional>
#include <unordered_map>

#include "cluster/coordinator/client_service.h"
#include "cluster/coordinator/crews.h"
#include "cluster/coordinator/replanner.h"
#include "cluster/coordinator/table_watch.h"
#include "cluster/nodes.h"

namespace nearjoin {

class Leader {
 public:
  Leader(GuardedRuntime& runtime, const CoordinatorOptions& options, const Roster& roster,
         SecondOpinions& opinions, uint64_t epoch, std::function<void(const std::string&)> note);

  ClientService& clients() { return clients_; }
  JobQueue& queue() { return queue_; }
  // Calls the scheduler of the job that the worker is given to, if that is running.
  void WithSchedulerFor(const Address& worker, const std::function<void(Scheduler&)>& call) {
    WithSchedulerOf(crews_.JobOf(worker), call);
  }
  // As in Roster::Expire.
  double GraceFor(const Address& worker) const {
    const Scheduler* scheduler = SchedulerFor(worker);
    return scheduler != nullptr ? scheduler->GraceFor(worker) : 0;
  }
  void OnJoined(const Address& worker);
  void OnLost(const Address& worker, uint64_t incarnation);
  void OnHeartbeat(const Address& worker);
  void Tick();
  // From now on no job runs, or begins to end. One that is ending goes on.
  void Halt();

  // One that is stuck on this coordinator, or null.
  const Plan* StuckJob() const;
  // Returns who has sat out in the running jobs, or else in the last to end.
  Report DescribeJobs(ClusterStatus& status) const;

 private:
  Scheduler* SchedulerOf(const std::string& job_id) const;
  Scheduler* SchedulerFor(const Address& worker) const { return SchedulerOf(crews_.JobOf(worker)); }
  void WithSchedulerOf(const std::string& job_id, const std::function<void(Scheduler&)>& call);
  // Runs a step of one job. If that throws, the job fails and the others go on.
  void Contain(const std::string& job_id, const std::function<void()>& step);
  void DivideWorkers();
  void WatchTablesOfQueue();
  void DivideWorkersSoon();
  // Takes the job off its crew, with all that it has finished. The workers keep what they hold until another
  // job gets them.
  void Release(QueuedJob& job, QueuedJob::Stage next);
  // The one rule for a job that makes no progress.
  void Rest(QueuedJob& job);
  void Cancel(QueuedJob& job);
  void End(QueuedJob& job, Outcome proposal);
  void OnEnded(const JobStatus& ending);
  void SendOrders(const Address& worker);

  Workforce CurrentWorkforce() const;
  // Plans a job that has got the workers that it waited for, so that losing some again only delays it.
  Detached PlanAhead(QueuedJob& job);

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
  const bool alone_;
  uint64_t epoch_;
  std::function<void(const std::string&)> note_;

  bool is_halted_ = false;
  bool is_division_due_ = false;
  uint32_t skipped_ticks_ = 0;  // Since the last review, as is the next.
  bool has_fleet_changed_ = false;
  double grew_at_ = runtime_.Now();  // When a worker last joined.
  Scope scope_{runtime_};
  JobQueue queue_;
  ClientService clients_;
  const JobRunner::Context context_;
  JobRunners runners_;
  std::map<std::string, Scope> savings_;  // Of the progress of jobs that have left a crew, until they end.
  Crews crews_{roster_, queue_, runners_};
  Replanner replanner_{context_, crews_, alone_,
                       [this](QueuedJob& job) { Release(job, QueuedJob::Stage::kQueued); }};
  uint64_t sequence_ = 0;  // Of orders.
  // The digest of each worker's last orders, and when they were sent.
  std::unordered_map<Address, std::pair<uint64_t, double>> sent_;
  TableWatch tables_{
      runtime_, {.looks_at_once = 8, .pause_seconds = kTroubleSeconds, .dead_seconds = kStuckRetrySeconds}};
};

}  // namespace nearjoin
