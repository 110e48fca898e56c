#include "job/forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "job/replanning.h"
#include "partition/base_sample.h"
#include "plan/steps.h"
#include "planner/experience.h"
#include "table/snapshot.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

// Once this share of a step is done, its pace counts as much as the plan's prediction, or as the pace
// of the sweep before.
constexpr double kShareAgainstPlan = 0.002;
constexpr double kShareAgainstSweep = 0.1;
// Heartbeats are too far apart to show the pace of a shorter time.
constexpr double kTellingSeconds = 1;
// A pace is that of about the last third of its step's time, and at least of these seconds.
constexpr double kRememberedShare = 1.0 / 3;
constexpr double kRememberedSeconds = 10;
// What is overdue is expected to need this share of its time so far again.
constexpr double kOverdueShare = 0.25;
// A block counts as no further than this until it has a receipt.
constexpr double kUnfinishedShare = 0.95;
// An elevator's blocks end together, so no other block's pairs hide their further rounds and their writing.
constexpr double kShareOfSweptPairs = 0.8;

double LeftOf(double predicted, double elapsed) {
  return std::max(predicted - elapsed, kOverdueShare * elapsed);
}

double StoreSeconds(const Plan& plan, const Snapshot& table, const auto& ranges) {
  uint64_t rows = 0;
  for (const RowRange& range : ranges) rows += range.count();
  return static_cast<double>(rows * SampledRowBytes(table)) / SpeedsOf(plan.fleet(), plan.spec()).store_bytes;
}

}  // namespace

Forecast::Forecast(const Plan& plan, double straggling)
    : plan_(plan),
      has_two_sweeps_(FindStep(plan, Step::PROBE_FURTHER).has_value()),
      straggling_(straggling),
      share_of_pairs_(plan.layout().has_elevator() ? kShareOfSweptPairs : 1),
      query_seconds_(StoreSeconds(plan, plan.queries(), plan.query_ranges())),
      base_seconds_(StoreSeconds(plan, plan.base(), plan.chunks())),
      steps_(plan.steps_size()),
      workers_(PlannedCrew(plan)) {
  for (uint32_t step = 0; step < steps_.size(); ++step) {
    if (StepAt(plan, step).urgency() >= Step::ON_DEMAND) Skip(step);
    shares_[StepAt(plan, step).kind()] = KindAt(plan, step).share_of_price(plan);
  }
  if (plan.spec().match_on().empty() && !plan.has_approx()) probed_share_ = 1;
}

void Forecast::CountFinished(const Receipt& receipt, bool resumed) {
  const uint32_t step = receipt.task().step();
  StepState& state = steps_.at(step);
  state.finished_pairs += static_cast<double>(receipt.counters().pairs());
  state.pairs = std::max(state.pairs, state.finished_pairs);
  state.finished_in_overrun += state.overrun_seconds > 0 ? 1 : 0;
  Advance(step, ++state.finished, !resumed);
  if (share_of_pairs_ < 1 && StepAt(plan_, step).kind() == Step::SCORE) AdvanceByPairs(step, !resumed);
  if (receipt.has_recall() && plan_.spec().match_on().empty())
    probed_share_ =
        receipt.recall().lists() > 0 ? receipt.recall().mean_probes() / receipt.recall().lists() : 1;
}

std::optional<double> Forecast::PairsOfTask(uint32_t step) const {
  const StepState& state = steps_[step];
  const uint32_t tasks = StepAt(plan_, step).tasks();
  if (StepAt(plan_, step).kind() != Step::SCORE || has_two_sweeps_ || !probed_share_)
    return state.finished > 0 ? std::optional(state.finished_pairs / state.finished) : std::nullopt;
  const double predicted = *probed_share_ * static_cast<double>(ExpectedMatches(plan_.queries())) *
                           static_cast<double>(ExpectedMatches(plan_.base())) / plan_.layout().passes() /
                           tasks;
  // The lightest blocks finish first, so the prediction counts as one block from each worker.
  return (state.finished_pairs + workers_ * predicted) / (state.finished + workers_);
}

bool Forecast::Overruns(uint32_t step) const {
  return share_of_pairs_ * steps_[step].pairs >
         PairsOfTask(step).value_or(INFINITY) * StepAt(plan_, step).tasks();
}

void Forecast::CountPairs(uint64_t pairs) {
  const auto step =
      std::ranges::find_if(active_, [&](uint32_t each) { return KindAt(plan_, each).is_block; });
  if (step == active_.end()) return;
  steps_[*step].pairs += static_cast<double>(pairs);
  AdvanceByPairs(*step, /*shows_pace=*/true);
}

