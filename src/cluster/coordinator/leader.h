// What a coordinator does while it leads: it accepts jobs, runs them one at a time, and ends them.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "cluster/coordinator/scheduler.h"
#include "cluster/nodes.h"

namespace nearjoin {

class Leader {
 public:
  Leader(Runtime& runtime, const CoordinatorOptions& options, const Roster& roster, uint64_t epoch,
         std::function<void(const std::string&)> note);

  void OnRequest(const Address& client, const Request& request);
  void OnJoined(const Address& worker);
  void OnLost(const Address& worker, uint64_t incarnation);
  void OnHeartbeat(const Address& worker);
  void Tick();
  void set_in_doubt(bool in_doubt) { in_doubt_ = in_doubt; }

  void DescribeJobs(ClusterStatus& status) const;

 private:
  struct Caller {
    Address client;
    uint64_t number = 0;
  };

  struct Job {
    std::shared_ptr<const Plan> plan;
    bool ending = false;
    std::optional<JobStatus> last_status;  // Its figures, while it ends.
    std::string store_fault;               // The latest to hold up its ending.
    std::map<uint64_t, Caller> watchers;
  };

  void Submit(const Caller& caller, const Request::Submit& submit);
  void WithJob(const Caller& caller, const std::string& job_id, const std::function<void(Job&)>& action);
  void Watch(const Caller& caller, Job& job, double seconds);
  void Answer(const Caller& caller, const JobStatus& status);
  void Refuse(const Caller& caller, const Error& error);

  void PollQueue();
  Job& Enqueue(Plan plan);
  void RunNext();
  void CheckRunning();
  void End(Job& job, Outcome proposal);
  // Whether `error` only holds up the job's ending, in which case its status shows it.
  bool Delays(const Plan& plan, const Error& error);
  void AwaitWorkers(const std::shared_ptr<const Plan>& plan, const JobStatus& status, double deadline);
  void Ended(const std::shared_ptr<const Plan>& plan, const JobStatus& status);
  void SendOrders(const Address& worker);
  JobStatus StatusOf(const Job& job) const;
  const JobStatus* FindEnded(const std::string& job_id) const;

  Runtime& runtime_;
  const CoordinatorOptions& options_;
  const Roster& roster_;
  uint64_t epoch_;
  bool in_doubt_ = false;
  std::function<void(const std::string&)> note_;

  std::map<std::string, Job> jobs_;                       // Accepted, and not ended.
  std::map<std::string, std::vector<Caller>> admitting_;  // By request.
  std::deque<JobStatus> ended_;
  std::string running_;  // Empty between jobs.
  std::optional<Scheduler> scheduler_;
  bool knows_queue_;
  int64_t latest_submitted_us_ = 0;
  uint64_t sequence_ = 0;  // Of orders, and of watchers.
  Scope scope_;
};

}  // namespace nearjoin
