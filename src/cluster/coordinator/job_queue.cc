#include "cluster/coordinator/job_queue.h"

#include <format>
#include <ranges>
#include <tuple>

#include "job/bottleneck.h"
#include "job/commit.h"
#include "job/empty_input.h"
#include "job/history.h"
#include "job/ledger.h"
#include "job/stored_parts.h"
#include "job/timeline.h"
#include "plan/status.h"
#include "planner/experience.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr size_t kEndedJobsKept = 50;
constexpr size_t kWaitingJobsPerLook = 8;
constexpr int kTries = 3;
constexpr double kBytesReadPerSecond = 50e6;

// What the store has of one job. Of a known one, only the outcome is read.
struct Found {
  std::optional<Plan> plan;
  std::optional<Outcome> outcome;
  std::optional<JobStatus> ending;
  bool was_running = false;
  uint32_t min_workers = UINT32_MAX;
  std::string problem;
};

Found ReadJob(const Ledger& ledger, const std::string& job_id, bool is_known) {
  Found found;
  try {
    if (is_known) return {.outcome = ledger.ReadOutcome(job_id)};
    found.plan = ledger.ReadPlan(job_id);
    if (found.plan) found.ending = ledger.ReadEnding(*found.plan);
    if (!found.plan || found.ending) return found;
    found.outcome = ledger.ReadOutcome(*found.plan);
    if (found.plan->steps().empty()) {
      found.min_workers = ledger.ReadMinWorkers(*found.plan);
    } else {
      found.was_running = ledger.WasRunning(*found.plan);
    }
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    found.problem = ToFailure(error).message();
  }
  return found;
}

// Of the jobs that are not `known`, and of those that are `wanted`. One of the many calls is likely to meet a
// passing fault, which must not spoil the rest.
std::vector<Found> LookInStore(const Ledger& ledger, const std::set<std::string>& known,
                               std::vector<std::string> wanted, Pool& store_pool) {
  for (const std::string& job_id : ledger.QueuedJobs()) {
    if (!known.contains(job_id)) wanted.push_back(job_id);
  }
  std::vector<Found> found(wanted.size());
  store_pool.ParallelFor(wanted.size(), [&](size_t job) {
    for (int tries = 1;; ++tries) {
      try {
        return void(found[job] = ReadJob(ledger, wanted[job], known.contains(wanted[job])));
      } catch (const Error&) {
        if (tries == kTries) throw;
      }
    }
  });
  return found;
}

}  // namespace

JobQueue::JobQueue(Runtime& runtime, const CoordinatorOptions& options, const Roster& roster, Hooks hooks)
    : runtime_(runtime),
      state_url_(options.state_url),
      roster_(roster),
      alone_(options.alone),
      link_(options.link),
      hooks_(std::move(hooks)) {
  if (alone_) return;
  KeepHistory();
  FollowStore();
}

Detached JobQueue::FollowStore() {
  for (const Ledger ledger(runtime_.store(), state_url_);; co_await scope_.Sleep(kQueuePollSeconds)) {
    std::set<std::string> known = closed_;
    for (const std::string& job_id : jobs_ | std::views::keys) known.insert(job_id);
    closed_lately_.clear();
    std::vector<Found> all;
    try {
      all = co_await scope_.Try(
          std::bind_front(LookInStore, ledger, known, JobsToLookAt(), std::ref(runtime_.store_pool())));
    } catch (const Error& error) {
      is_unreadable_ = error.kind() != ErrorKind::kUnavailable;
      if (is_unreadable_) hooks_.note(ToFailure(error).message());
      continue;
    }
    state_answered_at_ = runtime_.Now();
    for (Found& found : all) {
      if (!found.problem.empty()) hooks_.note(found.problem);
      // A client may have asked about the job meanwhile, or cancelled it.
      if (found.plan && !closed_lately_.contains(found.plan->job_id())) {
        QueuedJob& job = Add(std::move(*found.plan));
        job.is_taken_over |= !job.has_seen_output;
        job.was_running = found.was_running;
        job.min_workers = std::min(job.min_workers, found.min_workers);
        if (found.ending && job.stage == QueuedJob::Stage::kQueued) {
          // Only its clean-up is left, which needs no workers.
          job.stage = QueuedJob::Stage::kEnding;
          Finish(job.plan, *found.ending, /*may_be_told=*/true);
        }
      }
      QueuedJob* job = found.outcome ? Find(found.outcome->status().job_id()) : nullptr;
      if (job == nullptr || job->is_ending() || job->runs_again) continue;
      hooks_.on_decided(*job, *found.outcome);
    }
    is_known_ = true;
  }
}

