#include "cluster/coordinator/leader.h"

#include <format>
#include <ranges>

#include "base/hash.h"
#include "cluster/coordinator/election.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "plan/build.h"
#include "plan/folders.h"
#include "plan/status.h"
#include "plan/steps.h"

namespace nearjoin {

using enum QueuedJob::Stage;

Leader::Leader(GuardedRuntime& runtime, const CoordinatorOptions& options, const Roster& roster,
               SecondOpinions& opinions, uint64_t epoch, std::function<void(const std::string&)> note)
    : runtime_(runtime),
      roster_(roster),
      alone_(options.alone),
      epoch_(epoch),
      note_(std::move(note)),
      queue_(runtime, options, roster,
             {.on_decided = std::bind_front(&Leader::End, this),
              .on_ended = std::bind_front(&Leader::OnEnded, this),
              .note = note_,
              .inputs_are_gone = std::bind_front(&SecondOpinions::NoWorkerFindsInputs, &opinions),
              .is_witness = std::bind_front(&SecondOpinions::IsWitnessOf, &opinions)}),
      clients_(runtime, queue_, roster, opinions, epoch > 1,
               {.status_of = std::bind_front(&Leader::StatusOf, this),
                .cancel = std::bind_front(&Leader::Cancel, this),
                .end = std::bind_front(&Leader::End, this),
                .on_queued = std::bind_front(&Leader::DivideWorkersSoon, this),
                .prove_lead =
                    [&store = runtime.store(), options, epoch] {
                      Require(options.alone || IsLatestEpoch(store, options.state_url, epoch),
                              "no later leader");
                    }}),
      context_{.runtime = runtime,
               .roster = roster,
               .opinions = opinions,
               .queue = queue_,
               .note = note_,
               .send_orders = std::bind_front(&Leader::SendOrders, this),
               .is_given = [this](const QueuedJob& job,
                                  const Address& worker) { return crews_.JobOf(worker) == job.id(); },
               .workforce = std::bind_front(&Leader::CurrentWorkforce, this),
               .end = std::bind_front(&Leader::End, this),
               .rest = std::bind_front(&Leader::Rest, this),
               .contain =
                   [this, life = scope_.life()](const std::string& job_id, const auto& step) {
                     if (*life) Contain(job_id, step);
                   }} {}

Scheduler* Leader::SchedulerOf(const std::string& job_id) const {
  const auto runner = runners_.find(job_id);
  return runner == runners_.end() ? nullptr : runner->second.scheduler();
}

void Leader::WithSchedulerOf(const std::string& job_id, const std::function<void(Scheduler&)>& call) {
  // The id is copied, since it may be the key of a runner that ends.
  if (Scheduler* scheduler = SchedulerOf(job_id)) Contain(std::string(job_id), [&] { call(*scheduler); });
}

void Leader::Contain(const std::string& job_id, const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& exception) {
    const Error error = Error::From(exception);
    QueuedJob* job = queue_.Find(job_id);
    // A fault of the machine, or of the queue itself, is for the next leader to get past.
    if (error.kind() == ErrorKind::kUnavailable || job == nullptr || job->is_ending()) throw;
    End(*job, Failed(job->figures, ToFailure(error)));
  }
}

