#include "cluster/coordinator/leader.h"

#include <format>
#include <ranges>

#include "base/hash.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "job/timeline.h"
#include "plan/build.h"
#include "plan/status.h"
#include "planner/planner.h"

namespace nearjoin {

Leader::Leader(Runtime& runtime, const CoordinatorOptions& options, const Roster& roster,
               SecondOpinions& opinions, uint64_t epoch, std::function<void(const std::string&)> note)
    : runtime_(runtime),
      roster_(roster),
      epoch_(epoch),
      note_(std::move(note)),
      queue_(runtime),
      history_(runtime),
      ender_(runtime, queue_, roster, options.alone, std::bind_front(&Leader::OnEnded, this)),
      clients_(runtime, options.state_url, queue_, history_, roster, opinions,
               {.status_of = std::bind_front(&Leader::StatusOf, this),
                .cancel = std::bind_front(&Leader::Cancel, this),
                .on_queued = std::bind_front(&Leader::RunNext, this)}),
      scope_(runtime) {
  if (options.alone) return;
  history_.Follow(options.state_url);
  queue_.Follow(options.state_url, {.running = [this] { return running_; },
                                    .on_decided = std::bind_front(&Leader::End, this),
                                    .note = note_});
}

void Leader::RunNext() {
  // A job that cannot end must not hold up the others.
  if (const QueuedJob* job = queue_.Find(running_); job != nullptr && job->is_ending && job->stuck_since)
    running_.clear();
  const auto is_under_way = [this](const Plan& plan) {
    return std::ranges::any_of(roster_.members() | std::views::values, [&](const Roster::Member& member) {
      return member.alive && member.latest.run_id() == plan.run_id();
    });
  };
  QueuedJob* next = running_.empty() && queue_.is_known() ? queue_.Next(is_under_way) : nullptr;
  if (next == nullptr) return;
  // Just after a restart, starting without the workers not yet heard would throw their work away.
  if (roster_.alive() < next->plan->fleet().workers() && !roster_.complete()) return;
  running_ = next->id();
  if (std::exchange(next->is_new, false)) return Start(*next, {next->plan});

  const auto starting = [this, start = ++starts_, job_id = running_]() -> QueuedJob* {
    QueuedJob* job = start == starts_ && running_ == job_id ? queue_.Find(job_id) : nullptr;
    return job != nullptr && !job->is_ending ? job : nullptr;
  };
  scope_.Persist(
      0,
      [&store = runtime_.store(), &pool = runtime_.store_pool(), known = next->plan,
       is_just_opened = std::exchange(next->is_just_opened, false)] {
        const Ledger ledger(store, known->state_url());
        auto opened = ledger.ReadOpened(*known);
        const auto plan = opened ? std::make_shared<const Plan>(std::move(*opened)) : known;
        if (opened && is_just_opened) return Saved{plan};
        // In this order, since the probe is deleted after the outcome is stored.
        return Saved{plan, SeesOutput(store, *plan), ledger.ReadOutcome(plan->job_id()),
                     ledger.ReadProgress(*plan, pool)};
      },
      [this, starting](const Saved& saved) {
        if (QueuedJob* job = starting()) Start(*job, saved);
      },
      [this, starting](const Error& error) {
        QueuedJob* job = starting();
        if (job != nullptr && error.kind() != ErrorKind::kUnavailable) SetAside(*job, error);
      });
}

void Leader::Start(QueuedJob& job, Saved saved) {
  if (std::exchange(job.plan, saved.plan) != saved.plan) {
    if (!saved.progress.has_report()) *saved.progress.mutable_report() = job.figures.report();
    job.figures = nearjoin::StatusOf(*job.plan);
  }
  job.has_seen_output |= saved.sees_output;
  if (saved.outcome) return End(job, *saved.outcome);
  if (!saved.sees_output) return SetAside(job, UnseenOutputError(*job.plan));
  try {
    job.plan = std::make_shared<const Plan>(UpgradePlan(*job.plan));
  } catch (const Error& error) {
    return End(job, Failed(job.figures, ToFailure(error)));
  }
  job.stuck_since.reset();
  job.store_fault.clear();
  note_(std::format("job {} {}", running_, saved.progress.receipts().empty() ? "starts" : "goes on"));
  scheduler_.emplace(runtime_, *job.plan, roster_, saved.progress,
                     Scheduler::Hooks{[this](const Address& worker) { SendOrders(worker); }, note_,
                                      [this] { CheckRunning(); }});
  Tick();
}

void Leader::SetAside(QueuedJob& job, const Error& cause) {
  job.store_fault = ToFailure(cause).message();
  job.NoteLastingFault(runtime_.Now());
  if (ender_.IsLastTry(job)) return End(job, Failed(job.figures, ToFailure(cause)));
  running_.clear();
}

std::string Leader::WantedProbe() const {
  for (const QueuedJob& job : queue_.jobs() | std::views::values) {
    if (job.stuck_since) return ProbeUrl(*job.plan);
  }
  return "";
}

void Leader::CheckRunning() {
  if (!scheduler_ || !scheduler_->proposal()) return;
  Outcome proposal = *scheduler_->proposal();
  // Its real plan is now in the store.
  if (QueuedJob& job = *queue_.Find(running_);
      job.plan->has_opening() && proposal.status().state() == JobStatus::COMMITTED) {
    *job.figures.mutable_report() = AfterOpening(proposal.status().report());
    job.is_just_opened = true;
    scheduler_.reset();
    running_.clear();
    return RunNext();
  }
  // The scheduler does not know of workers that run another version, so they are added to the report here.
  for (const auto& [worker, outsider] : roster_.outsiders()) {
    SatOut& entry = *proposal.mutable_status()->mutable_report()->add_sat_out();
    entry.set_worker(worker);
    entry.set_cause(outsider.cause);
  }
  End(*queue_.Find(running_), std::move(proposal));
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
    history_.Learn(*job.plan, proposal.status().report());
  if (job.id() == running_) scheduler_.reset();
  ender_.End(job, std::move(proposal));
}

void Leader::OnEnded(const JobStatus& ending) {
  note_(std::format("job {} ends as {}", ending.job_id(), JobStatus::State_Name(ending.state())));
  history_.Remember(ending);
  clients_.OnEnded(ending);
  if (running_ == ending.job_id()) running_.clear();
  RunNext();
}

void Leader::OnJoined(const Address& worker) {
  if (scheduler_) scheduler_->OnJoined(worker);
}

void Leader::OnRoutes(const Address& worker, Routes question) {
  if (scheduler_ && question.asks()) scheduler_->routes().Receive(worker, std::move(question));
}

void Leader::OnLost(const Address& worker, uint64_t incarnation) {
  sent_.erase(worker);
  if (scheduler_) scheduler_->OnLost(worker, incarnation);
  CheckRunning();
}

void Leader::OnHeartbeat(const Address& worker) {
  if (scheduler_) {
    scheduler_->OnHeartbeat(worker);
    return CheckRunning();
  }
  // While some job may yet go on, here or under another leader, workers keep what they hold.
  const QueuedJob* running = queue_.Find(running_);
  const auto is_ending = [](const auto& entry) { return entry.second.is_ending; };
  if (queue_.is_known() &&
      (running != nullptr ? running->is_ending : std::ranges::all_of(queue_.jobs(), is_ending)))
    SendOrders(worker);
}

void Leader::Tick() {
  RunNext();
  if (scheduler_) scheduler_->Tick();
  CheckRunning();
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

JobStatus Leader::StatusOf(const QueuedJob& job) const {
  JobStatus status = job.figures;
  if (job.id() == running_ && scheduler_) {
    status = scheduler_->Status();
    if (job.plan->has_opening()) status.clear_progress();
  } else if (job.id() == running_ || job.stuck_since) {
    status.set_state(JobStatus::RUNNING);
    status.set_activity(job.is_ending ? "committing" : "starting");
    status.set_waits_for(kWaitsForStore);
  } else {
    status = StatusInQueue(job);
  }
  if (!job.store_fault.empty()) SetWaitingForStore(status, job.store_fault);
  JudgeLateness(status, runtime_.WallMicros());
  return status;
}

JobStatus Leader::StatusInQueue(const QueuedJob& job) const {
  JobStatus status = job.figures;
  status.set_state(JobStatus::QUEUED);
  int ahead = 0;
  for (const auto& [job_id, other] : queue_.jobs()) {
    const bool is_running = job_id == running_;
    if (!is_running && (other.is_ending || other.place() >= job.place())) continue;
    ++ahead;
    status.set_seconds_left(status.seconds_left() + (is_running && scheduler_
                                                         ? scheduler_->SecondsLeft()
                                                         : other.figures.seconds_left()));
  }
  if (ahead > 0) status.set_waits_for(std::format("the queue, with {} ahead", ahead));
  return status;
}

void Leader::DescribeJobs(ClusterStatus& status) const {
  if (const auto known = clients_.CurrentExperience()) *status.mutable_fleet()->mutable_experience() = *known;
  for (const JobStatus& past : history_.history().jobs()) {
    if (!queue_.jobs().contains(past.job_id()) || queue_.FindEnded(past.job_id()) != nullptr)
      *status.add_jobs() = past;
  }
  for (const auto& [job_id, job] : queue_.jobs()) {
    if (queue_.FindEnded(job_id) == nullptr) *status.add_jobs() = StatusOf(job);
  }
  for (JobStatus& waiting : clients_.WaitingJobs()) *status.add_jobs() = std::move(waiting);
  std::ranges::sort(*status.mutable_jobs(), {}, &JobStatus::submitted_us);
}

Report Leader::LatestReport() const {
  if (const auto job = queue_.jobs().find(running_); job != queue_.jobs().end())
    return StatusOf(job->second).report();
  for (const JobStatus& past : history_.history().jobs() | std::views::reverse) {
    if (past.has_report()) return past.report();
  }
  return {};
}

}  // namespace nearjoin
