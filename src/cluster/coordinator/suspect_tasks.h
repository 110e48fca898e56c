// Finds out whether a task or a machine is at fault, when workers die on a task or fail at it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/runtime.h"
#include "cluster/task_id.h"

namespace nearjoin {

class SuspectTasks {
 public:
  explicit SuspectTasks(const Plan& plan) : plan_(plan) {}

  // Returns why the job must fail, once the task has taken too many workers with it.
  // Deaths less than `apart_seconds` after another do not count.
  std::optional<Error> NoteDeath(TaskId task, const Address& worker, uint64_t incarnation, double now,
                                 double apart_seconds);
  // The process was only paused or cut off, so no task killed it.
  void NoteAlive(uint64_t incarnation);
  // Returns how many workers should try the task now. Doubling reaches a verdict in a few rounds.
  size_t NoteFailure(TaskId task) { return ++failures_[task] + 1; }
  bool HasFailed(TaskId task) const { return failures_.contains(task); }
  void Clear(TaskId task);

  // Set for a task on which several workers have died. The task then goes to a worker that has been up since
  // before this time, if there is one, so that one crashing machine is not mistaken for many.
  std::optional<double> FirstDeathAt(TaskId task) const;

 private:
  struct Victims {
    std::map<uint64_t, Address> by_incarnation;
    double first_at = 0;
    double next_counts_at = 0;
  };

  const Plan& plan_;
  std::map<TaskId, Victims> victims_;
  std::map<TaskId, size_t> failures_;
};

}  // namespace nearjoin
