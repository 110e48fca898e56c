#include "cluster/coordinator/replanner.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <limits>

#include "plan/status.h"

namespace nearjoin {
namespace {

// Workers come and go in waves. A fleet has settled once it has hardly changed for this share of the job's
// age.
constexpr double kSettlingShareOfAge = 1.0 / 64;
constexpr double kSettledChange = 1.0 / 16;
constexpr double kTellingGrowth = 1.5;

}  // namespace

void Replanner::Look(QueuedJob& job, const Scheduler* scheduler) {
  const double now = context_.runtime.Now();
  if (scheduler != nullptr && scheduler->amendment()) return void(Revise(job, scheduler, {}));
  const double alive = context_.roster.alive();
  if (std::abs(alive - job.fleet.workers) > kSettledChange * alive)
    job.fleet = {.workers = alive, .since = now};
  const double settling = std::clamp(kSettlingShareOfAge * AgeOf(*job.plan, context_.runtime.WallMicros()),
                                     kBeatSeconds, kShortageSeconds);
  if ((now - job.fleet.since < settling && !alone_) || (!job.shortage && scheduler == nullptr)) return;
  std::vector<Machine> machines;
  if (job.shortage) {
    machines = ThoseLeft(job, scheduler);
  } else if (alive >= kTellingGrowth * job.plan->fleet().workers()) {
    machines = ThoseGrown(job, *scheduler);
  }
  if (machines.empty()) return;
  Revise(job, scheduler, std::move(machines));
}

// Lost workers are made up for at once. Those that only sit out first get some time to recover, and those
// that were asked to stop serve for as long as the job moves.
std::vector<Machine> Replanner::ThoseLeft(QueuedJob& job, const Scheduler* scheduler) const {
  const double now = context_.runtime.Now();
  const bool is_due = alone_ || now - job.shortage->looked_at >= kShortageSeconds;
  if (!is_due && (job.fleet.weighed > 0 || CanRunOn(*job.plan, context_.roster.Machines()))) return {};
  job.shortage->looked_at = now;
  job.fleet.weighed = context_.roster.alive();
  // Those that other jobs have will be free again, and an ailing worker is better than none.
  const bool needs_ailing = job.shortage->needs_ailing;
  std::vector<Machine> machines = context_.roster.Machines([&](const Address& worker) {
    if (context_.roster.members().at(worker).latest.draining()) return false;
    return scheduler == nullptr || crews_.JobOf(worker) != job.id() ||
           (needs_ailing && !scheduler->crew().HasFailed(worker));
  });
  if (scheduler != nullptr && !needs_ailing)
    std::ranges::copy(scheduler->SoundMachines(), std::back_inserter(machines));
  if (CanRunOn(*job.plan, machines)) machines.clear();
  return machines;
}

std::vector<Machine> Replanner::ThoseGrown(QueuedJob& job, const Scheduler& scheduler) {
  if (job.plan->has_opening() || job.plan->has_index() || scheduler.proposal()) return {};
  std::vector<Machine> machines = scheduler.SoundMachines();
  if (static_cast<double>(machines.size()) <
      kTellingGrowth * std::max(job.plan->fleet().workers(), job.fleet.weighed))
    return {};
  job.fleet.weighed = machines.size();
  return machines;
}

Detached Replanner::Revise(QueuedJob& job, const Scheduler* scheduler, std::vector<Machine> machines) {
  Progress progress = scheduler != nullptr ? scheduler->Finished() : job.finished.value_or(Progress());
  const std::shared_ptr<const Plan> plan = job.plan;
  const double waited = alone_         ? std::numeric_limits<double>::infinity()
                        : job.shortage ? context_.runtime.Now() - job.shortage->since
                                       : 0;
  const std::optional<Amendment> amendment = scheduler != nullptr ? scheduler->amendment() : std::nullopt;
  job.is_being_planned = true;
  // Until the revision has run, the next leader goes on with this plan.
  if (scheduler != nullptr) co_await scope_.Succeeds(scheduler->Saving(/*gives_way=*/false));
  std::optional<Plan> revised;
  std::optional<Error> error;
  try {
    revised = co_await scope_.Try([plan, waited, machines, amendment, &store = context_.runtime.store(),
                                   done = std::make_shared<const Progress>(std::move(progress))] {
      return amendment ? Amend(store, *plan, *amendment) : Replan(store, *plan, *done, machines, waited);
    });
  } catch (const Error& caught) {
    error = caught;
  }
  // It may have ended meanwhile.
  QueuedJob* same = context_.queue.Find(plan->job_id());
  if (same == nullptr) co_return;
  same->is_being_planned = false;
  if (same->is_ending() || same->plan->run_id() != plan->run_id()) co_return;
  if (error && (amendment ? error->kind() != ErrorKind::kUnavailable : alone_))
    co_return context_.end(*same, Failed(same->figures, ToFailure(*error)));
  if (error) context_.note(std::format("job {} cannot be planned again: {}", plan->job_id(), error->what()));
  if (error && error->kind() == ErrorKind::kUsage && same->shortage && !same->shortage->needs_ailing) {
    same->shortage->needs_ailing = true;
    same->fleet.weighed = 0;
  }
  if (!revised) co_return;
  same->next_plan = std::make_shared<const Plan>(std::move(*revised));
  context_.note(
      amendment ? std::format("job {} begins again: {}", plan->job_id(), amendment->cause())
                : std::format("job {} is planned again, for {} workers", plan->job_id(), machines.size()));
  on_revised_(*same);
  same->useless_workers = 0;
  same->shortage.reset();
  // An amended plan keeps its fleet, but has other work.
  if (amendment) same->fleet.weighed = 0;
  // A plan for other workers may use those that sat out.
  if (!amendment) same->figures.mutable_report()->clear_sat_out();
}

}  // namespace nearjoin
