#include "cluster/coordinator/leader.h"

#include <format>
#include <limits>
#include <ranges>

#include "base/hash.h"
#include "cluster/coordinator/election.h"
#include "job/commit.h"
#include "job/forecast.h"
#include "job/ledger.h"
#include "job/old_snapshots.h"
#include "job/output.h"
#include "job/timeline.h"
#include "plan/build.h"
#include "plan/folders.h"
#include "plan/status.h"
#include "planner/planner.h"

namespace nearjoin {
namespace {

// What the store says of a job that may have been started before.
struct Saved {
  std::shared_ptr<const Plan> plan;
  bool sees_output = true;
  std::optional<Outcome> outcome;
  Progress progress;
};

// A job whose table was dropped has lost its probe, but the table that is there now may still settle its
// fate.
bool IsSuperseded(Store& store, const Plan& plan, Pool& store_pool) {
  try {
    return OpenOutput(store, plan, store_pool)->Pin().Supersedes(plan);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return false;
  }
}

// `workers` are those to plan it for, if it has done no work yet.
Saved ReadSaved(Store& store, Pool& store_pool, std::shared_ptr<const Plan> plan, bool is_just_opened,
                const std::optional<Workforce>& workers) {
  const Ledger ledger(store, plan->state_url());
  if (auto revised = ledger.ReadRevised(*plan)) {
    plan = std::make_shared<const Plan>(std::move(*revised));
    if (is_just_opened && plan->revision() == 0) return {plan};
  }
  // In this order, since the probe is deleted after the outcome is stored.
  Saved saved{plan, SeesOutput(store, *plan), FindOutcome(store, *plan, store_pool),
              ledger.ReadProgress(*plan, store_pool)};
  const bool is_fresh = workers && saved.progress.receipts().empty();
  if (!saved.sees_output && !saved.outcome && is_fresh && IsSuperseded(store, *plan, store_pool)) {
    *saved.outcome.emplace().mutable_status() = StatusOf(*plan);
    saved.outcome->mutable_status()->set_state(JobStatus::SUPERSEDED);
  }
  if (!saved.sees_output || saved.outcome) return saved;
  if (const auto doubt = DoubtAboutInputs(store, *plan, store_pool)) {
    saved.outcome = Failed(StatusOf(*plan), ToFailure(*doubt));
    return saved;
  }
  try {
    if (!(is_fresh && PlanFor(store, *plan, *workers, false)) && !Refit(store, *plan, store_pool))
      return saved;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUsage) throw;
    saved.outcome = Failed(StatusOf(*plan), ToFailure(error));
    return saved;
  }
  return ReadSaved(store, store_pool,
                   std::make_shared<const Plan>(ledger.ReadRun(plan->job_id(), NextRevisionRunOf(*plan))),
                   false, workers);
}

}  // namespace

Leader::Leader(GuardedRuntime& runtime, const CoordinatorOptions& options, const Roster& roster,
               SecondOpinions& opinions, uint64_t epoch, std::function<void(const std::string&)> note)
    : runtime_(runtime),
      roster_(roster),
      opinions_(opinions),
      alone_(options.alone),
      epoch_(epoch),
      note_(std::move(note)),
      queue_(runtime, options.state_url, roster, options.alone,
             {.running = [this] { return running_; },
              .on_decided = std::bind_front(&Leader::End, this),
              .on_ended = std::bind_front(&Leader::OnEnded, this),
              .note = note_,
              .inputs_are_gone = std::bind_front(&SecondOpinions::NoWorkerFindsInputs, &opinions)}),
      clients_(runtime, queue_, roster, opinions, epoch > 1,
               {.status_of = std::bind_front(&Leader::StatusOf, this),
                .cancel = std::bind_front(&Leader::Cancel, this),
                .on_queued = std::bind_front(&Leader::RunNext, this),
                .prove_lead = [&store = runtime.store(), options, epoch] {
                  Require(options.alone || IsLatestEpoch(store, options.state_url, epoch), "no later leader");
                }}) {}

void Leader::RunNext() {
  if (is_halted_) return;
  // A job that cannot end must not hold up the others.
  if (const QueuedJob* job = queue_.Find(running_); job != nullptr && job->is_ending && job->gives_way())
    running_.clear();
  QueuedJob* next = running_.empty() && queue_.is_known() ? queue_.Next() : nullptr;
  if (next == nullptr) return;
  // Just after a restart, starting without the workers not yet heard would throw their work away.
  if ((next->plan->steps().empty() || roster_.alive() < next->plan->fleet().workers()) && !roster_.complete())
    return;
  running_ = next->id();
  Start(*next, false);
}

