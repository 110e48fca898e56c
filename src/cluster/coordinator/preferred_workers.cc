#include "cluster/coordinator/preferred_workers.h"

#include <algorithm>
#include <utility>

#include "cluster/timeouts.h"

namespace nearjoin {

PreferredWorkers::PreferredWorkers(Step step) : step_(std::move(step)) {
  for (const Step::Preference& preferred_worker : step_.homes()) {
    preferences_[preferred_worker.worker()] = &preferred_worker;
    most_tasks_ = std::max(most_tasks_, preferred_worker.tasks_size());
  }
}

bool PreferredWorkers::Grant(const Address& worker, Leases& leases, double now,
                             const std::function<bool(const Address&)>& can_work) {
  began_ = began_.value_or(now);
  if (!leases.next() || leases.TasksOf(worker).size() >= step_.tasks_per_worker()) return false;
  const auto grant_from = [&](const Step::Preference& preferred_worker) {
    return std::ranges::any_of(preferred_worker.tasks(),
                               [&](uint32_t task) { return leases.GrantTask(worker, task, now); });
  };
  if (const auto own = preferences_.find(worker); own != preferences_.end() && grant_from(*own->second))
    return true;
  if (now < no_orphan_until_) return false;
  for (const Step::Preference& preferred_worker : step_.homes()) {
    if (!can_work(preferred_worker.worker()) && grant_from(preferred_worker)) return true;
  }
  no_orphan_until_ = now + kTickSeconds;
  return false;
}

bool PreferredWorkers::AreKept(const Leases& leases, double now) const {
  const double rounds = std::ceil(static_cast<double>(most_tasks_) / step_.tasks_per_worker());
  return now - began_.value_or(now) < kLateTaskSeconds + 2 * rounds * leases.UsualSeconds(kFirstTaskSeconds);
}

}  // namespace nearjoin
