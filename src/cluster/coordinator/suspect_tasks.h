// Finds out whether a task or a machine is at fault, when workers die on a task or fail at it.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/crew.h"

namespace nearjoin {

class SuspectTasks {
 public:
  static constexpr size_t kMostVictims = 10;

  struct Setbacks {
    std::set<uint64_t> victims;  // By incarnation.
    Address last_victim;
    double first_death_at = 0;
    double next_counts_at = 0;
    double excluded_turnover = 0;  // From before its first death, and from its own deaths.
  };

  // Call this for each member that dies, before NoteDeath for its tasks.
  void NoteTurnover(const std::vector<TaskId>& its_tasks, size_t survivors) {
    const double share = 1.0 / static_cast<double>(survivors + 1);
    barren_turnover_ += share;
    for (const TaskId task : its_tasks)
      tasks_.try_emplace(task, Setbacks{.excluded_turnover = turnover_}).first->second.excluded_turnover +=
          share;
    turnover_ += share;
  }
  // The job has got further, or a worker has died that took no part. So it is not the job that kills them
  // all.
  void Acquit() { barren_turnover_ = 0; }
  // Churn looks just like a job whose every task kills. Only the fate of a worker that stays out can tell.
  bool WantsWitness() const { return barren_turnover_ >= 1; }

  // Returns true once the task has taken too many workers with it. A machine that crashes by itself must not
  // be mistaken for many, so a process that began after the first death counts only if all the crew's did.
  bool NoteDeath(TaskId task, const Address& worker, uint64_t incarnation, const Crew& crew, double now) {
    Setbacks& setbacks = tasks_[task];
    if (setbacks.victims.empty()) setbacks.first_death_at = now;
    const auto is_veteran = [&](const Address& each) {
      return crew.UpSince(each) <= setbacks.first_death_at;
    };
    const bool is_another = worker != setbacks.last_victim || crew.planned() == 1;
    if (now < setbacks.next_counts_at || !is_another ||
        (!is_veteran(worker) && std::ranges::any_of(crew.members(), is_veteran)))
      return false;
    // When many vanish at once, a task passes through several that are not yet known to be gone.
    setbacks.next_counts_at = now + kPingSeconds;
    setbacks.last_victim = worker;
    setbacks.victims.insert(incarnation);
    // How many of its workers would have died since the first, at the rate of the others.
    const double turnover = turnover_ - setbacks.excluded_turnover;
    const double by_chance = barren_turnover_ < kMostVictims ? kFarMore * turnover : 0;
    return static_cast<double>(setbacks.victims.size()) >= kMostVictims + by_chance;
  }

  // The process was only paused or cut off, so no task killed it.
  void NoteAlive(uint64_t incarnation) {
    for (auto& [task, setbacks] : tasks_) setbacks.victims.erase(incarnation);
  }

  // Returns how many workers should try the task now. Doubling reaches a verdict in a few rounds.
  size_t NoteFailure(TaskId task) { return ++failures_[task] + 1; }
  void Clear(TaskId task) {
    tasks_.erase(task);
    failures_.erase(task);
  }
  const std::map<TaskId, size_t>& failures() const { return failures_; }

 private:
  static constexpr double kFarMore = 4;

  double barren_turnover_ = 0;  // How often the whole crew has been replaced since the last acquittal.
  double turnover_ = 0;         // How often it has been since the start.
  std::map<TaskId, Setbacks> tasks_;
  std::map<TaskId, size_t> failures_;
};

}  // namespace nearjoin
