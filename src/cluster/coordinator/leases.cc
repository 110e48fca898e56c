#include "cluster/coordinator/leases.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "cluster/timeouts.h"
#include "plan/steps.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

// Until a task of the step has finished, there is only the planner's guess.
constexpr double kGuessFactor = 10;
// Tasks that are all late have a common cause, and running them twice would only add to it.
constexpr uint32_t kFinishedPerHedge = 8;
// Among so many workers for each task, a second try costs next to nothing, and a straggler is likely.
constexpr uint32_t kLargeFleet = 16;
constexpr uint32_t kTasksPerStraggler = 4;
constexpr int kCreditPerWin = 2;
constexpr int kMostDebt = 3;
constexpr uint32_t kWorkersPerCredit = 64;
constexpr double kTasksExaminedPerSecond = 100'000;

}  // namespace

Leases::Leases(Step step, uint32_t fleet, uint32_t awaited)
    : step_(std::move(step)),
      awaited_(awaited),
      hedges_stragglers_(fleet >= kLargeFleet && StaysOnItsWorker(step_) && !IsBlock(step_)),
      workers_per_task_(hedges_stragglers_ && fleet >= kLargeFleet * step_.tasks() && !step_.reads_input() &&
                                !step_.has_beside() && step_.keeping() != Step::ON_SCRATCH
                            ? 2
                            : 1),
      most_credit_(std::max<int>(kCreditPerWin, step_.tasks_per_worker() + fleet / kWorkersPerCredit)) {}

void Leases::Open(uint32_t task, size_t workers) {
  if (task < awaited_ && !IsOpen(task)) ++open_awaited_;
  Lease& lease = open_[task];
  lease.wanted = std::max({lease.wanted, workers, workers_per_task_});
  Freshen(task);
}

void Leases::Freshen(uint32_t task) {
  const Lease& lease = open_.at(task);
  const auto is_present = [&](const Address& worker) { return !absent_.contains(worker); };
  const bool is_fresh = std::cmp_less(std::ranges::count_if(lease.workers, is_present), lease.wanted);
  is_fresh ? void(fresh_.insert(task)) : void(fresh_.erase(task));
}

void Leases::SetAbsent(const Address& worker, bool is_absent) {
  if (is_absent ? !absent_.insert(worker).second : absent_.erase(worker) == 0) return;
  for (const uint32_t task : TasksOf(worker)) Freshen(task);
}

void Leases::Postpone(double seconds, double now) {
  for (const uint32_t task : leased_) {
    Lease& lease = open_.at(task);
    lease.latest_at = std::min(now, std::max(lease.latest_at, excused_until_) + seconds);
  }
}

void Leases::Give(const Address& worker, uint32_t task, double now) {
  Lease& lease = open_.at(task);
  lease.workers.insert(worker);
  lease.latest_at = now;
  if (!lease.first_at) std::tie(lease.first, lease.first_at) = std::pair(worker, now);
  Freshen(task);
  leased_.insert(task);
  tasks_of_[worker].insert(task);
  repeats_ += ++times_given_[task] > workers_per_task_ ? 1 : 0;
}

void Leases::Adopt(const Address& worker, uint32_t task, double now) {
  if (!IsOpen(task)) return;
  if (Lease& lease = open_.at(task); IsBlock(step_) && !fresh_.contains(task) && lease.first == worker &&
                                     lease.latest_at - lease.first_at.value_or(now) > now - lease.latest_at) {
    lease.first.clear();
    for (const Address& other : std::set(lease.workers)) Release(other, task);
  }
  if (!fresh_.contains(task)) return;
  times_given_.erase(task);
  Give(worker, task, now);
}

void Leases::Hedge(const Address& worker, uint32_t task, double now) {
  Lease& lease = open_.at(task);
  lease.hedger = worker;
  lease.wins_until = now + (now - lease.latest_at);
  credit_ = std::max(credit_ - 1, -kMostDebt);
  next_trial_at_ = now + std::ldexp(LateSeconds(), -credit_);
  Give(worker, task, now);
}

// If a read is late because its file is slow for everyone, a second one only makes it slower. So each hedge
// takes a credit, and one that wins earns two. With none left, trials grow rarer.
bool Leases::MayHedge(double now) const {
  return !step_.reads_input() || credit_ > 0 || now >= next_trial_at_;
}

double Leases::LateSeconds() const {
  return kLateTaskSeconds +
         latency_.Late(kFirstTaskSeconds + kGuessFactor * step_.task_seconds() * step_.tasks_per_worker());
}