std::vector<std::string> JobQueue::JobsToLookAt() {
  std::vector<std::string> chosen;
  std::vector<std::string> waiting;
  for (const auto& [job_id, job] : jobs_) {
    if (!job.is_ending()) (job.has_crew() ? chosen : waiting).push_back(job_id);
  }
  std::ranges::rotate(waiting, std::ranges::upper_bound(waiting, looked_at_));
  for (const std::string& job_id : waiting | std::views::take(kWaitingJobsPerLook))
    chosen.push_back(looked_at_ = job_id);
  return chosen;
}

Detached JobQueue::FollowLinksOf(std::shared_ptr<const Plan> plan) {
  const std::string real_out = co_await scope_.Insist([plan] { return FollowLinks(plan->spec().out()); });
  if (QueuedJob* job = Find(plan->job_id()); job != nullptr && !real_out.empty()) job->real_out = real_out;
}

QueuedJob& JobQueue::Add(Plan plan) {
  QueuedJob& job = jobs_[plan.job_id()];
  if (job.plan) return job;
  job.min_workers = plan.min_workers();
  ForgetOtherRuns(plan.job_id(), plan.submitted_us());
  job.real_out = plan.real_out().empty() ? plan.spec().out() : plan.real_out();
  job.Adopt(std::make_shared<const Plan>(std::move(plan)));
  if (job.plan->real_out().empty()) FollowLinksOf(job.plan);
  notes_.Keep(job.plan);
  return job;
}

void JobQueue::ForgetOtherRuns(const std::string& job_id, std::optional<int64_t> submitted_us) {
  std::erase_if(ended_, [&](const JobStatus& ended) {
    return ended.job_id() == job_id && ended.submitted_us() != submitted_us;
  });
}

QueuedJob* JobQueue::Find(const std::string& job_id) {
  const auto job = jobs_.find(job_id);
  return job == jobs_.end() ? nullptr : &job->second;
}

const JobStatus* JobQueue::FindEnded(const std::string& job_id) const {
  const auto ended =
      std::ranges::find_if(ended_, [&](const JobStatus& status) { return status.job_id() == job_id; });
  return ended == ended_.end() ? nullptr : &*ended;
}

bool JobQueue::Knows(const std::string& job_id) const {
  return jobs_.contains(job_id) || std::ranges::any_of(history_.jobs(), [&](const JobStatus& past) {
           return past.job_id() == job_id && past.state() != JobStatus::REFUSED;
         });
}

bool JobQueue::AwaitsWorkers(const QueuedJob& job) const {
  return !job.is_ending() && job.plan->steps().empty() && roster_.alive() < std::max(job.min_workers, 1U);
}

bool JobQueue::WorkersAreAt(const Plan& plan) const {
  const std::string run = JobRunOf(plan);
  return roster_.Any([&](const Heartbeat& latest) {
    return JobRunOf(latest.plan_id()) == run || JobRunOf(latest.leaving_plan_id()) == run;
  });
}

void JobQueue::NoteFault(QueuedJob& job, const Error& fault) {
  const double now = runtime_.Now();
  job.store_fault = ToFailure(fault).message();
  job.faulty_since = job.faulty_since.value_or(now);
  if (fault.kind() != ErrorKind::kUnavailable) {
    job.stuck_since = job.stuck_since.value_or(now);
    job.is_held_up = false;  // The store answers, so later jobs for its rows need not wait.
  } else if (now - *job.faulty_since > kTakeOverStuckSeconds &&
             now - state_answered_at_ < 2 * kQueuePollSeconds) {
    job.is_held_up = true;
  }
}

bool JobQueue::HasLongBeenStuck(const QueuedJob& job) const {
  return alone_ || (job.stuck_since && runtime_.Now() - *job.stuck_since > kTakeOverStuckSeconds);
}

// If this leader has never seen the output, its own mount is probably missing.
bool JobQueue::IsLastTry(const QueuedJob& job) const {
  return (alone_ || job.has_seen_output || job.has_lost_output) && HasLongBeenStuck(job);
}

