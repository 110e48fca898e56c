// Drives one job through its steps: leases tasks, places stripes, and collects receipts.
//
// It never sees a vector or a tile. All that it knows can be rebuilt from the store and from heartbeats.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "cluster/coordinator/leases.h"
#include "cluster/coordinator/meter.h"
#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/roster.h"
#include "cluster/scope.h"
#include "cluster/task_id.h"

namespace nearjoin {

class Scheduler {
 public:
  struct Hooks {
    std::function<void(const Address&)> send_orders;
    std::function<void(const std::string&)> note;  // An event for people.
  };

  // The plan and the roster outlive it. It calls no hook before its first Tick.
  Scheduler(Runtime& runtime, const Plan& plan, const Roster& roster, const std::vector<Receipt>& resumed,
            Hooks hooks);

  void OnJoined(const Address& worker);
  void OnLost(const Address& worker, uint64_t incarnation);
  void OnHeartbeat(const Address& worker);
  void Tick();

  void FillOrders(const Address& worker, Orders& orders);
  JobStatus Status() const;
  // Set once every task has a receipt, or the job has failed.
  const std::optional<Outcome>& proposal() const { return proposal_; }

 private:
  // The workers that vanished while on one task.
  struct Victims {
    std::set<uint64_t> incarnations;
    double next_counts_at = 0;
  };

  const Step& step() const { return plan_.steps(static_cast<int>(step_)); }
  // What the worker says about this job.
  const Heartbeat& HeartbeatOf(const Address& worker) const;
  bool Fits(const Address& worker) const;
  void Collect(const FinishedTask& finished);
  void EnterStep();
  void Adopt(const Address& worker);
  void Dispatch();
  void SaveProgress();
  void Fail(const Failure& failure);

  Runtime& runtime_;
  const Plan& plan_;
  const Roster& roster_;
  Hooks hooks_;
  Meter meter_;
  std::map<TaskId, Receipt> receipts_;
  uint32_t step_ = 0;
  std::optional<Leases> leases_;
  std::optional<Placement> placement_;
  std::set<Address> workers_;
  std::set<Address> changed_;  // Their orders differ from the last ones sent.
  std::map<TaskId, Victims> victims_;
  std::set<Address> cut_off_;  // Those that have been reported.
  std::string trouble_;
  double trouble_at_ = 0;
  Progress unsaved_;
  bool saving_ = false;
  std::optional<Outcome> proposal_;
  Scope scope_;
};

}  // namespace nearjoin
