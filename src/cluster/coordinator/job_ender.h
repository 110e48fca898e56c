// Ends jobs. It decides and publishes the outcome, stores the ending, tells the clients, and deletes what is
// left. No client hears an ending before it is stored, however long the store refuses it.
#pragma once

#include <functional>
#include <memory>

#include "cluster/coordinator/job_queue.h"
#include "cluster/coordinator/roster.h"
#include "cluster/scope.h"

namespace nearjoin {

class JobEnder {
 public:
  // A coordinator that is `alone` has nobody to hand a stuck job to, and its process exits on the news.
  JobEnder(Runtime& runtime, JobQueue& queue, const Roster& roster, bool alone,
           std::function<void(const JobStatus&)> on_ended);

  // The job must not be ending already.
  void End(QueuedJob& job, Outcome proposal);
  // Whether a fault of the job's output should now fail it, rather than wait for another coordinator.
  bool IsLastTry(const QueuedJob& job) const;

 private:
  using SharedPlan = std::shared_ptr<const Plan>;

  void TryCommit(QueuedJob& job, const std::shared_ptr<const Outcome>& proposal, double began);
  void StoreEnding(QueuedJob& job, const JobStatus& status);
  void TryAgain(QueuedJob& job, const Error& cause, std::function<void()> step);
  void Finish(const SharedPlan& plan, const JobStatus& ending);
  void AwaitWorkers(const SharedPlan& plan, double deadline, const std::function<void()>& next);
  void CleanUp(const SharedPlan& plan, const std::function<void()>& next);

  Runtime& runtime_;
  JobQueue& queue_;
  const Roster& roster_;
  const bool alone_;
  std::function<void(const JobStatus&)> on_ended_;
  Scope scope_;
};

}  // namespace nearjoin
