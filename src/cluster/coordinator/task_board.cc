#include "cluster/coordinator/task_board.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/timeouts.h"
#include "plan/heritage.h"
#include "plan/steps.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

// A worker lags if it has so many times the mean of the waiting tasks, and a few more.
constexpr double kLagFactor = 1.5;
constexpr double kLagSlack = 2;

}  // namespace

TaskBoard::TaskBoard(const Plan& plan, bool is_warm, std::map<TaskId, Receipt> resumed)
    : plan_(plan), receipts_(std::move(resumed)) {
  for (const Receipt& receipt : InheritedReceipts(plan)) receipts_[TaskId::Of(receipt.task())] = receipt;
  for (const Step& step : plan.steps()) {
    const auto number = static_cast<uint32_t>(leases_.size());
    Leases& leases =
        leases_.emplace_back(step, plan.fleet().workers(), KindOf(plan, step.kind()).early_tasks(plan));
    needed_.push_back(step.urgency() == Step::ALWAYS || (step.urgency() == Step::UNLESS_WARM && !is_warm));
    for (uint32_t index = 0; index < step.tasks(); ++index) {
      if (needed_.back() && !receipts_.contains({number, index})) {
        leases.Open(index);
      } else {
        perhaps_lost_[number].insert(index);
      }
    }
  }
  finished_.resize(leases_.size());
  stalled_.resize(leases_.size());
  Refresh();
}

void TaskBoard::Refresh() {
  for (auto& [step, tasks] : put_off_) {
    if (!leases_[step].done()) continue;
    for (const TaskId task : std::exchange(tasks, {})) leases_[task.step].Open(task.index);
  }
  open_steps_.clear();
  active_.clear();
  std::optional<uint32_t> pass;
  for (uint32_t number = 0; number < leases_.size(); ++number) {
    const Step& step = StepAt(plan_, number);
    if (step.has_needed_until() && leases_[step.needed_until()].done())
      perhaps_lost_[number].merge(leases_[number].CloseAll());
    const bool may_start =
        std::ranges::all_of(step.after(), [&](uint32_t earlier) { return finished_[earlier]; });
    stalled_[number] = std::ranges::any_of(
        step.after(), [&](uint32_t earlier) { return stalled_[earlier] || !leases_[earlier].done(); });
    if (leases_[number].done()) {
      finished_[number] = finished_[number] || may_start;
      continue;
    }
    open_steps_.push_back(number);
    if (!pass && step.has_pass()) {
      pass = step.pass();
      pass_step_ = number;
    }
    if (may_start && (!step.has_pass() || step.pass() == pass)) active_.push_back(number);
  }
  // After the last block the stripes stay, for the next job.
  if (pass) pass_ = pass;
  if (!done()) return;
  for (uint32_t number = 0; number < leases_.size(); ++number) {
    const Step& step = StepAt(plan_, number);
    for (uint32_t index = 0; step.urgency() == Step::UNLESS_REPORTED && index < step.tasks(); ++index) {
      if (receipts_.contains({number, index})) continue;
      leases_[number].Open(index);
      finished_[number] = false;
    }
  }
  if (!done()) Refresh();
}

uint32_t TaskBoard::repeats() const {
  uint32_t repeats = 0;
  for (const Leases& leases : leases_) repeats += leases.repeats();
  return repeats;
}

std::vector<TaskId> TaskBoard::TasksOf(const Address& worker) const {
  std::vector<TaskId> tasks;
  for (const uint32_t step : open_steps_) {
    for (const uint32_t index : leases_[step].TasksOf(worker)) tasks.push_back({step, index});
  }
  return tasks;
}

const std::vector<TaskId>& TaskBoard::ProductsOf(const Address& worker) const {
  static const std::vector<TaskId> kNone;
  const auto products = products_of_.find(worker);
  return products == products_of_.end() ? kNone : products->second;
}

// A spare copy takes up room too, until the worker has dropped it.
bool TaskBoard::HasRoomForProduct(const Address& worker, uint32_t step) const {
  const uint32_t most = StepAt(plan_, step).products_per_worker();
  const auto kept = copies_.find({step, worker});
  return most == 0 ||
         leases_[step].TasksOf(worker).size() + (kept == copies_.end() ? 0 : kept->second) < most;
}

std::set<Address> TaskBoard::Laggards(const std::set<Address>& crew) const {
  std::map<Address, double> waiting;
  double mean = 0;
  for (const uint32_t number : active_) {
    const Step& step = StepAt(plan_, number);
    if (!step.has_beside() || !step.has_overlaps()) continue;
    const auto waits = [&](TaskId task) {
      return task.step == step.overlaps() && leases_[number].IsOpen(task.index);
    };
    for (const Address& worker : crew) {
      const auto kept = products_of_.find(worker);
      if (kept == products_of_.end()) continue;
      const auto tasks = static_cast<double>(std::ranges::count_if(kept->second, waits));
      waiting[worker] += tasks;
      mean += tasks / static_cast<double>(crew.size());
    }
  }
  std::set<Address> laggards;
  for (const auto& [worker, tasks] : waiting) {
    if (tasks > kLagFactor * mean + kLagSlack) laggards.insert(worker);
  }
  return laggards;
}

const Address* TaskBoard::KeeperOf(TaskId task) const {
  const auto keepers = keepers_.find(task);
  return keepers == keepers_.end() || keepers->second.empty() ? nullptr : &keepers->second.front();
}

