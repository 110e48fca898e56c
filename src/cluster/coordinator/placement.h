// Decides which workers hold which rows of the base. The scheduler knows of that only through this interface.
//
// The base class places nothing, which suits a plan without blocks.
#pragma once

#include <memory>
#include <set>

#include "cluster/coordinator/churn.h"
#include "cluster/coordinator/crew.h"
#include "cluster/coordinator/task_board.h"
#include "cluster/route_log.h"

namespace nearjoin {

class Placement {
 public:
  // All of these outlive the placement.
  struct Job {
    Runtime& runtime;
    const Plan& plan;
    const Roster& roster;
    const Crew& crew;
    const Churn& churn;
    const std::function<void(const std::string&)>& note;  // An event for people.
    const std::function<bool(const Address&)>& is_given;  // Whether the job may use this worker.
  };

  // Chooses the one that the plan calls for.
  static std::unique_ptr<Placement> Of(const Job& job);
  virtual ~Placement() = default;

  // The workers that came with rows of an earlier job, and so with the broadcasts for those.
  const std::set<Address>& warm_workers() const { return warm_workers_; }
  virtual bool IsWarm() const { return false; }  // They have all the rows.

  // Of members of the crew.
  virtual void Add(const Address& /*worker*/) {}
  virtual void Remove(const Address& /*worker*/) {}
  virtual void Hear(const Address& /*worker*/) {}

  // Follows the board, before any orders go out. Returns whether the routes have changed all over.
  virtual bool Place(const TaskBoard& /*board*/) { return false; }
  // Once a tick, it may move work to other workers.
  virtual void Relieve(const TaskBoard& /*board*/, bool /*is_store_busy*/) {}
  // Gives homes to the blocks or the bundles of this step, if they are best off on the holders of their rows.
  virtual Step WithPreferences(Step step) const { return step; }

  // Whether the step's tasks wait for rows that no worker has ready.
  virtual bool HoldsUp(const Step& /*step*/) const { return false; }
  // Rows that can be loaded by now are not yet ready.
  virtual bool IsLoading(const TaskBoard& /*board*/) const { return false; }
  // For loading the rows that only this worker has ready.
  virtual double SecondsToReplace(const Address& /*worker*/) const { return 0; }
  // No row would be missed if the draining workers left.
  virtual bool IsWhole() const { return true; }

  virtual void FillOrders(const Address& /*worker*/, Orders& /*orders*/) const {}
  // The workers whose orders it has changed since the last call.
  virtual std::set<Address> TakeChanged() { return {}; }
  // Routes change in two steps. The table has the first, and the crew's changes, before the second.
  virtual void ClearRoutes(RouteChange& /*change*/) {}
  virtual void AddRoutes(const RouteTable& /*table*/, RouteChange& /*change*/) {}
  virtual void AddTo(Counters& /*counters*/) const {}

 protected:
  std::set<Address> warm_workers_;
};

}  // namespace nearjoin
