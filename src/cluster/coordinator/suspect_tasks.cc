#include "cluster/coordinator/suspect_tasks.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr size_t kMaxVictims = 10;

}  // namespace

std::optional<Error> SuspectTasks::NoteDeath(TaskId task, const Address& worker, uint64_t incarnation,
                                             double now, double apart_seconds) {
  Victims& victims = victims_[task];
  // When many vanish at once, a task passes through several that are not yet known to be gone.
  if (now < victims.next_counts_at) return std::nullopt;
  victims.next_counts_at = now + apart_seconds;
  if (victims.by_incarnation.empty()) victims.first_at = now;
  victims.by_incarnation[incarnation] = worker;

  const auto addresses = victims.by_incarnation | std::views::values;
  const size_t machines = std::set<Address>(addresses.begin(), addresses.end()).size();
  const size_t workers = plan_.fleet().workers();
  const size_t too_many_machines = std::min({kMaxVictims, workers, std::max<size_t>(2, workers / 4 + 1)});
  if (victims.by_incarnation.size() < kMaxVictims || machines < too_many_machines) return std::nullopt;
  return Error(
      ErrorKind::kUnavailable,
      std::format("{} workers died while {}, each with task {} of step {}", victims.by_incarnation.size(),
                  StepAt(plan_, task.step).activity(), task.index, task.step),
      "see their logs; if they ran out of memory, lower their --memory");
}

void SuspectTasks::NoteAlive(uint64_t incarnation) {
  for (Victims& victims : victims_ | std::views::values) victims.by_incarnation.erase(incarnation);
}

void SuspectTasks::Clear(TaskId task) {
  victims_.erase(task);
  failures_.erase(task);
}

std::optional<double> SuspectTasks::FirstDeathAt(TaskId task) const {
  const auto victims = victims_.find(task);
  if (victims == victims_.end() || victims->second.by_incarnation.size() < 2) return std::nullopt;
  return victims->second.first_at;
}

}  // namespace nearjoin
