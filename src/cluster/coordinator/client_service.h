// Answers the requests that only a leader can: to submit, watch and cancel jobs.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/job_queue.h"
#include "cluster/coordinator/second_opinions.h"

namespace nearjoin {

class ClientService {
 public:
  struct Hooks {
    std::function<JobStatus(const QueuedJob&)> status_of;
    std::function<void(QueuedJob&)> cancel;
    std::function<void()> on_queued;
    std::function<void()> prove_lead;  // Asks the store, off the loop, and throws if it cannot.
  };

  ClientService(GuardedRuntime& runtime, JobQueue& queue, const Roster& roster, SecondOpinions& opinions,
                bool has_predecessor, Hooks hooks)
      : runtime_(runtime),
        queue_(queue),
        roster_(roster),
        opinions_(opinions),
        hooks_(std::move(hooks)),
        knows_submits_at_(runtime.Now() + (has_predecessor ? kResubmitSeconds : 0)) {}

  Detached OnRequest(Address client, Request request);
  // The jobs that wait for workers before they are planned.
  std::vector<JobStatus> WaitingJobs() const;
  // Whether a job that goes before it has got the workers that it waited for, and is about to be accepted.
  bool ExpectsJobBefore(const Plan& next) const;

 private:
  using Caller = std::pair<Address, uint64_t>;  // With the number of its request.

  // A submit that has not been accepted or refused. A client repeats one that takes long.
  struct Pending {
    Request::Submit submit;
    // When the client first asked any coordinator, by the wall clock and by the steady one.
    int64_t asked_us = 0;
    double asked_at = 0;
    int64_t after_us = 0;  // See Submission.
    std::vector<Caller> callers;
    std::set<Address> clients;  // All that have asked.
    std::string fault;          // The latest passing one that it has met without its client.
    bool is_waiting = false;
    std::optional<double> waited_until;  // Once it has waited, it holds its id as a stored plan does.
    bool is_overtaken = false;           // A cancel or another submit has given its id a plan.
    bool is_abandoned = false;           // Its client has stopped asking while it waited for workers.
  };

  // A job that this leader has told a client of.
  struct Acknowledged {
    std::string out;
    int64_t submitted_us = 0;
    double at = 0;
  };

  // Tries again after a passing fault if there is no client to do so: for as long as one would, or without
  // limit if the job was told to wait for workers.
  Future<Response> AdmitPatiently(Pending& pending);
  Future<Response> Admit(Pending& pending);
  void NoteAcknowledged(const JobStatus& job);
  // Gives every pending submit of this job the time and the schedule of its earliest command.
  void KeepFirstAsking(Pending first);
  // One clock orders its own events, however fast it runs.
  int64_t LastPlaceBefore(const Pending& pending) const;
  Future<Admission> Draft(Pending& pending);
  Future<> WaitForWorkers(Pending& pending);
  // Whether a job with other options waits, or has waited, under this submit's id.
  bool IsIdHeld(const Request::Submit& submit) const;
  void Overtake(const std::string& job_id);
  // Why the job cannot be planned yet. Empty if it can.
  std::string WhyWait(const Request::Submit& submit) const;
  Response Waiting(const Pending& pending) const;
  // The job in the queue, or nothing if it has ended.
  QueuedJob* Enqueue(Admission& admission);
  Future<JobStatus> Cancel(Request::Cancel cancel);
  Future<JobStatus> Watch(std::string job_id, double seconds, bool cancels);
  void Send(const std::vector<Caller>& callers, const Response& response);

  GuardedRuntime& runtime_;
  JobQueue& queue_;
  const Roster& roster_;
  SecondOpinions& opinions_;
  Hooks hooks_;
  const double knows_submits_at_;  // Those that waited on the leader before it have been repeated by then.
  std::map<std::string, Pending> pending_;  // By request.
  std::deque<Acknowledged> acknowledged_;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
