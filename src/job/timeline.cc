#include "job/timeline.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "plan/steps.h"

namespace nearjoin {
namespace {

// Work that is taken up again within this share of the job's age continues its phase. That bounds the list.
constexpr double kShortGap = 0.02;

int64_t AskedAt(const Plan& plan) { return plan.asked_us() != 0 ? plan.asked_us() : plan.submitted_us(); }

Phase PhaseOf(Phase::Kind kind, const std::string& activity, double began) {
  Phase phase;
  phase.set_kind(kind);
  phase.set_activity(activity);
  phase.set_began_seconds(began);
  return phase;
}

bool IsOpen(const Phase& phase) { return !phase.has_ended_seconds(); }
bool MeetsStripes(const Phase& phase) { return phase.kind() == Phase::STEP && phase.has_pass(); }

// The cores' work comes first. Their idle time goes to the disk, or else to the store, while a call to it is
// under way. Returns the time that is left as waiting.
double Charge(Phase& phase, const Clocks& from, const Clocks& to, double share) {
  double left = to.seconds() - from.seconds();
  const auto take = [&](double seconds) {
    seconds = std::clamp(seconds, 0.0, left);
    left -= seconds;
    return share * seconds;
  };
  phase.set_network_seconds(phase.network_seconds() + take(to.network() - from.network()));
  phase.set_computing_seconds(phase.computing_seconds() + take(to.computing() - from.computing()));
  phase.set_disk_seconds(phase.disk_seconds() + take(to.disk() - from.disk()));
  phase.set_store_seconds(phase.store_seconds() + take(to.store() - from.store()));
  phase.set_waiting_seconds(phase.waiting_seconds() + share * left);
  return share * left;
}

}  // namespace

double AgeOf(const Plan& plan, int64_t now_us) {
  return std::max(0.0, static_cast<double>(now_us - AskedAt(plan)) / 1e6);
}

double WorkerSeconds(const Phase& phase) {
  return phase.store_seconds() + phase.network_seconds() + phase.disk_seconds() + phase.computing_seconds() +
         phase.waiting_seconds();
}

Timeline::Timeline(const Plan& plan, const Report& earlier, double now)
    : plan_(plan),
      is_resumed_(!earlier.timeline().empty()),
      phases_(earlier.timeline().begin(), earlier.timeline().end()) {
  if (is_resumed_) return;
  const double accepted_at = std::min(now, AgeOf(plan, plan.accepted_us()));
  phases_.emplace_back(PhaseOf(Phase::ADMISSION, "admission", 0)).set_ended_seconds(accepted_at);
  phases_.emplace_back(PhaseOf(Phase::QUEUE, "in the queue", accepted_at)).set_ended_seconds(now);
}

void Timeline::Observe(std::span<const uint32_t> steps, bool loading, double now) {
  for (Phase& phase : phases_ | std::views::filter(IsOpen)) {
    if (phase.kind() == Phase::LOADING ? !loading : std::ranges::count(steps, phase.step()) == 0)
      phase.set_ended_seconds(now);
  }
  for (const uint32_t step : steps) {
    if (!loading || !StepAt(plan_, step).has_pass()) Open(Phase::STEP, step, now);
  }
  if (loading) Open(Phase::LOADING, 0, now);
}

void Timeline::Open(Phase::Kind kind, uint32_t step, double now) {
  for (Phase& phase : phases_ | std::views::reverse) {
    if (phase.kind() != kind || (kind == Phase::STEP && (!phase.has_step() || phase.step() != step)))
      continue;
    if (IsOpen(phase) || (kind == Phase::STEP && now - phase.ended_seconds() < kShortGap * now))
      return phase.clear_ended_seconds();
    break;
  }
  if (kind == Phase::LOADING) return phases_.push_back(PhaseOf(kind, "loading the base", now));
  Phase& phase = phases_.emplace_back(PhaseOf(kind, StepAt(plan_, step).activity(), now));
  phase.set_step(step);
  if (const Step& planned = StepAt(plan_, step); planned.has_pass() || ScansBase(plan_, planned))
    phase.set_pass(planned.pass());
}

void Timeline::Count(uint64_t worker, Effort effort, double now) {
  // After a takeover, what a worker first reports is mostly in the earlier report.
  Effort& known = efforts_.try_emplace(worker, is_resumed_ ? effort : Effort()).first->second;
  if (effort.clocks.seconds() < known.clocks.seconds()) known = {};  // It left the job, and came back.
  const double since = now - (effort.clocks.seconds() - known.clocks.seconds());
  if (since >= now) return;
  const Effort before = std::exchange(known, effort);
  const auto had_work = [&](const Phase& phase) {
    if (phase.kind() == Phase::LOADING) return before.loads || effort.loads;
    return before.steps.contains(phase.step()) || effort.steps.contains(phase.step()) ||
           (MeetsStripes(phase) && effort.tile_seconds > before.tile_seconds);
  };

  std::map<size_t, double> overlaps;
  for (size_t index = 0; index < phases_.size(); ++index) {
    const Phase& phase = phases_[index];
    const double overlap =
        (IsOpen(phase) ? now : phase.ended_seconds()) - std::max(since, phase.began_seconds());
    if (overlap > 0 && (phase.kind() == Phase::STEP || phase.kind() == Phase::LOADING))
      overlaps[index] = overlap;
  }
  const auto is_worked_in = [&](const auto& entry) { return had_work(phases_[entry.first]); };
  if (std::ranges::any_of(overlaps, is_worked_in)) std::erase_if(overlaps, std::not_fn(is_worked_in));
  double total = 0;
  for (const double overlap : overlaps | std::views::values) total += overlap;
  for (const auto& [index, overlap] : overlaps) {
    Phase& phase = phases_[index];
    const double waited = Charge(phase, before.clocks, effort.clocks, overlap / total);
    if (!had_work(phase)) {
      phase.set_idle_seconds(phase.idle_seconds() + waited);
      continue;
    }
    workers_of_phase_[index].insert(worker);
    phase.set_workers(std::max<size_t>(phase.workers(), workers_of_phase_[index].size()));
    if (IsOpen(phase)) phase.set_last_worker(effort.address);
  }
}

void Timeline::Describe(Report& report, double now) const {
  report.mutable_timeline()->Assign(phases_.begin(), phases_.end());
  const double started_at = std::ranges::find(phases_, Phase::QUEUE, &Phase::kind)->ended_seconds();
  const auto scoring = std::ranges::find_if(phases_, MeetsStripes);
  const double scoring_at = scoring != phases_.end() ? scoring->began_seconds() : now;
  report.set_seconds(now);
  report.set_queued_seconds(started_at);
  report.set_loading_seconds(scoring_at - started_at);
  report.set_scoring_seconds(now - scoring_at);
  const auto reading = std::ranges::find_if(phases_, [&](const Phase& phase) {
    return phase.has_step() && StepAt(plan_, phase.step()).kind() == Step::READ_BASE;
  });
  const bool is_revised = std::ranges::any_of(
      phases_, [](const Phase& phase) { return phase.kind() == Phase::STEP && !phase.has_step(); });
  if (reading != phases_.end() && !IsOpen(*reading) && !reading->has_pass() &&
      StepAt(plan_, reading->step()).urgency() != Step::ON_DEMAND)
    report.set_reading_seconds(reading->ended_seconds() -
                               (is_revised ? reading->began_seconds() : started_at));
}

Report AfterRevision(Report report) {
  for (Phase& phase : *report.mutable_timeline()) {
    if (IsOpen(phase)) phase.set_ended_seconds(report.seconds());
    phase.clear_step();
  }
  return report;
}

Report AfterOpening(Report report) {
  for (Phase& phase : *report.mutable_timeline()) {
    if (phase.has_step()) phase.set_kind(Phase::ADMISSION);
  }
  return AfterRevision(std::move(report));
}

void AddCommit(Report& report, double now) {
  if (report.timeline().empty() && report.seconds() == 0) {
    report.set_seconds(now);
    report.set_queued_seconds(now);
  }
  if (report.timeline().empty() || report.timeline().rbegin()->kind() == Phase::COMMIT) return;
  for (Phase& phase : *report.mutable_timeline() | std::views::filter(IsOpen))
    phase.set_ended_seconds(report.seconds());
  *report.add_timeline() = PhaseOf(Phase::COMMIT, "committing", report.seconds());
  report.mutable_timeline()->rbegin()->set_ended_seconds(now);
  report.set_committing_seconds(now - report.seconds());
  report.set_seconds(now);
}

}  // namespace nearjoin
