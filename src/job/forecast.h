// How far a job is, and how long it has left: the plan's predicted times, corrected by the job's own pace.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "plan/plan.pb.h"

namespace nearjoin {

class Forecast {
 public:
  // The plan outlives it. `straggling` is as in the cost model.
  explicit Forecast(const Plan& plan, double straggling = 1);

  // The step will not run.
  void Skip(uint32_t step) { steps_[step].done = plan_.steps(static_cast<int>(step)).tasks(); }
  // A task that was `resumed` says nothing about the pace.
  void CountFinished(const Receipt& receipt, bool resumed);
  // Tiles have covered so many more pairs. That shows the pace long before a block is finished.
  void CountPairs(uint64_t pairs);
  // A worker had covered so many before this leader heard of it. They say nothing about the pace.
  void RecallPairs(uint64_t pairs) { recalled_pairs_ += static_cast<double>(pairs); }
  // From now on, so many workers are at these steps, and some stripe may be `loading`.
  void Observe(std::span<const uint32_t> steps, bool loading, uint32_t workers, double now);

  double SecondsLeft() const;
  // From 0 to 1. It never falls, and rises only when work is done.
  double progress() const { return progress_; }
  // 0 until queries are being scored.
  double QueriesPerSecond() const;

 private:
  struct StepState {
    uint32_t finished = 0;
    double done = 0;  // Tasks, with the shares of those under way.
    double seconds = 0;
    double pairs = 0;
    double finished_pairs = 0;
    // Since it has had more pairs than were predicted.
    double overrun_seconds = 0;
    uint32_t finished_in_overrun = 0;
  };
  // Of one kind of step. The older the work, the less it counts in the first two.
  struct Pace {
    double spent_seconds = 0;  // Summed over the workers.
    double predicted_seconds = 0;
    double steps_seen = 0;
    double seconds_seen = 0;
  };

  void Advance(uint32_t step, double done, bool shows_pace);
  void AdvanceByPairs(uint32_t step, bool shows_pace);
  void UseRecalledPairs();
  std::optional<double> PairsOfTask(uint32_t step) const;
  bool Overruns(uint32_t step) const;
  double WorkersOn(const Step& step) const;
  double PredictedSeconds(const Step& step) const;
  // How many times its predicted seconds a kind of step takes. It is `guess` until the job shows more.
  double Slowness(Step::Kind kind, double guess, double telling_share) const;
  double SecondsOfTasks(const Step& step, double tasks) const;
  double SecondsLeftOf(uint32_t step) const;
  double PlannedSecondsToLoad() const;
  double SecondsToLoad() const;
  double PlannedShareDone() const;

  const Plan& plan_;
  const bool has_two_sweeps_;
  const double straggling_;
  const double share_of_pairs_;  // Of a block's time. The rest counts once it has a receipt.
  // What the store needs for each table.
  const double query_seconds_;
  const double base_seconds_;
  std::vector<StepState> steps_;
  std::map<Step::Kind, double> shares_;  // See StepKind::share_of_price.
  std::map<Step::Kind, Pace> paces_;
  std::optional<double> probed_share_;  // Of the base, for each query.

  double recalled_pairs_ = 0;
  std::vector<uint32_t> active_;
  uint32_t workers_;
  std::optional<double> observed_at_;
  std::optional<double> loading_for_;
  std::optional<uint32_t> loaded_pass_;
  std::optional<double> last_load_seconds_;
  bool has_advanced_ = false;
  double progress_ = 0;
};

}  // namespace nearjoin