Workforce Leader::CurrentWorkforce() const {
  return {roster_.Machines(), queue_.CurrentExperience(),
          roster_.alive() > workers_ || runtime_.Now() - grew_at_ < kShortageSeconds};
}

Detached Leader::PlanAhead(QueuedJob& job) {
  job.is_being_planned = true;
  const std::shared_ptr<const Plan> request = job.plan;
  std::optional<Plan> plan;
  try {
    plan = co_await scope_.Try([&store = runtime_.store(), request, workers = CurrentWorkforce()] {
      PlanFor(store, *request, workers, true);
      return Ledger(store, request->state_url()).ReadRevised(*request);
    });
  } catch (const Error&) {
    co_return;  // Its start meets the same error, and judges it.
  }
  QueuedJob* queued = queue_.Find(request->job_id());
  if (!plan || queued == nullptr || queued->is_ending || queued->plan != request) co_return;
  queued->figures = nearjoin::StatusOf(*plan);
  queued->figures.set_seconds_left(Forecast(*plan).SecondsLeft());
  queued->plan = std::make_shared<const Plan>(std::move(*plan));
}

Detached Leader::Start(QueuedJob& job, bool is_just_opened) {
  stall_ = {};
  Saved saved{job.plan};
  // Another job may have given the table its types since this one was accepted.
  if (!std::exchange(job.is_new, false) || job.plan->spec().has_partition() ||
      job.plan->fleet().workers() != roster_.alive()) {
    std::optional<Workforce> workers;
    if (roster_.alive() > 0 && (job.plan->steps().empty() || !queue_.WorkersAreAt(*job.plan)))
      workers = CurrentWorkforce();
    saved = co_await starting_.emplace(runtime_).Persist(
        [&store = runtime_.store(), &pool = runtime_.store_pool(), plan = job.plan, is_just_opened, workers] {
          return ReadSaved(store, pool, plan, is_just_opened, workers);
        },
        [this, &job](const Error& error) {
          if (error.kind() != ErrorKind::kUnavailable) return SetAside(job, error);
          queue_.NoteFault(job, error);
          if (!job.is_held_up) return;
          starting_.reset();
          running_.clear();
        });
  }
  if (const auto before = std::exchange(job.plan, saved.plan); before != saved.plan) {
    if (!before->has_opening()) job.figures.mutable_report()->clear_timeline();
    if (!saved.progress.has_report()) *saved.progress.mutable_report() = job.figures.report();
    job.shortage.reset();
    job.figures = nearjoin::StatusOf(*job.plan);
  }
  job.has_seen_output |= saved.sees_output;
  if (saved.outcome) co_return End(job, *saved.outcome);
  if (!saved.sees_output && job.stuck_since &&
      runtime_.Now() - std::max(*job.stuck_since, job.asked_workers_at) > kReliefSeconds) {
    job.asked_workers_at = runtime_.Now();
    // It has been deleted, and is not just a mount that this coordinator and some bad workers lack.
    if (co_await opinions_.NoWorkerFindsProbe(*job.plan).Within(starting_->life()))
      co_return End(job, Failed(job.figures, ToFailure(UnseenOutputError(*job.plan))));
  }
  if (!saved.sees_output) co_return SetAside(job, UnseenOutputError(*job.plan));
  try {
    job.plan = std::make_shared<const Plan>(UpgradePlan(*job.plan));
  } catch (const Error& error) {
    co_return End(job, Failed(job.figures, ToFailure(error)));
  }
  job.ForgetFaults();
  note_(std::format("job {} {}", running_, saved.progress.receipts().empty() ? "starts" : "goes on"));
  scheduler_.emplace(runtime_, *job.plan, roster_, saved.progress,
                     Scheduler::Hooks{[this](const Address& worker) { SendOrders(worker); }, note_,
                                      [this] { OnProposal(); }, [this] { OnUnseenOutput(); }});
  scheduler_->Tick();
}

void Leader::SetAside(QueuedJob& job, const Error& cause) {
  queue_.NoteFault(job, cause);
  if (queue_.IsLastTry(job)) return End(job, Failed(job.figures, ToFailure(cause)));
  running_.clear();
}

