#include "cluster/coordinator/meter.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <utility>

#include "job/bottleneck.h"
#include "job/replanning.h"
#include "plan/status.h"
#include "planner/cost_model.h"

namespace nearjoin {
namespace {

constexpr double kBucketsPerDoubling = 32;
constexpr double kLookSeconds = 5;
constexpr double kSilentStoreSeconds = 10;

template <typename Key, typename ToValue>
Spread SpreadOf(const std::map<Key, uint64_t>& histogram, ToValue value_of) {
  Spread spread;
  if (histogram.empty()) return spread;
  double total = 0;
  for (const auto& [key, count] : histogram) total += static_cast<double>(count);
  double below = 0;
  for (const auto& [key, count] : histogram) {
    if (below <= 0.5 * total) spread.set_median(value_of(key));
    if (below <= 0.99 * total) spread.set_p99(value_of(key));
    below += static_cast<double>(count);
  }
  spread.set_min(value_of(histogram.begin()->first));
  spread.set_max(value_of(histogram.rbegin()->first));
  return spread;
}

}  // namespace

Meter::Meter(const Plan& plan, const std::optional<Report>& earlier, double age_seconds, double now)
    : plan_(plan),
      // This machine's clock may be behind the one that the earlier leader had.
      submitted_at_(now - std::max(age_seconds, earlier ? earlier->seconds() : 0)),
      timeline_(plan, earlier.value_or(Report()), now - submitted_at_),
      forecast_(plan, Straggling(plan.layout(), PlannedCrew(plan))),
      looked_at_(now),
      store_answered_at_(now) {
  if (!earlier) return;
  // The other counters come back with the receipts and the heartbeats.
  counters_.set_workers_lost(earlier->counters().workers_lost());
  counters_.set_tasks_redone(earlier->counters().tasks_redone());
  counters_.set_stripes_reloaded(earlier->counters().stripes_reloaded());
}

void Meter::CountResumed(const Receipt& receipt) {
  ++resumed_;
  forecast_.CountFinished(receipt, true);
  Add(counters_, receipt.counters());
}

void Meter::CountFinished(const FinishedTask& finished) {
  Add(counters_, finished.receipt().counters());
  forecast_.CountFinished(finished.receipt(), false);
  for (const float seconds : finished.tile_seconds()) {
    ++tile_histogram_[static_cast<int>(
        std::lround(std::log2(std::max(seconds, 1e-6F)) * kBucketsPerDoubling))];
  }
}

void Meter::CountHeartbeat(const Address& worker, const Heartbeat& heartbeat, double now) {
  const auto [entry, is_new] = workers_.try_emplace(heartbeat.incarnation());
  WorkerFigures& figures = entry->second;
  if (is_new) forecast_.RecallPairs(heartbeat.counters().pairs());
  if (!is_new && heartbeat.counters().pairs() > figures.counters.pairs())
    forecast_.CountPairs(heartbeat.counters().pairs() - figures.counters.pairs());
  if (heartbeat.store().calls() > figures.store_calls) store_answered_at_ = now;
  figures = {heartbeat.counters(), heartbeat.busy_seconds(), now - heartbeat.idle_for_seconds(), now,
             heartbeat.store().calls()};

  Timeline::Effort effort{.address = worker,
                          .clocks = heartbeat.clocks(),
                          .tile_seconds = heartbeat.busy_seconds(),
                          .loads = !heartbeat.loading_stripes().empty()};
  for (const Task& task : heartbeat.running()) effort.steps.insert(task.step());
  for (const FinishedTask& finished : heartbeat.finished())
    effort.steps.insert(finished.receipt().task().step());
  if (heartbeat.has_clocks())
    timeline_.Count(heartbeat.incarnation(), std::move(effort), now - submitted_at_);
}

void Meter::Observe(const TaskBoard& board, bool loading, uint32_t workers, double now) {
  timeline_.Observe(board.active(), loading, now - submitted_at_);
  for (uint32_t step = 0; std::cmp_less(step, plan_.steps_size()); ++step) {
    if (!board.IsNeeded(step)) forecast_.Skip(step);
  }
  forecast_.Observe(board.active(), loading, workers, now);
  if (now - looked_at_ < kLookSeconds) return;
  looked_at_ = now;
  older_phases_ = std::exchange(newer_phases_, timeline_.phases());
}

void Meter::Describe(JobStatus& status, double now) const {
  status.set_progress(forecast_.progress());
  status.set_queries_per_second(forecast_.QueriesPerSecond());
  status.set_seconds_left(SecondsLeft());

  Report& report = *status.mutable_report();
  timeline_.Describe(report, now - submitted_at_);
  // The workers' figures begin with the latest revision.
  const auto scoring = std::ranges::find_if(
      report.timeline(), [](const Phase& phase) { return phase.has_step() && phase.has_pass(); });
  const double scoring_at =
      now - (scoring != report.timeline().end() ? report.seconds() - scoring->began_seconds() : 0);
  report.set_resumed_tasks(resumed_);
  *report.mutable_counters() = counters_;
  *report.mutable_tile_seconds() =
      SpreadOf(tile_histogram_, [](int bucket) { return std::exp2(bucket / kBucketsPerDoubling); });

  double busy = 0;
  double present = 0;
  std::map<double, uint64_t> finish_times;
  for (const auto& [incarnation, figures] : workers_) {
    Add(*report.mutable_counters(), figures.counters);
    busy += figures.busy_seconds;
    present += std::max(0.0, figures.heard_at - scoring_at);
    ++finish_times[figures.finished_at - submitted_at_];
  }
  // Receipts count each pair once, however often it was scored.
  report.mutable_counters()->set_pairs(counters_.pairs());
  report.set_busy_seconds(busy);
  if (present > 0) report.set_waiting_share(std::max(0.0, 1 - busy / present));
  *report.mutable_worker_finish_seconds() = SpreadOf(finish_times, std::identity());

  // Once every task is done, the leader looks for their parts in the store.
  const bool is_done = std::ranges::all_of(timeline_.phases(), &Phase::has_ended_seconds);
  status.set_waits_for(is_done ? kWaitsForStore : WaitsFor(report, older_phases_));
  if (status.waits_for() == kWaitsForStore && now - store_answered_at_ > kSilentStoreSeconds) {
    status.set_activity(std::format("waiting for the store, which has answered no worker for {:.0f} s",
                                    now - store_answered_at_));
  }
}

}  // namespace nearjoin