void Leader::Tick() {
  // A review looks at every worker, and those of a large fleet have news less often.
  if (++skipped_ticks_ < HeartbeatSecondsAmong(roster_.alive()) / kBeatSeconds && !has_fleet_changed_) return;
  has_fleet_changed_ = false;
  const double seconds = kTickSeconds * std::exchange(skipped_ticks_, 0);
  const double now = runtime_.Now();
  const bool goes_well = std::ranges::any_of(runners_ | std::views::values, &JobRunner::goes_well);
  for (auto& [job_id, job] : queue_.jobs()) {
    if (job.faulty_since || (job.has_crew() && runners_.at(job_id).may_be_held_up()))
      context_.opinions.SuspectSharesOf(job.plan->spec());
    if (goes_well) job.rest.NoteSoundWork(seconds);
    job.is_new = false;  // Its output may go down while it waits.
    Contain(job_id, [&] {
      if (job.has_crew() && runners_.at(job_id).IsStalled(seconds) && crews_.IsInTheWay(job, now)) Rest(job);
    });
  }
  WatchTablesOfQueue();
  DivideWorkers();
  for (QueuedJob& job : queue_.jobs() | std::views::values) {
    if (job.is_being_planned) continue;
    Contain(job.id(), [&] { replanner_.Look(job, SchedulerOf(job.id())); });
    if (job.stage == kQueued && job.plan->steps().empty() && !queue_.AwaitsWorkers(job) && roster_.complete())
      PlanAhead(job);
  }
  for (auto runner = runners_.begin(); runner != runners_.end();)
    WithSchedulerOf(runner++->first, &Scheduler::Tick);
}

// One fault often takes the tables of a whole backlog, whose jobs must not each hold the workers to find that
// out.
void Leader::WatchTablesOfQueue() {
  const auto jobs = queue_.jobs() | std::views::values;
  const bool has_fault =
      std::ranges::any_of(jobs, [](const QueuedJob& job) { return job.faulty_since && !job.stuck_since; }) ||
      std::ranges::any_of(runners_ | std::views::values, &JobRunner::may_be_held_up);
  const bool is_held_up = std::ranges::any_of(jobs, &QueuedJob::is_held_up);
  const auto is_in_line = [&](const QueuedJob& job) {
    return !job.has_crew() && !job.is_ending() && !job.shortage && !job.stuck_since &&
           !queue_.AwaitsWorkers(job);
  };
  const bool has_backlog = has_fault && std::ranges::count_if(jobs, is_in_line) > 1;
  for (QueuedJob& job : jobs) {
    job.has_dead_table = false;
    if (!has_backlog || !is_in_line(job)) continue;
    const auto watch = [&](const std::string& url, const std::string& file = "") {
      if (!url.empty()) tables_.Suspect(url, file);
      job.has_dead_table |= is_held_up && tables_.dead().contains(url);
    };
    const JobSpec& spec = job.plan->spec();
    watch(spec.out(), JobMarkerUrl(*job.plan));
    // A share may list its folders and yet fail every read.
    const auto watch_input = [&](const std::string& url, const Snapshot& table) {
      watch(table.files().empty() ? url : table.files(0).url());
    };
    watch_input(spec.queries().url(), job.plan->queries());
    watch_input(spec.exclude(), job.plan->exclusions());
    if (const IndexInput* index = IndexOf(*job.plan)) {
      watch_input(spec.index(), index->table());
      watch(spec.base().url());
    } else {
      watch_input(spec.base().url(), job.plan->base());
      watch(spec.index());
    }
  }
}

void Leader::DivideWorkersSoon() {
  if (!is_division_due_) scope_.After(0, [this] { DivideWorkers(); });
  is_division_due_ = true;
}

void Leader::DivideWorkers() {
  is_division_due_ = false;
  if (is_halted_ || !queue_.is_known() || clients_.MayLackShares()) return;
  const auto [stopped, started, resized] = crews_.Divide(runtime_.Now());
  for (const std::string& job_id : stopped) {
    note_(std::format("job {} gives its workers to another", job_id));
    Release(*queue_.Find(job_id), kQueued);
  }
  for (const std::string& job_id : resized) WithSchedulerOf(job_id, &Scheduler::Tick);
  for (const std::string& job_id : started)
    Contain(job_id,
            [&] { runners_.try_emplace(job_id, context_, *queue_.Find(job_id)).first->second.Start(); });
}

void Leader::Release(QueuedJob& job, QueuedJob::Stage next) {
  if (!job.finished) job.finished.emplace();
  job.was_running = false;
  if (Scheduler* scheduler = SchedulerOf(job.id())) {
    Scope& saving = savings_.try_emplace(job.id(), runtime_).first->second;
    std::ignore = saving.Insist(scheduler->Saving(/*gives_way=*/!job.next_plan));
    job.figures = scheduler->Status();
    job.finished = scheduler->Finished();
    job.useless_workers = scheduler->crew().CountBarred();
  }
  job.figures.clear_activity();
  job.figures.clear_waits_for();
  job.figures.clear_queries_per_second();
  job.stage = next;
  runners_.erase(job.id());
  DivideWorkersSoon();
}

