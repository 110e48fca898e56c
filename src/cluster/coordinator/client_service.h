// Answers the requests that only a leader can: to submit, watch and cancel jobs. A client repeats a request
// until it has an answer, perhaps to another leader.
//
// A submit is pending until it is accepted, refused, or told to try again. job/admission.h has its records.
//
// - A client hears of an acceptance only once the job is in the store.
// - A refusal is final, so it is told only after the store has shown that there is no later leader.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/input_summer.h"
#include "cluster/coordinator/job_queue.h"
#include "cluster/coordinator/second_opinions.h"

namespace nearjoin {

class ClientService {
 public:
  struct Hooks {
    std::function<JobStatus(const QueuedJob&)> status_of;
    std::function<void(QueuedJob&)> cancel;
    std::function<void(QueuedJob&, Outcome)> end;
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
        took_over_at_(has_predecessor ? std::optional(runtime.Now()) : std::nullopt),
        knows_submits_at_(runtime.Now() + (has_predecessor ? kTakeOverSeconds : 0)) {}

  Detached OnRequest(Address client, Request request);
  // The state folder may be a bare mount point. No job may then run, since its ending would be stored there.
  bool MayLackShares() const;

 private:
  using Caller = std::pair<Address, uint64_t>;  // With the number of its request.

  enum class Purpose : uint8_t { kToLook, kToFollow, kToCancel };

  // A submit that has not been accepted or refused. A client repeats one that takes long.
  struct Pending {
    Request::Submit submit;
    // When its first command began, by the wall clock and by the steady one.
    int64_t asked_us = 0;
    double asked_at = 0;
    std::vector<Caller> callers;
    // Of a cancel and a refusal, the first to come decides.
    enum class Fate : uint8_t { kOpen, kCancelled, kRefused } fate = Fate::kOpen;
  };

  Future<JobStatus> Admit(const Pending& pending);
  Future<Admission> DraftAndAccept(const Pending& pending);
  // Throws the refusal, unless an earlier try may still have the job accepted. The store then decides.
  Future<Admission> Refuse(const Pending& pending, Error refusal);
  void WithdrawNotes(const Plan& draft);
  void NoteForestalled(const Admission& winner);
  // Of the commands that wait for this job's acceptance, the one that began first.
  Pending FirstCommand(Pending one) const;
  // Of a command that is told to try again, and may give up. Its retry may come from anywhere, to any leader.
  Detached KeepPlace(Pending command);
  Future<Admission> Draft(const Pending& pending);
  Future<Admission> Accept(Plan draft);
  bool IsWaiting(const Plan& plan);
  bool MayPass(const Error& error) const;
  // Why this leader takes no new job like this one at present.
  std::optional<Error> Obstacle(const Request::Submit& submit) const;
  // The job in the queue, or nothing if it has ended.
  QueuedJob* Enqueue(Admission& admission);
  Future<JobStatus> Cancel(Request::Cancel cancel);
  Future<JobStatus> Watch(std::string job_id, double seconds, Purpose purpose);
  void Send(const std::vector<Caller>& callers, const Response& response);

  GuardedRuntime& runtime_;
  JobQueue& queue_;
  const Roster& roster_;
  SecondOpinions& opinions_;
  Hooks hooks_;
  const std::optional<double> took_over_at_;
  const double knows_submits_at_;  // Those that waited on the leader before it have been repeated by then.
  std::map<std::string, Pending> pending_;       // By request.
  std::multimap<std::string, Pending> put_off_;  // Lately, by job id.
  std::set<std::string> unsettled_;              // The ids under which a plan of this leader may yet land.
  InputSummer summer_{runtime_, std::bind_front(&ClientService::IsWaiting, this)};
  Scope scope_{runtime_};
};

}  // namespace nearjoin