std::optional<uint32_t> Leases::FindLate(const Address& worker, double now) {
  if (now < nothing_late_until_ || !MayHedge(now)) return std::nullopt;
  const double limit = LateSeconds();
  const auto is_hedged = [&](uint32_t task) { return open_.at(task).workers.size() > open_.at(task).wanted; };
  const bool may_hedge_another =
      std::cmp_less_equal(std::ranges::count_if(leased_, is_hedged), finished_ / kFinishedPerHedge);
  bool any = false;
  for (const uint32_t task : leased_) {
    const Lease& lease = open_.at(task);
    const bool late =
        now - std::max(lease.latest_at, excused_until_) >= limit * static_cast<double>(lease.workers.size());
    if (!late || !(may_hedge_another || is_hedged(task))) continue;
    if (!lease.workers.contains(worker)) return task;
    any = true;
  }
  if (!any) nothing_late_until_ = now + kBeatSeconds;
  return std::nullopt;
}

std::optional<uint32_t> Leases::FindStraggler(const Address& worker, double now) {
  if (now < no_straggler_until_ || !MayHedge(now)) return std::nullopt;
  const uint32_t end = has_done_awaited() ? step_.tasks() : awaited_;
  const std::ranges::subrange last(open_.begin(), open_.lower_bound(end));
  const size_t left = has_done_awaited() ? open_.size() : open_awaited_;
  double pause = kTickSeconds / 2;
  if (left <= std::min(end, finished_) / kTasksPerStraggler) {
    pause = std::max(pause, static_cast<double>(left) / kTasksExaminedPerSecond);
    for (const auto& [task, lease] : last) {
      if (lease.workers.size() == 1 && !lease.workers.contains(worker) &&
          now - std::max(lease.latest_at, excused_until_) >= kQuietSeconds + 2 * latency_.Usual(0))
        return task;
    }
  }
  no_straggler_until_ = now + pause;
  return std::nullopt;
}

bool Leases::GrantStraggler(const Address& worker, double now) {
  if (!hedges_stragglers_ || TasksOf(worker).size() >= step_.tasks_per_worker()) return false;
  const auto task = FindStraggler(worker, now);
  if (task) Hedge(worker, *task, now);
  return task.has_value();
}

bool Leases::Grant(const Address& worker, double now, bool may_hedge) {
  const auto fresh =
      std::ranges::find_if(fresh_, [&own = TasksOf(worker)](uint32_t task) { return !own.contains(task); });
  return fresh != fresh_.end() ? GrantTask(worker, *fresh, now) : may_hedge && GrantLate(worker, now);
}

bool Leases::GrantLate(const Address& worker, double now) {
  const auto task = TasksOf(worker).size() < step_.tasks_per_worker() ? FindLate(worker, now) : std::nullopt;
  if (task) Hedge(worker, *task, now);
  return task.has_value();
}

bool Leases::GrantTask(const Address& worker, uint32_t task, double now) {
  const std::set<uint32_t>& own = TasksOf(worker);
  if (!fresh_.contains(task) || own.size() >= width_ || own.contains(task)) return false;
  Give(worker, task, now);
  return true;
}

std::vector<Address> Leases::Finish(uint32_t task, double now, const Address& finisher) {
  const Lease lease = leased_.contains(task) ? open_.at(task) : Lease();
  Close(task);
  if (lease.workers.empty()) return {};
  ++finished_;
  if (finisher == lease.hedger && now < lease.wins_until)
    credit_ = std::clamp(credit_ + kCreditPerWin, kCreditPerWin, most_credit_);
  latency_.Add(now - std::max(lease.latest_at, excused_until_));
  return {lease.workers.begin(), lease.workers.end()};
}

void Leases::Close(uint32_t task) {
  const auto lease = open_.extract(task);
  if (!lease) return;
  if (task < awaited_) --open_awaited_;
  fresh_.erase(task);
  leased_.erase(task);
  for (const Address& worker : lease.mapped().workers) tasks_of_[worker].erase(task);
}

std::set<uint32_t> Leases::CloseAll() {
  open_.clear();
  open_awaited_ = 0;
  tasks_of_.clear();
  leased_.merge(std::exchange(fresh_, {}));
  return std::exchange(leased_, {});
}

std::set<uint32_t> Leases::Release(const Address& worker) {
  std::set<uint32_t> tasks = TasksOf(worker);
  for (const uint32_t task : tasks) Release(worker, task);
  tasks_of_.erase(worker);
  absent_.erase(worker);
  return tasks;
}

void Leases::Release(const Address& worker, uint32_t task) {
  if (tasks_of_[worker].erase(task) == 0) return;
  open_.at(task).workers.erase(worker);
  if (open_.at(task).workers.empty()) leased_.erase(task);
  Open(task);
}

const std::set<uint32_t>& Leases::TasksOf(const Address& worker) const {
  static const std::set<uint32_t> kNone;
  const auto tasks = tasks_of_.find(worker);
  return tasks == tasks_of_.end() ? kNone : tasks->second;
}

}  // namespace nearjoin
