// Leases each task of a step to its preferred worker (Step::Preference), for as long as that is worth waiting
// for.
#pragma once

#include <functional>
#include <optional>
#include <unordered_map>

#include "cluster/coordinator/leases.h"

namespace nearjoin {

class PreferredWorkers {
 public:
  explicit PreferredWorkers(Step step);
  PreferredWorkers(const PreferredWorkers&) = delete;

  // Gives the worker a task of its own, or else one of a preferred worker that cannot work.
  bool Grant(const Address& worker, Leases& leases, double now,
             const std::function<bool(const Address&)>& can_work);
  // Whether the tasks that are left still wait for their preferred workers. A slow preferred worker soon has
  // to share them.
  bool AreKept(const Leases& leases, double now) const;

 private:
  const Step step_;
  std::unordered_map<Address, const Step::Preference*> preferences_;
  int most_tasks_ = 0;
  std::optional<double> began_;
  double no_orphan_until_ = 0;
};

}  // namespace nearjoin
