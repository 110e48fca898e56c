#include "cluster/coordinator/task_homes.h"

#include <algorithm>
#include <utility>

#include "cluster/timeouts.h"

namespace nearjoin {

TaskHomes::TaskHomes(Step step) : step_(std::move(step)) {
  for (const Step::Home& home : step_.homes()) {
    homes_[home.worker()] = &home;
    most_tasks_ = std::max(most_tasks_, home.tasks_size());
  }
}

bool TaskHomes::Grant(const Address& worker, Leases& leases, double now,
                      const std::function<bool(const Address&)>& can_work) {
  began_ = began_.value_or(now);
  if (!leases.next() || leases.TasksOf(worker).size() >= step_.tasks_per_worker()) return false;
  const auto grant_from = [&](const Step::Home& home) {
    return std::ranges::any_of(home.tasks(),
                               [&](uint32_t task) { return leases.GrantTask(worker, task, now); });
  };
  if (const auto own = homes_.find(worker); own != homes_.end() && grant_from(*own->second)) return true;
  if (now < no_orphan_until_) return false;
  for (const Step::Home& home : step_.homes()) {
    if (!can_work(home.worker()) && grant_from(home)) return true;
  }
  no_orphan_until_ = now + kTickSeconds;
  return false;
}

bool TaskHomes::AreKept(const Leases& leases, double now) const {
  const double rounds = std::ceil(static_cast<double>(most_tasks_) / step_.tasks_per_worker());
  return now - began_.value_or(now) < kLateTaskSeconds + 2 * rounds * leases.UsualSeconds(kFirstTaskSeconds);
}

}  // namespace nearjoin