void Leader::Interrupt(QueuedJob& job) {
  if (job.id() != running_) return;
  if (scheduler_) job.figures = scheduler_->Status();
  job.figures.clear_activity();
  job.figures.clear_waits_for();
  starting_.reset();
  scheduler_.reset();
  running_.clear();
}

void Leader::WatchStall(QueuedJob& job) {
  if (alone_ || job.id() != running_ || !scheduler_) return;
  const double now = runtime_.Now();
  const std::string cause = CauseOfStall(job);
  if (cause.empty()) return;
  queue_.NoteFault(job, Error(ErrorKind::kUnavailable, cause));
  if (!job.is_held_up) return;
  if (const QueuedJob* next = queue_.Next(); next == nullptr || next->has_just_tried(now)) return;
  job.patience *= 2;
  note_(std::format("job {} waits for the store, and lets others go first", job.id()));
  Interrupt(job);
}

std::string Leader::CauseOfStall(QueuedJob& job) {
  std::string cause = scheduler_->RecentTrouble();
  const bool is_any_at_work = roster_.Any([&](const Heartbeat& latest) {
    if (latest.run_id() != job.plan->run_id() || latest.running().empty()) return false;
    if (latest.trouble().empty()) return true;
    cause = latest.trouble();
    return false;
  });
  if (is_any_at_work) cause.clear();
  if (cause.empty() && stall_.seconds == 0) return "";
  if (const double progress = scheduler_->Status().progress(); progress > stall_.progress) {
    stall_ = {.progress = progress};
    job.ForgetFaults();
  }
  if (!cause.empty()) stall_.seconds += kTickSeconds;
  return stall_.seconds > job.patience * kStalledSeconds ? cause : "";
}

void Leader::WatchShortage(QueuedJob& job) {
  const double now = runtime_.Now();
  const bool runs = job.id() == running_ && scheduler_;
  const auto help_has_come = [&] {
    return roster_.Any([&](const Heartbeat& latest) {
      return !job.shortage->incarnations.contains(latest.incarnation());
    }) && CanRunOn(*job.plan, roster_.Machines());
  };
  if (runs ? !scheduler_->LacksWorkers() : !job.shortage || help_has_come()) return job.shortage.reset();
  const double progress = runs ? scheduler_->Status().progress() : job.figures.progress();
  if (!job.shortage || progress > job.shortage->progress)
    job.shortage = {.since = now, .progress = progress, .looked_at = now, .workers = roster_.alive()};
  if (alone_ || now - job.shortage->looked_at >= kShortageSeconds) Replan(job);
  // Its first look comes before it gives way.
  if (!runs || roster_.alive() == 0 || now - job.shortage->since < kShortageSeconds + kWaitingAnswerSeconds)
    return;
  if (const QueuedJob* next = queue_.Next(); next == nullptr || next->shortage) return;
  note_(std::format("job {} lacks workers, and lets others go first", job.id()));
  for (const Roster::Member& member : roster_.members() | std::views::values) {
    if (member.alive) job.shortage->incarnations.insert(member.latest.incarnation());
  }
  Interrupt(job);
}

Detached Leader::Replan(QueuedJob& job) {
  if (is_replanning_) co_return;
  Shortage& shortage = *job.shortage;
  shortage.looked_at = runtime_.Now();
  // While workers are arriving, a plan for the first few would leave the rest idle.
  const bool are_arriving = std::exchange(shortage.workers, roster_.alive()) < roster_.alive();
  const std::vector<Machine> machines =
      job.id() == running_ && scheduler_ ? scheduler_->SoundMachines() : roster_.Machines();
  if (are_arriving || machines.empty() || CanRunOn(*job.plan, machines)) co_return;
  const std::shared_ptr<const Plan> plan = job.plan;
  const double waited = alone_ ? std::numeric_limits<double>::infinity() : runtime_.Now() - shortage.since;
  is_replanning_ = true;
  bool is_revised = false;
  std::optional<Error> error;
  try {
    is_revised = co_await scope_.Try([=, &store = runtime_.store(), progress = shortage.progress] {
      return nearjoin::Replan(store, *plan, machines, progress, waited);
    });
  } catch (const Error& caught) {
    error = caught;
  }
  is_replanning_ = false;
  // It may have ended meanwhile.
  QueuedJob* waiting = queue_.Find(plan->job_id());
  if (waiting == nullptr || waiting->is_ending || waiting->plan != plan || is_halted_) co_return;
  if (error && alone_) co_return End(*waiting, Failed(StatusOf(*waiting), ToFailure(*error)));
  if (error) note_(std::format("job {} cannot be planned again: {}", plan->job_id(), error->what()));
  if (!is_revised) co_return;
  note_(std::format("job {} is planned again, for the workers that there are", plan->job_id()));
  Interrupt(*waiting);
  waiting->shortage.reset();
  waiting->figures.mutable_report()->clear_sat_out();
}