// Workers count the pairs of all steps together, so those tell something only where there is one pass.
void Forecast::UseRecalledPairs() {
  const std::optional<uint32_t> scoring = FindStep(plan_, Step::SCORE);
  if (plan_.layout().passes() > 1 || !scoring || std::ranges::count(active_, *scoring) == 0) return;
  const std::optional<uint32_t> sample = FindStep(plan_, Step::ANSWER_SAMPLE);
  const double pairs = recalled_pairs_ - (sample ? steps_[*sample].finished_pairs : 0);
  if (pairs <= steps_[*scoring].pairs) return;
  steps_[*scoring].pairs = pairs;
  AdvanceByPairs(*scoring, /*shows_pace=*/false);
}

void Forecast::AdvanceByPairs(uint32_t step, bool shows_pace) {
  const StepState& state = steps_[step];
  const std::optional<double> of_task = PairsOfTask(step);
  if (!of_task || *of_task <= 0) return;
  // Pairs may be scored twice, so they count only for the blocks that can be under way.
  const Step& blocks = StepAt(plan_, step);
  const double under_way = std::min(blocks.tasks() - state.finished, workers_ * blocks.tasks_per_worker());
  const double done = std::lerp(state.finished, state.pairs / *of_task, share_of_pairs_);
  Advance(step, std::min(done, state.finished + kUnfinishedShare * under_way), shows_pace);
}

void Forecast::Advance(uint32_t step, double done, bool shows_pace) {
  const Step& planned = StepAt(plan_, step);
  const double gain = std::min<double>(done, planned.tasks()) - steps_[step].done;
  if (gain <= 0) return;
  steps_[step].done += gain;
  has_advanced_ = true;
  // The time of these is counted nowhere.
  const bool is_beside_repair = planned.has_pass() && loading_for_ && loaded_pass_ == planned.pass();
  if (!shows_pace || is_beside_repair || planned.has_overlaps()) return;
  Pace& pace = paces_[planned.kind()];
  pace.predicted_seconds += gain * PredictedSeconds(planned);
  pace.steps_seen += gain / planned.tasks();
}

void Forecast::Observe(std::span<const uint32_t> steps, bool loading, uint32_t workers, double now) {
  const double seconds = now - std::exchange(observed_at_, now).value_or(now);
  std::optional<uint32_t> pass;
  for (const uint32_t number : active_) {
    const Step& step = StepAt(plan_, number);
    if (step.has_pass()) pass = step.pass();
    if ((step.has_pass() && loading_for_) || step.has_overlaps()) continue;
    steps_[number].seconds += seconds;
    if (Overruns(number)) steps_[number].overrun_seconds += seconds;
    Pace& pace = paces_[step.kind()];
    const double kept =
        std::exp(-seconds / std::max(kRememberedSeconds, kRememberedShare * steps_[number].seconds));
    pace.spent_seconds = kept * (pace.spent_seconds + seconds * WorkersOn(step));
    pace.predicted_seconds *= kept;
    pace.seconds_seen += seconds;
  }
  if (loading_for_) *loading_for_ += seconds;
  if (loading_for_ && !loading) {
    // Loading a lost stripe again says little about a whole pass.
    if (std::exchange(loaded_pass_, pass.value_or(0)) != pass.value_or(0)) last_load_seconds_ = loading_for_;
    loading_for_.reset();
  }
  if (loading && !loading_for_) loading_for_ = 0;
  active_.assign(steps.begin(), steps.end());
  workers_ = workers;
  UseRecalledPairs();

  if (!std::exchange(has_advanced_, false)) return;
  double past = last_load_seconds_.value_or(0) * (loaded_pass_.value_or(0) + 1);
  for (uint32_t step = 0; step < steps_.size(); ++step) {
    if (steps_[step].finished > 0 || steps_[step].pairs > 0)
      past += SecondsOfTasks(StepAt(plan_, step), steps_[step].done);
  }
  if (past > 0) progress_ = std::max(progress_, std::min(past / (past + SecondsLeft()), PlannedShareDone()));
}

// By the plan's times alone. Time that was lost is no progress, and a quick step says little of the next.
double Forecast::PlannedShareDone() const {
  double done = 0;
  double all = 0;
  std::optional<uint32_t> pass;
  for (uint32_t number = 0; number < steps_.size(); ++number) {
    const Step& step = StepAt(plan_, number);
    const StepState& state = steps_[number];
    const bool has_begun = state.finished > 0 || state.pairs > 0;
    if (!has_begun && state.done > 0) continue;  // It is skipped.
    const bool loads = step.has_pass() && pass != step.pass();
    if (loads) pass = step.pass();
    const double loading = loads ? PlannedSecondsToLoad() : 0;
    all += loading + step.tasks() * PredictedSeconds(step) / WorkersOn(step);
    if (has_begun) done += loading + state.done * PredictedSeconds(step) / WorkersOn(step);
  }
  return all > 0 ? done / all : 1;
}

