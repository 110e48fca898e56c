#include "cluster/coordinator/leases.h"

#include <algorithm>

namespace nearjoin {
namespace {

constexpr double kLateFactor = 2;
constexpr double kLateSeconds = 2;
// Until a task of the step has finished, there is only the planner's guess, and stripes may be loading.
constexpr double kGuessFactor = 10;
constexpr double kGuessSeconds = 10;
constexpr double kRecheckSeconds = 0.2;

}  // namespace

Leases::Leases(const Step& step, std::set<uint32_t> unfinished)
    : step_(step), fresh_(std::move(unfinished)) {}

void Leases::Give(const Address& worker, uint32_t task, double now) {
  fresh_.erase(task);
  Lease& lease = leased_[task];
  lease.workers.insert(worker);
  lease.latest_at = now;
  tasks_of_[worker].insert(task);
}

void Leases::Adopt(const Address& worker, uint32_t task, double now) {
  if (!fresh_.contains(task)) return;
  Give(worker, task, now);
  given_.insert(task);
}

void Leases::NoteTrouble(const Address& worker, bool in_trouble) {
  if (in_trouble) {
    in_trouble_.insert(worker);
  } else {
    in_trouble_.erase(worker);
  }
}

std::optional<uint32_t> Leases::FindLate(const Address& worker, double now) {
  const auto in_trouble = [&](const Address& other) { return in_trouble_.contains(other); };
  const bool sound = !in_trouble(worker);
  if (now < nothing_late_until_[sound]) return std::nullopt;
  double limit = usual_seconds_
                     ? kLateSeconds + kLateFactor * *usual_seconds_
                     : kGuessSeconds + kGuessFactor * step_.task_seconds() * step_.tasks_per_worker();
  // A sound worker gets the first chance.
  if (!sound) limit *= 2;
  bool any = false;
  for (const auto& [task, lease] : leased_) {
    const bool stuck = sound && std::ranges::all_of(lease.workers, in_trouble);
    if (!stuck && now - lease.latest_at < limit * static_cast<double>(lease.workers.size())) continue;
    if (!lease.workers.contains(worker)) return task;
    any = true;
  }
  if (!any) nothing_late_until_[sound] = now + kRecheckSeconds;
  return std::nullopt;
}

bool Leases::Grant(const Address& worker, double now) {
  if (tasks_of_[worker].size() >= step_.tasks_per_worker()) return false;
  const auto task = fresh_.empty() ? FindLate(worker, now) : *fresh_.begin();
  if (!task) return false;
  Give(worker, *task, now);
  repeats_ += given_.insert(*task).second ? 0 : 1;
  return true;
}

std::vector<Address> Leases::Finish(uint32_t task, double now) {
  fresh_.erase(task);
  const auto lease = leased_.extract(task);
  if (!lease) return {};
  const double seconds = now - lease.mapped().latest_at;
  usual_seconds_ = usual_seconds_.value_or(seconds) + (seconds - usual_seconds_.value_or(seconds)) / 8;
  for (const Address& worker : lease.mapped().workers) tasks_of_[worker].erase(task);
  return {lease.mapped().workers.begin(), lease.mapped().workers.end()};
}

std::set<uint32_t> Leases::Release(const Address& worker) {
  std::set<uint32_t> tasks = std::exchange(tasks_of_[worker], {});
  for (const uint32_t task : tasks) {
    leased_[task].workers.erase(worker);
    if (!leased_[task].workers.empty()) continue;
    leased_.erase(task);
    fresh_.insert(task);
  }
  return tasks;
}

}  // namespace nearjoin