void Leader::Rest(QueuedJob& job) {
  if (job.stage == kRunning)
    note_(std::format("job {} makes no progress, and gives its workers back", job.id()));
  const bool has_run = job.stage == kRunning;
  Release(job, kResting);
  job.rest.Begin(runtime_.Now(), has_run ? std::optional(job.finished->receipts_size()) : std::nullopt);
}

Workforce Leader::CurrentWorkforce() const {
  return {roster_.Machines(), queue_.CurrentExperience(), runtime_.Now() - grew_at_ < kShortageSeconds};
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
  } catch (const Error& error) {
    // Its start meets the same error, and judges it.
    note_(std::format("job {} cannot be planned: {}", request->job_id(), error.what()));
  }
  if (!plan) co_await scope_.Sleep(kShortageSeconds);
  QueuedJob* queued = queue_.Find(request->job_id());
  if (queued == nullptr) co_return;
  queued->is_being_planned = false;
  if (!plan || queued->stage != kQueued || queued->plan != request) co_return;
  queued->Adopt(std::make_shared<const Plan>(std::move(*plan)));
}

void Leader::Halt() {
  is_halted_ = true;
  while (!runners_.empty()) Release(runners_.begin()->second.job(), kQueued);
}

// The latest, since one whose ending is unknown may stay for good.
const Plan* Leader::StuckJob() const {
  const auto jobs = queue_.jobs() | std::views::values;
  const auto latest = std::ranges::max_element(jobs, {}, &QueuedJob::stuck_since);
  return latest != jobs.end() && (*latest).stuck_since ? (*latest).plan.get() : nullptr;
}

void Leader::Cancel(QueuedJob& job) {
  if (job.cancelled_at) return;
  job.cancelled_at = runtime_.Now();
  job.is_unknown = false;
  End(job, Cancelled(StatusOf(job)));
}

void Leader::End(QueuedJob& job, Outcome proposal) {
  if (job.is_ending()) return;
  runners_.erase(job.id());
  savings_.erase(job.id());
  queue_.End(job, std::move(proposal));
  DivideWorkersSoon();
}

void Leader::OnEnded(const JobStatus& ending) {
  note_(std::format("job {} ends as {}", ending.job_id(), StateName(ending)));
  DivideWorkersSoon();
}

// A new worker may be what a resting job lacks.
void Leader::OnJoined(const Address& worker) {
  grew_at_ = runtime_.Now();
  has_fleet_changed_ = true;
  for (auto& [job_id, job] : queue_.jobs()) {
    WithSchedulerOf(job_id, [&](Scheduler& scheduler) { scheduler.OnJoined(worker); });
    if (job.has_crew() || !job.shortage || !CanRunOn(*job.plan, roster_.Machines())) continue;
    job.shortage.reset();
    job.stage = kQueued;
  }
}

void Leader::OnLost(const Address& worker, uint64_t incarnation) {
  sent_.erase(worker);
  has_fleet_changed_ = true;
  WithSchedulerFor(worker, [&](Scheduler& scheduler) { scheduler.OnLost(worker, incarnation); });
}

void Leader::OnHeartbeat(const Address& worker) {
  if (SchedulerFor(worker) != nullptr)
    return WithSchedulerFor(worker, [&](Scheduler& scheduler) { scheduler.OnHeartbeat(worker); });
  SendOrders(worker);
}