Detached JobQueue::End(QueuedJob& job, Outcome proposal) {
  Require(!job.is_ending(), "a job to be ended once");
  job.stage = QueuedJob::Stage::kEnding;
  job.shortage.reset();
  job.figures = proposal.status();
  job.figures.clear_failure();
  const std::shared_ptr<const Plan> plan = job.plan;
  Scope& scope = commits_.try_emplace(job.id(), runtime_).first->second;
  const JobStatus status = co_await Commit(job, std::make_shared<const Outcome>(std::move(proposal)), scope);
  if (HasEnded(status)) co_return void(Finish(plan, status, /*may_be_told=*/false));
  hooks_.note(std::format("job {} has lost files that its commit needs, and makes them again", job.id()));
  job.stage = QueuedJob::Stage::kQueued;
  job.runs_again = true;
  job.Adopt(plan);
  job.ForgetFaults();
  commits_.erase(job.id());
}

Future<> JobQueue::Shelve(std::string job_id) {
  commits_.erase(job_id);
  const auto job = jobs_.extract(job_id);
  if (!job) co_return {};
  closed_.insert(job_id);
  closed_lately_.insert(job_id);
  for (const auto& wake : job.mapped().watchers) wake();
  std::ignore = notes_.Drop(*job.mapped().plan);
  co_await scope_.Succeeds(
      [ledger = Ledger(runtime_.store(), state_url_), job_id] { ledger.Dequeue(job_id); });
  closed_.erase(job_id);
  co_return {};
}

Detached JobQueue::Finish(std::shared_ptr<const Plan> plan, JobStatus ending, bool may_be_told) {
  jobs_.at(ending.job_id()).has_ending = true;
  jobs_.at(ending.job_id()).is_unknown = false;
  commits_.erase(ending.job_id());
  const Future<> notes_are_gone = notes_.Drop(*plan).Within(scope_.life());
  // Workers may still be writing parts of a job that was cut short, or second copies of a committed job's
  // parts. The clean-up waits for them, or it would leave those files behind.
  const bool is_committed = ending.state() == JobStatus::COMMITTED;
  const bool has_lost_nodes = jobs_.at(ending.job_id()).is_taken_over ||
                              ending.report().counters().workers_lost() > 0 ||
                              !ending.report().sat_out().empty();
  // A cluster may be stopped as soon as its client has heard, and the parts of one file are a copy of its
  // rows. So they go first, unless the output is slow to answer.
  const auto delete_parts = [&](double seconds) {
    return scope_.Expect([&](const auto& wake) {
      const auto work = [plan, ending, &store = runtime_.store(), &pool = runtime_.store_pool()] {
        FreeRoom(store, *plan, pool, ending);
      };
      scope_.Try(
          Scope::Lane::kStore, 0, WithValue(work), [wake](bool /*done*/) { wake(); },
          [wake](const Error& /*error*/) { wake(); });
      scope_.After(seconds, wake);
    });
  };
  const bool has_copy = !alone_ && plan->spec().single_file();
  if (may_be_told) Close(ending);
  const bool tells = !alone_ && !may_be_told;
  if (has_copy && is_committed) co_await delete_parts(kShortDrainSeconds);
  if (tells && is_committed) Close(ending);
  const double deadline = runtime_.Now() + (is_committed ? kLongDrainSeconds : kShortDrainSeconds);
  while (!alone_ && runtime_.Now() <= deadline && WorkersAreAt(*plan))
    co_await scope_.Sleep(kPollSoonSeconds);
  if (has_copy && !is_committed) co_await delete_parts(kWaitingAnswerSeconds);
  if (tells && !is_committed) Close(ending);
  // This comes first, since the history may need the room.
  const auto free_room = [ending](Store& store, const Plan& ended, Pool& pool) {
    FreeRoom(store, ended, pool, ending);
  };
  const bool is_freed = co_await CleanUp(free_room, plan);
  // Until the stored history has the job, only its place in the store's queue shows it to the next leader.
  if (!alone_ && is_freed) {
    co_await scope_.Expect([this](const auto& wake) {
      on_history_saved_.push_back(wake);
      on_history_();
    });
  }
  co_await notes_are_gone;
  if (is_freed) co_await CleanUp(Dequeue, plan);
  if (alone_) Close(ending);
  closed_.erase(ending.job_id());
  if (!alone_ && has_lost_nodes) SweepLateWrites(ending.job_id());
}

// If a step fails, the job is still in the store's queue, and whoever finds it there ends it again. Without a
// cluster nobody may, so a mount gets a few tries, as a bucket does within each call.
Future<bool> JobQueue::CleanUp(std::function<void(Store&, const Plan&, Pool&)> step,
                               std::shared_ptr<const Plan> plan) {
  const auto work = [=, &store = runtime_.store(), &pool = runtime_.store_pool()] {
    step(store, *plan, pool);
  };
  for (int tries = alone_ && !IsS3(plan->spec().out()) ? kTries : 1; tries > 0; --tries) {
    if (co_await scope_.Succeeds(work)) co_return true;
  }
  co_return false;
}