void Leader::OnUnseenOutput() {
  QueuedJob& job = *queue_.Find(running_);
  job.figures = scheduler_->Status();
  scheduler_.reset();
  SetAside(job, UnseenOutputError(*job.plan));
}

void Leader::Halt() {
  is_halted_ = true;
  starting_.reset();
  scheduler_.reset();
  if (const QueuedJob* job = queue_.Find(running_); job != nullptr && !job->is_ending) running_.clear();
}

std::string Leader::WantedProbe() const {
  for (const auto& [job_id, job] : queue_.jobs()) {
    if (job.stuck_since) return ProbeUrl(*job.plan);
  }
  return "";
}

void Leader::OnProposal() {
  QueuedJob& job = *queue_.Find(running_);
  const Outcome& proposal = *scheduler_->proposal();
  if (!job.plan->has_opening() || proposal.status().state() != JobStatus::COMMITTED)
    return End(job, proposal);
  // Its real plan is now in the store.
  *job.figures.mutable_report() = AfterOpening(proposal.status().report());
  scheduler_.reset();
  Start(job, true);
}

void Leader::Cancel(QueuedJob& job) {
  job.is_cancelled = true;
  Outcome proposal;
  *proposal.mutable_status() = StatusOf(job);
  proposal.mutable_status()->set_state(JobStatus::CANCELLED);
  proposal.mutable_status()->clear_store_fault();
  End(job, std::move(proposal));
}

void Leader::End(QueuedJob& job, Outcome proposal) {
  if (job.is_ending) return;
  if (job.id() == running_ && scheduler_ && proposal.status().state() == JobStatus::COMMITTED)
    queue_.Learn(*job.plan, proposal.status().report());
  if (job.id() == running_) {
    starting_.reset();
    scheduler_.reset();
  }
  queue_.End(job, std::move(proposal));
}

void Leader::OnEnded(const JobStatus& ending) {
  note_(std::format("job {} ends as {}", ending.job_id(), JobStatus::State_Name(ending.state())));
  if (running_ == ending.job_id()) running_.clear();
  RunNext();
}

void Leader::OnLost(const Address& worker, uint64_t incarnation) {
  sent_.erase(worker);
  if (scheduler_) scheduler_->OnLost(worker, incarnation);
}

void Leader::OnHeartbeat(const Address& worker) {
  if (scheduler_) return scheduler_->OnHeartbeat(worker);
  // While some job may yet go on, here or under another leader, workers keep what they hold.
  const QueuedJob* running = queue_.Find(running_);
  const auto needs_none = [&](const auto& entry) {
    return entry.second.is_ending || queue_.AwaitsWorkers(entry.second);
  };
  if (queue_.is_known() &&
      (running != nullptr ? running->is_ending : std::ranges::all_of(queue_.jobs(), needs_none)))
    SendOrders(worker);
}

void Leader::Tick() {
  const QueuedJob* running = queue_.Find(running_);
  const bool goes_well = running != nullptr && !running->faulty_since && stall_.seconds == 0;
  for (QueuedJob& job : queue_.jobs() | std::views::values) {
    if (goes_well) job.passed_seconds += kTickSeconds;
    job.is_new = false;  // Its output may go down while it waits.
    WatchShortage(job);
    WatchStall(job);
  }
  if (roster_.alive() > workers_) grew_at_ = runtime_.Now();
  workers_ = roster_.alive();
  RunNext();
  for (QueuedJob& job : queue_.jobs() | std::views::values) {
    if (job.plan->steps().empty() && job.id() != running_ && !job.is_ending && !job.is_being_planned &&
        !queue_.AwaitsWorkers(job) && roster_.complete())
      PlanAhead(job);
  }
  if (scheduler_) scheduler_->Tick();
}

