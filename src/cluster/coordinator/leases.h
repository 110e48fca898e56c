// Who works on which task of one step.
//
// An open task is fresh while it has fewer workers than it wants, not counting absent ones, and leased while
// it has any. A lease ends when the task is finished or closed, or when its worker declines it or leaves.
//
// A lease is no lock, and has no term. A late task gets a second worker and keeps the first, and a worker
// that is taken for lost may go on. That is safe because every attempt leads to the same result, and names
// its parts uniquely. So the times here decide only how much work is done twice.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "cluster/latency.h"
#include "cluster/runtime.h"

namespace nearjoin {

class Leases {
 public:
  // `fleet` counts the planned workers. A later step waits for just the first `awaited` tasks.
  explicit Leases(Step step, uint32_t fleet = 1, uint32_t awaited = 0);

  // Makes the task one to be done, by that many workers at once. The first receipt ends it for all.
  void Open(uint32_t task, size_t workers = 1);
  // Takes over a task that the worker is running already. A block's first owner gets it back once, if it is
  // still ahead of those that have it now.
  void Adopt(const Address& worker, uint32_t task, double now);
  // An absent worker keeps its tasks, but others get them too.
  void SetAbsent(const Address& worker, bool is_absent);
  // Gives the worker one more task, if it has room: a fresh one, or else one that is late elsewhere.
  bool Grant(const Address& worker, double now, bool may_hedge = true);
  bool GrantLate(const Address& worker, double now);
  // Grants a task that a large fleet waits for: one of the last few, if it is at all late.
  bool GrantStraggler(const Address& worker, double now);
  // Grants just this task, if it is fresh.
  bool GrantTask(const Address& worker, uint32_t task, double now);
  // From now on a worker takes fresh tasks until it has so many.
  void set_width(uint32_t tasks) { width_ = tasks; }
  // The tasks are waiting for something that they all need, so none is late so far.
  void Excuse(double now) { excused_until_ = now; }
  // So many of the last seconds make no task late.
  void Postpone(double seconds, double now);
  // Returns the workers that had it.
  std::vector<Address> Finish(uint32_t task, double now, const Address& finisher = {});
  // Takes the task from its workers. It is not to be done until it is opened again.
  void Close(uint32_t task);
  // Returns the tasks that were open.
  std::set<uint32_t> CloseAll();
  // Returns the tasks that the worker had.
  std::set<uint32_t> Release(const Address& worker);
  // Does nothing unless the worker has the task.
  void Release(const Address& worker, uint32_t task);

  const std::set<uint32_t>& TasksOf(const Address& worker) const;
  bool IsOpen(uint32_t task) const { return open_.contains(task); }
  bool has_finished_some() const { return open_.size() < step_.tasks(); }
  bool done() const { return open_.empty(); }
  bool has_done_awaited() const { return open_.empty() || open_.begin()->first >= awaited_; }
  bool nearly_done() const { return open_.size() <= step_.tasks() / 32; }
  // The task that Grant gives next, unless it is one that is late.
  std::optional<uint32_t> next() const {
    return fresh_.empty() ? std::nullopt : std::optional(*fresh_.begin());
  }
  double FreshPerLeased() const {
    return static_cast<double>(fresh_.size()) / std::max<double>(leased_.size(), 1);
  }
  // The highest of the `count` lowest tasks that have a worker.
  uint32_t LastOfOldest(size_t count) const {
    const auto oldest = static_cast<ptrdiff_t>(std::min(count, leased_.size()));
    return oldest == 0 ? 0 : *std::next(leased_.begin(), oldest - 1);
  }
  double UsualSeconds(double guess) const { return latency_.Usual(guess); }
  // How often a task was leased again, beyond the workers that it has from the start.
  uint32_t repeats() const { return repeats_; }

 private:
  struct Lease {
    std::set<Address> workers;
    size_t wanted = 1;
    Address first;
    std::optional<double> first_at;
    double latest_at = 0;
    Address hedger;         // The latest.
    double wins_until = 0;  // It is then twice as quick as the one before.
  };

  void Freshen(uint32_t task);
  void Give(const Address& worker, uint32_t task, double now);
  void Hedge(const Address& worker, uint32_t task, double now);
  bool MayHedge(double now) const;
  double LateSeconds() const;
  std::optional<uint32_t> FindLate(const Address& worker, double now);
  std::optional<uint32_t> FindStraggler(const Address& worker, double now);

  Step step_;
  uint32_t width_ = step_.tasks_per_worker();
  uint32_t awaited_;
  bool hedges_stragglers_;
  size_t workers_per_task_;
  int most_credit_;
  int credit_ = most_credit_;  // For hedges of reads.
  double next_trial_at_ = 0;
  std::map<uint32_t, Lease> open_;
  size_t open_awaited_ = 0;
  std::set<uint32_t> fresh_;   // Tasks that have fewer workers than they want.
  std::set<uint32_t> leased_;  // Tasks that have at least one worker.
  std::map<uint32_t, size_t> times_given_;
  std::unordered_map<Address, std::set<uint32_t>> tasks_of_;
  std::set<Address> absent_;
  Latency latency_;
  uint32_t finished_ = 0;
  double excused_until_ = 0;
  double nothing_late_until_ = 0;
  double no_straggler_until_ = 0;
  uint32_t repeats_ = 0;
};

}  // namespace nearjoin