// A node that was cut off may never learn that its last write arrived, and so cannot take it back.
Detached JobQueue::SweepLateWrites(std::string job_id) {
  const Ledger ledger(runtime_.store(), state_url_);
  for (double pause = kQueuePollSeconds; pause < kForgetSeconds;) {
    co_await scope_.Sleep(std::exchange(pause, 2 * pause));
    co_await scope_.Succeeds([ledger, job_id] { ledger.DeleteLateFiles(job_id); });
  }
}

Future<CommitOptions> JobQueue::OptionsFor(const QueuedJob& job, const Outcome& proposal, Scope& scope) {
  using enum CommitOptions::Faults;
  CommitOptions options{
      .now_us = runtime_.WallMicros(),
      .is_witness = job.is_own || job.has_lost_output || hooks_.is_witness(job.id()),
      // A cancel takes the job off the queue after as long as a fault takes to count.
      .counts = HasLongBeenStuck(job) || job.cancelled_at ? kLasting : kNone,
      .has_waited = job.faulty_since && runtime_.Now() - *job.faulty_since > kTakeOverStuckSeconds,
      .link = link_};
  const bool reads_base = proposal.status().state() == JobStatus::COMMITTED &&
                          MayLackBaseRows(*job.plan, proposal.status().report());
  if (reads_base && options.counts == kLasting && !alone_) {
    if (!co_await hooks_.inputs_are_gone(*job.plan).Within(scope.life())) options.counts = kLastingOfOutput;
  }
  co_return options;
}

// Only a cancel does not wait a passing fault out.
void JobQueue::NoteUnknown(QueuedJob& job, const Error& fault) const {
  job.is_unknown = job.cancelled_at ? runtime_.Now() - *job.cancelled_at > kTakeOverStuckSeconds
                                    : fault.kind() != ErrorKind::kUnavailable && HasLongBeenStuck(job);
}

Future<> JobQueue::AwaitNextTry(const QueuedJob& job, Scope& scope) {
  const double tried_at = runtime_.Now();
  do {
    co_await scope.Sleep(kStuckRetrySeconds);
  } while (job.is_unknown && job.watched_at < tried_at && runtime_.Now() - tried_at < kUnknownRetrySeconds);
  co_return {};
}

Future<JobStatus> JobQueue::Commit(QueuedJob& job, std::shared_ptr<const Outcome> proposal, Scope& scope) {
  const double began = runtime_.Now();
  const double seconds_to_read = static_cast<double>(BytesOf(*proposal)) / kBytesReadPerSecond;
  bool is_repeat = false;
  for (JobStatus status;; co_await AwaitNextTry(job, scope).Within(scope.life())) {
    try {
      if (!HasEnded(status)) {
        status.Clear();
        // A cancel still counts while the rehearsal fails.
        if (job.cancelled_at && proposal->status().state() == JobStatus::COMMITTED)
          proposal = std::make_shared<const Outcome>(Cancelled(proposal->status()));
        CommitOptions options = co_await OptionsFor(job, *proposal, scope).Within(scope.life());
        // The workers have read the parts back, which the leader repeats once the wait has cost as much.
        options.is_repeat = std::exchange(is_repeat, true);
        options.doubts_parts = options.is_repeat && runtime_.Now() - began > seconds_to_read;
        const auto commit = [&store = runtime_.store(), &pool = runtime_.store_pool(), plan = job.plan,
                             proposal,
                             options] { return nearjoin::Commit(store, *plan, *proposal, options, pool); };
        status = co_await scope.Try(commit);
        if (status.state() == JobStatus::QUEUED && job.cancelled_at) continue;
        if (status.state() == JobStatus::QUEUED) co_return status;
        if (!HasEnded(status)) throw ToError(status.failure());
        Report& report = *status.mutable_report();
        // Only the wall clock counts the time between an earlier leader's outcome and this commit.
        AddCommit(report, std::max(report.seconds() + runtime_.Now() - began,
                                   AgeOf(*job.plan, runtime_.WallMicros())));
        status.set_waits_for(WaitsFor(report));
        status.clear_seconds_left();
        if (status.has_store_fault()) status.clear_activity();
        status.clear_store_fault();
        status.clear_ending_is_unknown();
        JudgeLateness(status, runtime_.WallMicros());
      }
      co_return co_await scope.Try(
          [ledger = Ledger(runtime_.store(), job.plan->state_url()), status] { return ledger.End(status); });
    } catch (const Error& error) {
      NoteFault(job, error);
      job.is_unknown = false;
      if (status.ending_is_unknown()) NoteUnknown(job, error);
    }
  }
}

