// Drives one job through its steps: leases tasks, and collects receipts. Its Placement sees to the base. It
// never sees a vector or a tile. All that it knows can be rebuilt from the store and from heartbeats.
//
// It leases tasks until the board is done, and then has every part read back. Tasks whose parts are missing
// or damaged are leased again. It ends with one proposal, to commit or to fail.
//
// - It takes receipts only from heartbeats about this very plan, so no other plan's late work can count.
// - It proposes a commit only if the parts of all receipts were found sound, and their sums hold.
// - A receipt with a refusal or an amendment never counts, so a later leader learns the same.
// - Receipts are saved every few seconds. One that is lost with its leader costs only time.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/coordinator/churn.h"
#include "cluster/coordinator/crew.h"
#include "cluster/coordinator/grace.h"
#include "cluster/coordinator/lineup.h"
#include "cluster/coordinator/meter.h"
#include "cluster/coordinator/motion.h"
#include "cluster/coordinator/part_checks.h"
#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/preferred_workers.h"
#include "cluster/coordinator/route_book.h"
#include "cluster/coordinator/spent_answers.h"
#include "cluster/coordinator/store_budget.h"
#include "cluster/coordinator/suspect_tasks.h"
#include "cluster/coordinator/task_board.h"
#include "cluster/scope.h"
#include "job/commit.h"

namespace nearjoin {

class Scheduler {
 public:
  struct Hooks {
    std::function<void(const Address&)> send_orders;
    std::function<void(const std::string&)> note;  // An event for people.
    // Each of these may destroy the scheduler.
    std::function<void()> on_proposal;
    std::function<void()> on_unseen_output;
    // Whether the job may use this worker.
    std::function<bool(const Address&)> is_given = [](const Address& /*worker*/) { return true; };
    std::function<bool()> is_being_planned = [] { return false; };
  };

  // The plan and the roster outlive it. It sends no orders before its first Tick.
  Scheduler(Runtime& runtime, const Plan& plan, const Roster& roster, const Progress& resumed, Hooks hooks);

  void OnJoined(const Address& worker);
  void OnLost(const Address& worker, uint64_t incarnation);
  void OnHeartbeat(const Address& worker);
  void OnOpinion(const Address& worker, const OpinionAnswer& answer) {
    if (part_checks_) part_checks_->Hear(worker, answer);
  }
  void Tick();

  // As in Roster::Expire.
  double GraceFor(const Address& worker) const {
    return crew_.members().contains(worker) ? grace_.ForWorker(worker, runtime_.Now()) : 0;
  }
  RouteLog& routes() { return routes_.log(); }
  void FillOrders(const Address& worker, Orders& orders);
  JobStatus Status() const;
  Progress Finished() const;
  // The call that stores what the store may lack of that. It may outlive the scheduler.
  std::function<void()> Saving(bool gives_way) const;
  const Crew& crew() const { return crew_; }
  // Its own or a worker's, with the store. Empty if there is none.
  std::string RecentTrouble() const {
    return runtime_.Now() - trouble_at_ < kReportedSeconds ? trouble_ : "";
  }
  // Empty unless the job does nothing but wait for the store. Silence is of calls that have not failed.
  std::string Obstacle(bool counts_silence) const;
  double SecondsLeft() const { return meter_.SecondsLeft(); }
  bool LacksWorkers() const { return !proposal_ && !board_.done() && crew_.IsShort(); }
  std::vector<Machine> SoundMachines() const { return crew_.SoundMachines(); }
  // Set once every task has a receipt whose parts are in the store, or the job has failed.
  const std::optional<Outcome>& proposal() const { return proposal_; }
  // Set once a task has shown that the job must begin again with this.
  const std::optional<Amendment>& amendment() const { return amendment_; }

 private:
  const Heartbeat& HeartbeatOf(const Address& worker) const { return crew_.HeartbeatOf(worker); }

  void ReviewCrew();
  void Enlist(const Address& worker);
  std::vector<TaskId> Discharge(const Address& worker);
  void ChangeRole(const Address& worker);  // See Crew::Changes.
  void Hear(const Address& worker);
  // It was asked to stop, its tasks are done, and others hold its rows.
  bool MayLeave(const Address& worker) const;
  void Collect(const Address& worker, const FinishedTask& finished);
  void HearProducts(const Address& worker);
  void Blame(const Address& worker, const Error& error);

  void AwaitAbsent();
  void Dispatch();
  void Place();
  void Relieve();
  void RelieveReaders();
  void Widen(uint32_t number);
  bool Grant(const Address& worker);
  bool GrantInStep(const Address& worker, uint32_t number, bool may_hedge);
  std::vector<TaskId> Trials() const;
  bool GrantWithoutRoom(const Address& worker, uint32_t step);
  uint32_t ReadsOf(const Address& worker) const;
  // Stores the new receipts and the report every few seconds and after each pass, for the next leader.
  Detached SaveProgress();
  Detached CheckParts();
  void ShareChecks();
  void Propose(Outcome outcome);
  void Fail(const Failure& failure) { Propose(Failed(Status(), failure)); }

  Runtime& runtime_;
  const Plan& plan_;
  const Roster& roster_;
  Hooks hooks_;
  Report earlier_report_;
  Meter meter_;
  const double began_ = runtime_.Now();
  const double predicted_seconds_ = Forecast(plan_).SecondsLeft();
  Motion motion_;
  Crew crew_;
  Churn churn_{plan_};
  const std::unique_ptr<Placement> placement_;
  TaskBoard board_;
  Grace grace_{plan_, board_, *placement_, meter_, runtime_.Now()};
  std::map<Address, double> only_serves_since_;
  SpentAnswers spent_answers_{runtime_, plan_, board_, {hooks_.is_being_planned, [this] { Tick(); }}};
  StoreBudget budget_;
  SuspectTasks suspects_;
  Lineup lineup_;
  std::map<uint32_t, PreferredWorkers> preferred_;  // By step.
  RouteBook routes_;
  Progress unsaved_;
  uint32_t steps_to_save_ = 0;  // Up to the last finished one that saves answers.
  uint32_t saved_steps_ = 0;
  std::function<void()> end_pause_;  // Set during the pause between two savings.
  std::set<Address> changed_;        // Their orders may differ from the last ones sent.
  std::map<TaskId, Address> writers_;
  bool crew_is_stale_ = false;
  double postponed_until_ = 0;  // While a worker is silent, that explains what is late.
  bool are_most_idle_ = false;
  double whole_at_ = runtime_.Now();         // When the blocks last waited for no rows.
  std::map<Address, double> swamped_since_;  // It is empty if more than a few are swamped.
  std::set<Address> laggards_;
  double lag_due_at_ = 0;
  std::set<uint32_t> announced_steps_;
  std::string trouble_;
  double trouble_at_ = 0;
  std::optional<PartChecks> part_checks_;
  std::optional<Outcome> proposal_;
  std::optional<Amendment> amendment_;
  Scope scope_;
};

}  // namespace nearjoin