bool TaskBoard::LacksProducts(uint32_t step) const {
  const auto suspects = perhaps_lost_.find(step);
  return suspects != perhaps_lost_.end() && std::ranges::any_of(suspects->second, [&](uint32_t index) {
           return KeeperOf({step, index}) == nullptr && !leases_[step].IsOpen(index);
         });
}

std::vector<Address> TaskBoard::Finish(const Address& worker, const Receipt& receipt, double now) {
  const TaskId task = TaskId::Of(receipt.task());
  const bool is_first = receipts_.try_emplace(task, receipt).second;
  // Any other worker reports an attempt from before the task was opened again.
  if (!is_first && !leases_[task.step].TasksOf(worker).contains(task.index)) return {};
  if (!is_first) stored_at_[task] = now;
  std::vector<Address> workers = leases_[task.step].Finish(task.index, now, worker);
  if (KeeperOf(task) == nullptr) perhaps_lost_[task.step].insert(task.index);
  if (leases_[task.step].done()) Refresh();
  return workers;
}

void TaskBoard::NoteProducts(const Address& worker, const std::vector<TaskId>& products) {
  const std::vector<TaskId> known = std::exchange(products_of_[worker], products);
  std::vector<TaskId> changed;
  std::ranges::set_symmetric_difference(known, products, std::back_inserter(changed));
  for (const TaskId task : changed) {
    moved_.insert(task);
    std::vector<Address>& keepers = keepers_[task];
    if (std::ranges::binary_search(known, task)) {
      --copies_[{task.step, worker}];
      spares_of_[worker].erase(task);
      std::erase(keepers, worker);
    } else {
      ++copies_[{task.step, worker}];
      keepers.push_back(worker);
      if (to_move_.erase(task) > 0) std::swap(keepers.front(), keepers.back());
      if (StepAt(plan_, task.step).products_per_worker() > 0) spares_of_[keepers.back()].insert(task);
    }
    if (!keepers.empty()) {
      spares_of_[keepers.front()].erase(task);
      continue;
    }
    perhaps_lost_[task.step].insert(task.index);
    // The step's products are yet to be used, so this one is sure to be wanted.
    if (!finished_[task.step]) Reopen(task);
  }
}

void TaskBoard::ReleaseTasks(const Address& worker, bool keeps_blocks) {
  for (const uint32_t step : open_steps_) {
    if (!keeps_blocks || !IsBlock(StepAt(plan_, step))) leases_[step].Release(worker);
  }
}

std::vector<TaskId> TaskBoard::Remove(const Address& worker) {
  std::vector<TaskId> tasks = TasksOf(worker);
  ReleaseTasks(worker);
  NoteProducts(worker, {});
  return tasks;
}

uint32_t TaskBoard::NoteWant(const Want& want, double now) {
  const Step& step = StepAt(plan_, want.step());
  if (!StaysOnItsWorker(step)) {
    const TaskId task{want.step(), want.tasks(0)};
    const auto stored = stored_at_.find(task);
    // A report that comes soon after the file was written again must be about the old file.
    if (leases_[task.step].IsOpen(task.index) || IsPutOff(task) ||
        (stored != stored_at_.end() && now - stored->second < 2 * kWantLastsSeconds))
      return 0;
    MakeAgain(task);
    return ++times_missing_[task];
  }
  const auto reopen_if_lost = [&](uint32_t index) {
    if (KeeperOf({want.step(), index}) == nullptr) Reopen({want.step(), index});
  };
  std::ranges::for_each(want.tasks(), reopen_if_lost);
  if (want.tasks().empty())
    std::ranges::for_each(std::exchange(perhaps_lost_[want.step()], {}), reopen_if_lost);
  return 0;
}

bool TaskBoard::IsPutOff(TaskId task) const {
  return std::ranges::any_of(put_off_ | std::views::values,
                             [&](const std::set<TaskId>& tasks) { return tasks.contains(task); });
}

void TaskBoard::MakeAgain(TaskId task) {
  uint32_t first = pass_step_;
  while (StepAt(plan_, first).resumes()) --first;
  if (task.step < first || task.step >= pass_step_) return Reopen(task);
  std::set<TaskId>& tasks = put_off_[pass_step_];
  tasks.insert(task);
  Leases& leases = leases_[pass_step_];
  if (const TaskId waiting{pass_step_, task.index}; leases.IsOpen(task.index)) {
    leases.Close(task.index);
    tasks.insert(waiting);
    // It has come back for one lost file, and lacks another. Starting over takes fewer loads than finding
    // each.
    for (uint32_t step = first; step < pass_step_ && receipts_.contains(waiting); ++step)
      tasks.insert({step, task.index});
    for (uint32_t step = pass_step_; receipts_.contains({step, task.index}); ++step)
      tasks.insert({step, task.index});
  }
  if (leases.done()) Refresh();
}

void TaskBoard::Reopen(TaskId task, size_t workers) {
  const bool was_done = leases_[task.step].done();
  leases_[task.step].Open(task.index, workers);
  if (was_done) Refresh();
}

void TaskBoard::Move(TaskId task) {
  to_move_.insert(task);
  Reopen(task);
}

uint32_t TaskBoard::Revoke(TaskId task) {
  // An inherited receipt has the parts of all its block's steps.
  const uint32_t first = receipts_.at(task).is_inherited() ? *FindStep(plan_, Step::SCORE) : task.step;
  for (uint32_t step = first; step <= task.step; ++step) {
    receipts_.erase({step, task.index});
    finished_[step] = false;
    Reopen({step, task.index});
  }
  return ++times_missing_[task];
}

}  // namespace nearjoin