void Leader::SendOrders(const Address& worker) {
  Scheduler* scheduler = SchedulerFor(worker);
  if (scheduler == nullptr) {
    // While its job may yet go on, here or under another leader, a worker keeps what it holds.
    const QueuedJob* job = queue_.Find(JobOfJobRun(JobRunOf(roster_.members().at(worker).latest.plan_id())));
    if (!queue_.is_known() || (job != nullptr && !job->is_ending())) return;
  }
  Message message;
  Orders& orders = *message.mutable_orders();
  orders.set_build_generation(kBuildGeneration);
  orders.set_epoch(epoch_);
  orders.set_heartbeat_seconds(roster_.HeartbeatSeconds());
  if (scheduler != nullptr) scheduler->FillOrders(worker, orders);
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
  if (!job.has_crew() && (job.is_ending() || job.shortage || queue_.AwaitsWorkers(job))) return;
  ++ahead.jobs;
  const Scheduler* scheduler = SchedulerOf(job.id());
  const double share =
      std::min(1.0, static_cast<double>(PlannedCrew(*job.plan)) / std::max(roster_.alive(), 1U));
  ahead.seconds += share * (scheduler != nullptr ? scheduler->SecondsLeft() : job.figures.seconds_left());
}

JobStatus Leader::StatusOf(const QueuedJob& job) const {
  Ahead ahead;
  for (const QueuedJob& other : queue_.jobs() | std::views::values) {
    if (other.has_crew() || other.place() < job.place()) Count(other, ahead);
  }
  return StatusBehind(ahead, job);
}

JobStatus Leader::StatusBehind(const Ahead& ahead, const QueuedJob& job) const {
  JobStatus status = job.figures;
  if (const Scheduler* scheduler = SchedulerOf(job.id())) {
    status = scheduler->Status();
  } else if (queue_.AwaitsWorkers(job)) {
    status.set_activity(std::format("waiting for {} workers, of which {} are up",
                                    std::max(job.min_workers, 1U), roster_.alive()));
    status.set_waits_for("workers");
  } else if (job.shortage) {
    SetWaitingForWorkers(status, *job.plan, job.shortage->misfit);
  } else if (job.has_crew() || job.is_ending() || job.waits_for_store()) {
    status.set_state(JobStatus::RUNNING);
    status.set_activity(job.is_ending() ? "committing" : "starting");
    status.set_waits_for(kWaitsForStore);
  } else {
    status.set_state(JobStatus::QUEUED);
    if (ahead.jobs > 0) {
      status.set_seconds_left(status.seconds_left() + ahead.seconds);
      status.set_waits_for(std::format("the queue, with {} ahead", ahead.jobs));
    }
  }
  // Until its files are opened, nobody knows how long it will take.
  if (job.plan->has_opening() && job.has_crew()) {
    status.clear_progress();
    status.clear_seconds_left();
    if (status.activity().empty()) status.set_activity("planning");
  }
  if (!job.store_fault.empty()) SetWaitingForStore(status, job.store_fault);
  if (job.is_unknown) status.set_ending_is_unknown(true);
  // Its client stays for a job in any other state.
  if (is_halted_ && !job.is_ending()) status.set_state(JobStatus::QUEUED);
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
  if (!runners_.empty()) latest.Clear();
  std::vector<const QueuedJob*> line;
  for (const QueuedJob& job : queue_.jobs() | std::views::values) line.push_back(&job);
  std::ranges::sort(line, {},
                    [&](const QueuedJob* job) { return std::pair(!job->has_crew(), job->place()); });
  for (Ahead ahead; const QueuedJob* job : line) {
    const JobStatus current = StatusBehind(ahead, *job);
    if (queue_.FindEnded(job->id()) == nullptr) *status.add_jobs() = current;
    const Scheduler* scheduler = SchedulerOf(job->id());
    for (const SatOut& each : current.report().sat_out()) {
      const bool is_back = scheduler != nullptr && scheduler->crew().members().contains(each.worker()) &&
                           !scheduler->crew().IsOut(each.worker());
      if (job->has_crew() && !is_back) *latest.add_sat_out() = each;
    }
    Count(*job, ahead);
  }
  std::ranges::sort(*status.mutable_jobs(), {}, &JobStatus::submitted_us);
  return latest;
}

}  // namespace nearjoin
