// Asks other nodes what they find in the store, since a coordinator alone cannot tell that it lacks a mount.
//
// One whose share is not mounted finds an empty folder on its own disk. So the state folder gets a random
// identity, and the workers say which one they find. They also say whether they see a new job's output,
// and any input that the coordinator does not.
// Before the leader refuses a job, each standby drafts it too. One that succeeds takes over.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "cluster/coordinator/guarded_runtime.h"
#include "cluster/coordinator/roster.h"
#include "cluster/coordinator/table_watch.h"
#include "cluster/scope.h"
#include "job/admission.h"
#include "job/landmark.h"

namespace nearjoin {

class SecondOpinions {
 public:
  // `take_over` says whether this standby will.
  SecondOpinions(GuardedRuntime& runtime, std::string state_url, const Roster& roster,
                 std::function<bool()> take_over)
      : runtime_(runtime),
        state_url_(std::move(state_url)),
        roster_(roster),
        take_over_(std::move(take_over)) {}

  void Receive(const Address& from, const Message& message);
  void NoteLeading() { leading_since_ = runtime_.Now(); }

  // Unless this is called, the state folder is trusted.
  Detached CheckState();
  // The folder has failed its check. One that workers have found is waited for. Any other may have been the
  // bare mount point, so what is there now gets its chance.
  void QuestionState(const Error& cause);
  // The workers have answered, and no other identity was found by more of them.
  bool may_lead() const { return has_polled_ && !is_questioned_ && !state_fault_; }
  // Workers have found this folder, now or at some earlier time. Until then it may be the wrong one.
  bool state_is_confirmed() const { return state_is_confirmed_; }
  // Says that again, after a look at whether another coordinator has had it confirmed since this one began.
  Future<bool> ReadConfirmation();
  // Whether this process began before the job had records. See job/ending_rules.h.
  bool IsWitnessOf(const std::string& job_id) const {
    return earlier_jobs_ && !earlier_jobs_->contains(job_id);
  }
  const std::optional<Error>& state_fault() const { return state_fault_; }

  // The draft is given up if `asker` has ended meanwhile, or if the workers are asked and most do not see it.
  // With no worker up, the standbys are asked instead, or by a standby the `leader`. If none answers,
  // workers that were lately lost are awaited for a while.
  Future<std::optional<Admission>> Draft(Submission submission, bool asks_workers, Life asker,
                                         std::optional<Address> leader = {});
  Future<bool> GiveUp(const Plan& draft);
  // Whether all workers that answer say that one is not there, and they are too many to be the job's bad
  // ones.
  Future<bool> NoWorkerFindsInputs(const Plan& plan);
  // Whether one of them takes over.
  Future<bool> AskStandbys(Request::Submit submit, Life asker);

  // The job has met a passing fault. A dead mount or route gives those for ever, so its paths are watched.
  void SuspectSharesOf(const JobSpec& spec);
  // One that has long failed every look, or nothing.
  std::string DeadUrl() const;

 private:
  struct Tally {
    std::optional<std::string> own_finding;  // Nothing: any will do.
    std::set<Address> answered;
    size_t same = 0;
    size_t other = 0;
    std::function<void()> wake;
  };

  // Ends when half of the voters have found the same as this node, or all have answered, or after `seconds`.
  // The voters are the living workers, unless `standbys` are given.
  Future<Tally> Poll(OpinionQuestion question, std::optional<std::string> own_finding, double seconds,
                     std::set<Address> standbys = {});
  // Throws UnsharedFolder if most workers find an input that this coordinator does not.
  Future<> RequireSharedInputs(JobSpec spec);
  Future<std::set<Address>> Standbys();
  Detached Look(Address asker, OpinionQuestion question);
  Detached TryToAdmit(Address leader, OpinionQuestion question);

  GuardedRuntime& runtime_;
  const std::string state_url_;
  const Roster& roster_;
  std::function<bool()> take_over_;
  bool has_polled_ = false;
  bool is_questioned_ = false;
  bool state_is_confirmed_ = true;
  std::optional<Error> state_fault_;
  std::optional<std::set<std::string>> earlier_jobs_;  // That the folder had when this process first read it.
  double leading_since_ = 0;
  std::map<Address, double> standbys_;  // When each was last heard.
  std::map<uint64_t, Tally> polls_;
  TableWatch suspects_{
      runtime_, {.looks_at_once = 1, .pause_seconds = kRenewSeconds, .dead_seconds = kTakeOverStuckSeconds}};
  Scope scope_{runtime_};
};

}  // namespace nearjoin
