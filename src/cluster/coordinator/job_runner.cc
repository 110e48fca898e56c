#include "cluster/coordinator/job_runner.h"

#include <format>

#include "job/start.h"
#include "job/timeline.h"
#include "plan/status.h"

namespace nearjoin {

Detached JobRunner::Start(bool is_just_opened) {
  GuardedRuntime& runtime = context_.runtime;
  job_.stage = QueuedJob::Stage::kStarting;
  stall_ = {};
  Saved saved{job_.plan};
  job_.came_running |= context_.queue.WorkersAreAt(*job_.plan);
  // Another job may have given the table its types since this one was accepted.
  if (!job_.is_new || job_.plan->spec().has_partition() ||
      job_.plan->fleet().workers() != context_.roster.alive()) {
    const bool has_begun =
        (job_.finished && !job_.finished->receipts().empty()) || context_.queue.WorkersAreAt(*job_.plan);
    std::optional<Workforce> workers;
    if (context_.roster.alive() > 0 && (job_.plan->steps().empty() || !has_begun || is_just_opened))
      workers = context_.workforce();
    job_.is_new = false;
    saved = co_await scope_.Persist(
        [&store = runtime.store(), &pool = runtime.store_pool(),
         plan = job_.next_plan ? job_.next_plan : job_.plan, is_just_opened, workers,
         runs_again = job_.runs_again] {
          return ReadSaved(store, pool, plan, is_just_opened, workers, runs_again);
        },
        std::bind_front(&JobRunner::OnStartFault, this));
  }
  job_.is_new = false;
  job_.next_plan.reset();
  if (job_.plan != saved.plan) {
    *job_.figures.mutable_report() = AfterRevision(job_.figures.report());
    if (!saved.progress.has_report()) *saved.progress.mutable_report() = job_.figures.report();
    job_.shortage.reset();
    job_.Adopt(saved.plan);
  }
  job_.has_seen_output |= saved.sees_output;
  if (saved.outcome) co_return context_.end(job_, *saved.outcome);
  if (saved.awaits_log) co_return AwaitOutput(ShortLogError(*job_.plan));
  if (!saved.sees_output) {
    const Error unseen = UnseenOutputError(*job_.plan);
    job_.has_lost_output = job_.came_running && saved.has_other_output;
    co_return context_.queue.IsLastTry(job_) ? OnStartFault(unseen) : AwaitOutput(unseen);
  }
  if (job_.plan->steps().empty()) co_return AwaitOtherWorkers(saved.misfit);
  try {
    job_.plan = std::make_shared<const Plan>(UpgradePlan(*job_.plan));
  } catch (const Error& error) {
    co_return context_.end(job_, Failed(job_.figures, ToFailure(error)));
  }
  if (job_.finished && job_.finished->run_id() == job_.plan->run_id()) saved.progress = *job_.finished;
  job_.ForgetFaults();
  job_.stage = QueuedJob::Stage::kRunning;
  context_.note(
      std::format("job {} {}", job_.id(), saved.progress.receipts().empty() ? "starts" : "goes on"));
  scheduler_ = std::make_unique<Scheduler>(
      runtime_, *job_.plan, context_.roster, saved.progress,
      Scheduler::Hooks{.send_orders = context_.send_orders,
                       .note = context_.note,
                       .on_proposal = [this] { OnProposal(); },
                       .on_unseen_output = [this] { OnUnseenOutput(); },
                       .is_given = [this](const Address& worker) { return context_.is_given(job_, worker); },
                       .is_being_planned = [this] { return job_.is_being_planned || job_.next_plan; }});
  scheduler_->Tick();
}

// The output may be in the middle of a restore, or only this leader may lack it. So the job does not fail.
void JobRunner::AwaitOutput(const Error& fault) {
  context_.queue.NoteFault(job_, fault);
  job_.is_unknown = context_.queue.HasLongBeenStuck(job_);
  context_.rest(job_);
}

void JobRunner::OnStartFault(const Error& fault) {
  context_.queue.NoteFault(job_, fault);
  const bool is_lasting = fault.kind() != ErrorKind::kUnavailable;
  if (is_lasting && context_.queue.IsLastTry(job_))
    return context_.end(job_, Failed(job_.figures, ToFailure(fault)));
  if (is_lasting || job_.is_held_up) context_.rest(job_);
}

// Workers come one by one, and the first may be the small ones.
void JobRunner::AwaitOtherWorkers(const std::optional<Error>& misfit) {
  if (misfit && context_.roster.IsSettled())
    return context_.end(job_, Failed(job_.figures, ToFailure(*misfit)));
  job_.shortage = {.since = context_.runtime.Now(), .misfit = misfit ? misfit->what() : ""};
  context_.rest(job_);
}

void JobRunner::OnUnseenOutput() {
  job_.figures = scheduler_->Status();
  OnStartFault(UnseenOutputError(*job_.plan));
}

void JobRunner::OnProposal() {
  const Outcome& proposal = *scheduler_->proposal();
  const bool succeeds = proposal.status().state() == JobStatus::COMMITTED;
  if (succeeds && !job_.plan->has_opening()) context_.queue.Learn(*job_.plan, proposal.status().report());
  if (!succeeds || !job_.plan->has_opening()) return context_.end(job_, proposal);
  // Its real plan is now in the store.
  *job_.figures.mutable_report() = AfterOpening(proposal.status().report());
  scheduler_.reset();
  Start(/*is_just_opened=*/!std::exchange(job_.runs_again, false));
}

bool JobRunner::IsStalled(double seconds) {
  if (!scheduler_) return false;
  const bool lacks_workers = IsStalledByShortage();
  return IsStalledByStore(seconds) || lacks_workers;
}

bool JobRunner::IsStalledByStore(double seconds) {
  // A store that may only be slow is no fault of a job that holds up nobody.
  const std::string cause = scheduler_->Obstacle(context_.queue.jobs().size() > 1);
  if (cause.empty() && stall_.seconds == 0) return false;
  if (const double progress = scheduler_->Status().progress(); progress > stall_.progress) {
    stall_ = {.progress = progress};
    job_.ForgetFaults();
  }
  if (cause.empty()) return false;
  stall_.seconds += seconds;
  if (stall_.seconds <= kStalledSeconds) return false;
  context_.queue.NoteFault(job_, Error(ErrorKind::kUnavailable, cause));
  return job_.is_held_up;
}

bool JobRunner::IsStalledByShortage() {
  if (!scheduler_->LacksWorkers()) {
    job_.shortage.reset();
    return false;
  }
  const double now = context_.runtime.Now();
  const double progress = scheduler_->Status().progress();
  if (!job_.shortage || progress > job_.shortage->progress)
    job_.shortage = {.since = now, .progress = progress, .looked_at = now};
  // The first look at whether to plan it again comes before this.
  return context_.roster.alive() > 0 &&
         now - job_.shortage->since >= kShortageSeconds + kWaitingAnswerSeconds;
}

}  // namespace nearjoin