void Leader::SendOrders(const Address& worker) {
  Message message;
  Orders& orders = *message.mutable_orders();
  orders.set_build_generation(kBuildGeneration);
  orders.set_epoch(epoch_);
  orders.set_heartbeat_seconds(roster_.HeartbeatSeconds());
  if (scheduler_) scheduler_->FillOrders(worker, orders);
  orders.set_digest(Hash(orders.SerializeAsString()));
  auto& [digest, sent_at] = sent_[worker];
  const bool has_them = roster_.members().at(worker).latest.orders_digest() == orders.digest();
  if (digest == orders.digest() && (has_them || runtime_.Now() - sent_at < kBeatSeconds / 2)) return;
  digest = orders.digest();
  sent_at = runtime_.Now();
  orders.set_sequence(++sequence_);
  runtime_.Send(worker, std::move(message));
}

void Leader::Count(const QueuedJob& job, Ahead& ahead) const {
  if (job.id() != running_ && queue_.AwaitsWorkers(job)) return;
  ++ahead.jobs;
  ahead.seconds +=
      job.id() == running_ && scheduler_ ? scheduler_->SecondsLeft() : job.figures.seconds_left();
}

JobStatus Leader::StatusOf(const QueuedJob& job) const {
  Ahead ahead;
  for (const auto& [job_id, other] : queue_.jobs()) {
    if (job_id == running_ || (!other.is_ending && !other.shortage && other.place() < job.place()))
      Count(other, ahead);
  }
  return StatusBehind(ahead, job);
}

JobStatus Leader::StatusBehind(const Ahead& ahead, const QueuedJob& job) const {
  JobStatus status = job.figures;
  if (job.id() == running_ && scheduler_) {
    status = scheduler_->Status();
  } else if (queue_.AwaitsWorkers(job)) {
    status.set_activity(std::format("waiting for {} workers, of which {} are up",
                                    std::max(job.min_workers, 1U), roster_.alive()));
    status.set_waits_for("workers");
  } else if (job.shortage) {
    SetWaitingForWorkers(status, *job.plan);
  } else if (job.id() == running_ || job.gives_way()) {
    status.set_state(JobStatus::RUNNING);
    status.set_activity(job.is_ending ? "committing" : "starting");
    status.set_waits_for(kWaitsForStore);
  } else {
    status.set_state(JobStatus::QUEUED);
    if (ahead.jobs > 0) {
      status.set_seconds_left(status.seconds_left() + ahead.seconds);
      status.set_waits_for(std::format("the queue, with {} ahead", ahead.jobs));
    }
  }
  // Until its files are opened, nobody knows how long it will take.
  if (job.plan->has_opening() && job.id() == running_) {
    status.clear_progress();
    status.clear_seconds_left();
    if (status.activity().empty()) status.set_activity("planning");
  }
  if (!job.store_fault.empty()) SetWaitingForStore(status, job.store_fault);
  JudgeLateness(status, runtime_.WallMicros());
  return status;
}

Report Leader::DescribeJobs(ClusterStatus& status) const {
  if (const auto known = queue_.CurrentExperience()) *status.mutable_fleet()->mutable_experience() = *known;
  Report latest;
  for (const JobStatus& past : queue_.history().jobs()) {
    if (!queue_.jobs().contains(past.job_id()) || queue_.FindEnded(past.job_id()) != nullptr)
      *status.add_jobs() = past;
    if (past.has_report()) latest = past.report();
  }
  std::vector<const QueuedJob*> line;
  for (const QueuedJob& job : queue_.jobs() | std::views::values) line.push_back(&job);
  std::ranges::sort(line, {},
                    [&](const QueuedJob* job) { return std::pair(job->id() != running_, job->place()); });
  for (Ahead ahead; const QueuedJob* job : line) {
    const JobStatus current = StatusBehind(ahead, *job);
    if (queue_.FindEnded(job->id()) == nullptr) *status.add_jobs() = current;
    if (job->id() == running_) latest = current.report();
    if (job->id() == running_ || !(job->is_ending || job->shortage)) Count(*job, ahead);
  }
  std::ranges::sort(*status.mutable_jobs(), {}, &JobStatus::submitted_us);
  return latest;
}

}  // namespace nearjoin