// Every holder works on a block's tiles, while any other task has one worker.
double Forecast::WorkersOn(const Step& step) const {
  return std::max(1U, IsBlock(step) ? workers_ : std::min(workers_, step.tasks()));
}

double Forecast::PredictedSeconds(const Step& step) const {
  if (step.kind() == Step::READ_BASE || step.kind() == Step::READ_QUERIES) {
    const double seconds = step.kind() == Step::READ_BASE ? base_seconds_ : query_seconds_;
    return std::max(step.task_seconds(), seconds * WorkersOn(step) / std::max(step.tasks(), 1U));
  }
  return shares_.at(step.kind()) * step.task_seconds();
}

double Forecast::Slowness(Step::Kind kind, double guess, double telling_share) const {
  const auto pace = paces_.find(kind);
  if (pace == paces_.end()) return guess;
  const auto [spent, predicted, seen, seconds] = pace->second;
  if (spent <= 0 || predicted <= 0) return guess;
  const double trust = seen / (seen + telling_share) * (1 - std::exp(-seconds / kTellingSeconds));
  return guess * std::pow(spent / predicted / guess, trust);
}

double Forecast::SecondsOfTasks(const Step& step, double tasks) const {
  const bool follows_sweep = step.kind() == Step::PROBE_FURTHER || step.kind() == Step::FETCH_COLUMNS;
  const double guess = IsBlock(step) ? straggling_ : 1;
  const double slowness =
      follows_sweep
          ? Slowness(step.kind(), Slowness(Step::SCORE, guess, kShareAgainstPlan), kShareAgainstSweep)
          : Slowness(step.kind(), guess, kShareAgainstPlan);
  return tasks * PredictedSeconds(step) * slowness / WorkersOn(step);
}

double Forecast::SecondsLeftOf(uint32_t step) const {
  const StepState& state = steps_[step];
  const double seconds = SecondsOfTasks(StepAt(plan_, step), StepAt(plan_, step).tasks() - state.done);
  // Once the pairs say that a step is over, only the rate at which its blocks finish tells more.
  const double draining = state.overrun_seconds * (StepAt(plan_, step).tasks() - 1.0 * state.finished) /
                          std::max(state.finished_in_overrun + workers_, 1U);
  return state.done > 0 ? std::max(seconds, draining) : LeftOf(seconds, state.seconds);
}

double Forecast::PlannedSecondsToLoad() const {
  return plan_.layout().stripe_seconds() * plan_.layout().stripes_per_worker();
}

double Forecast::SecondsToLoad() const { return last_load_seconds_.value_or(PlannedSecondsToLoad()); }

// The longest path through the steps that are left, with the stripes loaded whenever the pass changes.
double Forecast::SecondsLeft() const {
  std::vector<double> ends(steps_.size());
  std::optional<uint32_t> pass;
  for (uint32_t number = 0; number < steps_.size(); ++number) {
    const Step& step = StepAt(plan_, number);
    double start = 0;
    for (const uint32_t earlier : step.after()) start = std::max(start, ends[earlier]);
    if (step.has_pass() && steps_[number].finished < step.tasks()) {
      // Blocks may begin before their stripes are known, but are not scored until then.
      if (const auto stripes = BroadcastForStripes(plan_)) start = std::max(start, ends[*stripes]);
      if (!pass && loading_for_) {
        start = std::max(start, LeftOf(loaded_pass_ == step.pass() ? 0 : SecondsToLoad(), *loading_for_));
      } else if (pass ? pass != step.pass() : !loaded_pass_ && steps_[number].seconds == 0) {
        start += SecondsToLoad();
      }
      pass = step.pass();
    }
    ends[number] = start + SecondsLeftOf(number);
  }
  return ends.empty() ? 0 : std::ranges::max(ends);
}

double Forecast::QueriesPerSecond() const {
  const auto pace = paces_.find(Step::SCORE);
  if (pace == paces_.end() || pace->second.steps_seen == 0) return 0;
  double seconds = 0;
  for (const Step& step : plan_.steps()) {
    if (step.kind() == Step::SCORE || step.kind() == Step::PROBE_FURTHER)
      seconds += SecondsOfTasks(step, step.tasks());
  }
  return seconds > 0 ? static_cast<double>(ExpectedMatches(plan_.queries())) / seconds : 0;
}

}  // namespace nearjoin
