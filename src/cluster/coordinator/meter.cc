#include "cluster/coordinator/meter.h"

#include <algorithm>
#include <cmath>

#include "plan/status.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr double kBucketsPerDoubling = 32;
constexpr double kRateWindowSeconds = 30;
constexpr size_t kMinRateSamples = 16;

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
      queued_seconds_(earlier ? earlier->queued_seconds() : age_seconds),
      // This machine's clock may be behind the one that the earlier leader had.
      started_at_(earlier ? now + queued_seconds_ - std::max(age_seconds, earlier->seconds()) : now),
      weights_(plan.steps_size()) {
  if (!earlier) return;
  if (earlier->scoring_seconds() > 0) scoring_at_ = started_at_ + earlier->loading_seconds();
  // The other counters come back with the receipts and the heartbeats.
  counters_.set_workers_lost(earlier->counters().workers_lost());
  counters_.set_tasks_redone(earlier->counters().tasks_redone());
  counters_.set_stripes_reloaded(earlier->counters().stripes_reloaded());
}

void Meter::Expect(uint32_t step) {
  weights_[step] = StepAt(plan_, step).task_seconds();
  total_weight_ += weights_[step] * StepAt(plan_, step).tasks();
}

double Meter::WeightOf(const Task& task) const { return weights_[task.step()]; }

void Meter::CountResumed(const Receipt& receipt) {
  ++resumed_;
  finished_weight_ += WeightOf(receipt.task());
  Add(counters_, receipt.counters());
}

void Meter::CountFinished(const FinishedTask& finished, double now) {
  Add(counters_, finished.receipt().counters());
  finished_weight_ += WeightOf(finished.receipt().task());
  if (scoring_at_) recent_.emplace_back(now, finished_weight_);
  while (recent_.size() > kMinRateSamples && now - recent_.front().first > kRateWindowSeconds)
    recent_.pop_front();
  for (const float seconds : finished.tile_seconds()) {
    ++tile_histogram_[static_cast<int>(
        std::lround(std::log2(std::max(seconds, 1e-6F)) * kBucketsPerDoubling))];
  }
}

void Meter::CountHeartbeat(const Heartbeat& heartbeat, double now) {
  WorkerFigures& figures = workers_[heartbeat.incarnation()];
  figures = {heartbeat.counters(), heartbeat.busy_seconds(), now - heartbeat.idle_for_seconds(), now};
  // Receipts count each pair once, however often it was scored.
  figures.counters.clear_pairs();
}

void Meter::StartScoring(double now) {
  if (scoring_at_) return;
  scoring_at_ = now;
  recent_.emplace_back(now, finished_weight_);
}

std::optional<double> Meter::WeightPerSecond(double now) const {
  if (recent_.size() < 2 || now <= recent_.front().first || finished_weight_ <= recent_.front().second)
    return std::nullopt;
  return (finished_weight_ - recent_.front().second) / (now - recent_.front().first);
}

bool Meter::EndsWithin(double seconds, double now) const {
  const auto rate = WeightPerSecond(now);
  return rate && now - recent_.back().first < seconds / 4 &&
         total_weight_ - finished_weight_ < *rate * seconds;
}

void Meter::Describe(JobStatus& status, double now) const {
  status.set_progress(total_weight_ > 0 ? std::min(1.0, finished_weight_ / total_weight_) : 0);
  if (const auto rate = WeightPerSecond(now)) {
    status.set_queries_per_second(*rate / total_weight_ * static_cast<double>(plan_.queries().rows()));
    status.set_seconds_left(std::max(0.0, total_weight_ - finished_weight_) / *rate);
  }

  Report& report = *status.mutable_report();
  const double scoring_at = scoring_at_.value_or(now);
  report.set_queued_seconds(queued_seconds_);
  report.set_loading_seconds(scoring_at - started_at_);
  report.set_scoring_seconds(now - scoring_at);
  report.set_seconds(queued_seconds_ + now - started_at_);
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
    ++finish_times[queued_seconds_ + figures.finished_at - started_at_];
  }
  report.set_busy_seconds(busy);
  if (read_at_) report.set_reading_seconds(*read_at_ - started_at_);
  if (present > 0) report.set_waiting_share(std::max(0.0, 1 - busy / present));
  *report.mutable_worker_finish_seconds() = SpreadOf(finish_times, std::identity());
}

}  // namespace nearjoin
