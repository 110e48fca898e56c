// How long a job waits for an absent worker before it repeats that worker's work: as long as repeating it
// would take. A pause then costs at most its length, and a silent death at most twice its repair.
//
// Waits that end in a loss have a budget, which is a small share of the job's time. So a short job hardly
// waits.
// A worker's earlier silences count against it, so one that keeps pausing does not set the job's pace.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/coordinator/meter.h"
#include "cluster/coordinator/placement.h"
#include "plan/steps.h"

namespace nearjoin {

class Grace {
 public:
  // All of these outlive it.
  Grace(const Plan& plan, const TaskBoard& board, const Placement& placement, const Meter& meter, double now)
      : plan_(plan), board_(board), placement_(placement), meter_(meter), began_(now) {}

  // For its tasks of one step.
  double ForTasks(const Address& worker, uint32_t step, double now) const {
    return Within(worker, SecondsOf(step), now);
  }

  // For all that it has. Products are made before the stripes, and those before the tasks.
  double ForWorker(const Address& worker, double now) const {
    double products = 0;
    for (const TaskId task : board_.ProductsOf(worker)) products = std::max(products, SecondsOf(task.step));
    double tasks = 0;
    for (const TaskId task : board_.TasksOf(worker)) tasks = std::max(tasks, SecondsOf(task.step));
    return Within(worker, products + placement_.SecondsToReplace(worker) + tasks, now);
  }

  // Call this for each member once a tick, with 0 unless it is suspected.
  void NoteSilence(const Address& worker, double seconds, double now) {
    if (seconds == 0 && !debts_.contains(worker)) return;
    Debt& debt = debts_[worker];
    const double heard = std::min(now - std::exchange(debt.noted_at, now), kPingSeconds);
    const double earlier = std::exchange(debt.silence, seconds);
    if (seconds < earlier) debt.seconds += earlier;
    if (seconds > 0) return;
    debt.seconds -= kRepaidShare * heard;
    if (debt.seconds <= 0) debts_.erase(worker);
  }

  // Workers that are awaited together count once.
  void NoteFutileWait(double seconds, double now) {
    futile_seconds_ += std::clamp(seconds, 0.0, now - futile_until_);
    futile_until_ = now;
  }

 private:
  static constexpr double kFutileShare = 1.0 / 16;
  static constexpr double kRepaidShare = 0.5;  // Of the time in which a worker is heard.

  struct Debt {
    double seconds = 0;  // Of its earlier silences.
    double silence = 0;  // The present one.
    double noted_at = 0;
  };

  double SecondsOf(uint32_t number) const {
    const Step& step = StepAt(plan_, number);
    return board_.LeasesOf(number).UsualSeconds(step.task_seconds() * step.tasks_per_worker());
  }
  double Within(const Address& worker, double seconds, double now) const {
    const double budget = kFutileShare * (now - began_ + meter_.SecondsLeft()) - futile_seconds_;
    // Where the base is on scratch, any loss has every holder load more of it again.
    const bool is_dear = plan_.layout().has_elevator() || plan_.layout().passes() > 1;
    const double owed = debts_.contains(worker) ? debts_.at(worker).seconds : 0;
    return std::max(0.0, std::clamp(budget, 0.0, seconds) + (is_dear ? kLateTaskSeconds : 0) - owed);
  }

  const Plan& plan_;
  const TaskBoard& board_;
  const Placement& placement_;
  const Meter& meter_;
  const double began_;
  std::map<Address, Debt> debts_;
  double futile_seconds_ = 0;
  double futile_until_ = began_;
};

}  // namespace nearjoin