void JobQueue::Close(const JobStatus& ending) {
  const auto job = jobs_.extract(ending.job_id());
  closed_.insert(ending.job_id());
  closed_lately_.insert(ending.job_id());
  if (FindEnded(ending.job_id()) == nullptr) ended_.push_back(ending);
  for (const auto& wake : job.mapped().watchers) wake();
  if (ended_.size() > kEndedJobsKept) ended_.pop_front();
  Remember(ending);
  hooks_.on_ended(ending);
}

Detached JobQueue::KeepHistory() {
  const Ledger ledger(runtime_.store(), state_url_);
  History saved = co_await scope_.Insist([ledger] { return ledger.ReadHistory(); },
                                         [this](const Error& /*error*/) { has_tried_history_ = true; });
  has_tried_history_ = true;
  history_ = Continue(saved, history_);
  for (const JobStatus& past : saved.jobs()) {
    const double age = static_cast<double>(runtime_.WallMicros() - past.submitted_us()) / 1e6;
    if (past.state() != JobStatus::REFUSED && age - past.report().seconds() < kForgetSeconds)
      SweepLateWrites(past.job_id());
  }
  std::string version;
  for (double looked_at = runtime_.Now();;) {
    // An earlier leader's write, or one that timed out, may have replaced the stored history.
    if (runtime_.Now() - looked_at >= kQueuePollSeconds) {
      const std::string latest = co_await scope_.Insist([ledger] { return ledger.HistoryVersion(); });
      if (std::exchange(version, latest) != latest) {
        saved = co_await scope_.Insist([ledger] { return ledger.ReadHistory(); });
        history_ = Continue(saved, history_);
      }
      looked_at = runtime_.Now();
    }
    const auto waiting = std::exchange(on_history_saved_, {});
    if (history_.SerializeAsString() != saved.SerializeAsString()) {
      saved = history_;
      co_await SaveHistory(saved);
    } else if (waiting.empty()) {
      co_await scope_.Expect(
          [this](const auto& wake) { scope_.After(2 * kQueuePollSeconds, on_history_ = wake); });
    }
    for (const auto& wake : waiting) wake();
    // The history costs more to write than a small job's own records, so jobs that end together share a
    // write.
    if (!jobs_.empty()) co_await scope_.Sleep(kBeatSeconds);
  }
}

Future<> JobQueue::SaveHistory(History history) {
  const auto save = [ledger = Ledger(runtime_.store(), state_url_), history] { ledger.SaveHistory(history); };
  try {
    co_await scope_.Try(WithValue(save));
    co_return {};
  } catch (const Error& error) {
    hooks_.note(error.what());
    is_history_refused_ = error.kind() != ErrorKind::kUnavailable;
  }
  if (is_history_refused_) {
    for (const auto& wake : std::exchange(on_history_refused_, {})) wake();
  }
  co_await scope_.Insist(save, [this](const Error& error) { hooks_.note(error.what()); });
  is_history_refused_ = false;
  co_return {};
}

void JobQueue::Remember(const JobStatus& job) {
  nearjoin::Remember(history_, job);
  on_history_();
}

Future<> JobQueue::AwaitHistory() {
  return scope_.Expect([this](const auto& wake) {
    scope_.After(alone_ || is_history_refused_ ? 0 : kWaitingAnswerSeconds,
                 on_history_saved_.emplace_back(wake));
    std::erase_if(on_history_refused_, std::mem_fn(&Future<>::Promise::is_kept));
    on_history_refused_.push_back(wake);
    on_history_();
  });
}

void JobQueue::Learn(const Plan& plan, const Report& report) {
  *history_.mutable_experience() = nearjoin::Learn(history_.experience(), plan, report);
}

std::optional<Experience> JobQueue::CurrentExperience() const {
  if (!history_.has_experience()) return std::nullopt;
  Experience current = history_.experience();
  if (!roster_.Any([&](const Heartbeat& latest) { return latest.stripes_name() == current.stripes_name(); }))
    current.clear_stripes();
  return current;
}

}  // namespace nearjoin
