#include "cluster/coordinator/leader.h"

#include <format>
#include <ranges>
#include <variant>

#include "job/admission.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "plan/spec.h"
#include "plan/status.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr double kPollSeconds = 2;
constexpr double kDrainSeconds = 5;
constexpr double kDrainPollSeconds = 0.05;
constexpr size_t kEndedJobsKept = 50;

}  // namespace

Leader::Leader(Runtime& runtime, const CoordinatorOptions& options, const Roster& roster, uint64_t epoch,
               std::function<void(const std::string&)> note)
    : runtime_(runtime),
      options_(options),
      roster_(roster),
      epoch_(epoch),
      note_(std::move(note)),
      knows_queue_(options.alone),
      scope_(runtime) {
  if (!options.alone) PollQueue();
}

void Leader::OnRequest(const Address& client, const Request& request) {
  const Caller caller{client, request.number()};
  try {
    if (request.has_submit()) {
      Submit(caller, request.submit());
    } else if (request.has_watch()) {
      const double seconds = request.watch().wait_ms() / 1000.0;
      WithJob(caller, request.watch().job_id(), [=, this](Job& job) { Watch(caller, job, seconds); });
    } else if (request.has_cancel()) {
      WithJob(caller, request.cancel().job_id(), [=, this](Job& job) {
        job.watchers[++sequence_] = caller;
        Outcome proposal;
        *proposal.mutable_status() = StatusOf(job);
        proposal.mutable_status()->set_state(JobStatus::CANCELLED);
        End(job, std::move(proposal));
      });
    }
  } catch (const Error& error) {
    Refuse(caller, error);
  }
}

void Leader::Answer(const Caller& caller, const JobStatus& status) {
  Message message;
  message.mutable_response()->set_number(caller.number);
  *message.mutable_response()->mutable_job() = status;
  runtime_.Send(caller.client, std::move(message));
}

void Leader::Refuse(const Caller& caller, const Error& error) {
  Message message;
  Response& response = *message.mutable_response();
  response.set_number(caller.number);
  *(error.kind() == ErrorKind::kUnavailable ? response.mutable_try_again() : response.mutable_failure()) =
      ToFailure(error);
  runtime_.Send(caller.client, std::move(message));
}

void Leader::Submit(const Caller& caller, const Request::Submit& submit) {
  ValidateSpec(submit.spec());
  // Either would let a client overwrite files that are not its job's.
  if (!options_.alone && (submit.spec().single_file() || IsWithin(submit.spec().out(), options_.state_url))) {
    throw Error(ErrorKind::kUsage, "a cluster's output must be a Delta table outside its --state");
  }
  if (!options_.alone || !submit.job_id().empty()) ValidateJobId(submit.job_id());
  // A client repeats a request that takes long, and planning twice would take longer.
  const std::string key = submit.SerializeAsString();
  admitting_[key].push_back(caller);
  if (admitting_[key].size() > 1) return;

  latest_submitted_us_ = std::max(latest_submitted_us_ + 1, runtime_.WallMicros());
  const Submission submission{.job_id = submit.job_id(),
                              .spec = submit.spec(),
                              .state_url = options_.alone ? LocalStateUrl(submit.spec()) : options_.state_url,
                              .machines = roster_.Machines(),
                              .submitted_us = latest_submitted_us_,
                              .nonce = runtime_.Random()};
  scope_.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime_.store(), &pool = runtime_.store_pool(), submission] {
        Plan plan = Admit(store, submission, pool);
        auto ending = Ledger(store, plan.state_url()).ReadEnding(plan.job_id());
        return std::pair(std::move(plan), std::move(ending));
      },
      [this, key](std::pair<Plan, std::optional<JobStatus>> admitted) {
        auto& [plan, ending] = admitted;
        const JobStatus* ended = ending ? &*ending : FindEnded(plan.job_id());
        const JobStatus status = ended != nullptr ? *ended : StatusOf(Enqueue(std::move(plan)));
        for (const Caller& each : admitting_.at(key)) Answer(each, status);
        admitting_.erase(key);
        RunNext();
      },
      [this, key](const Error& error) {
        for (const Caller& each : admitting_.at(key)) Refuse(each, error);
        admitting_.erase(key);
      });
}

const JobStatus* Leader::FindEnded(const std::string& job_id) const {
  const auto ended =
      std::ranges::find_if(ended_, [&](const JobStatus& status) { return status.job_id() == job_id; });
  return ended == ended_.end() ? nullptr : &*ended;
}

// Answers by itself if the job has ended, or is unknown.
void Leader::WithJob(const Caller& caller, const std::string& job_id,
                     const std::function<void(Job&)>& action) {
  ValidateJobId(job_id);
  if (const auto job = jobs_.find(job_id); job != jobs_.end()) return action(job->second);
  if (const JobStatus* ended = FindEnded(job_id)) return Answer(caller, *ended);
  scope_.Try(
      Scope::Lane::kStore, 0,
      [ledger = Ledger(runtime_.store(), options_.state_url), job_id]() -> std::variant<JobStatus, Plan> {
        if (auto ended = ledger.ReadEnding(job_id)) return *ended;
        if (auto plan = ledger.ReadPlan(job_id)) return ledger.Accept(*plan);
        throw Error(ErrorKind::kUsage, std::format("there is no job '{}'", job_id),
                    "`nearjoin status` lists jobs");
      },
      [=, this](std::variant<JobStatus, Plan> found) {
        if (const auto* ended = std::get_if<JobStatus>(&found)) return Answer(caller, *ended);
        action(Enqueue(std::get<Plan>(std::move(found))));
      },
      [this, caller](const Error& error) { Refuse(caller, error); });
}

void Leader::Watch(const Caller& caller, Job& job, double seconds) {
  const uint64_t watcher = ++sequence_;
  job.watchers[watcher] = caller;
  scope_.After(seconds, [this, caller, watcher, job_id = job.plan->job_id()] {
    const auto job = jobs_.find(job_id);
    if (job != jobs_.end() && job->second.watchers.erase(watcher) > 0) Answer(caller, StatusOf(job->second));
  });
}

// Finds the jobs of earlier leaders, and notices what a rival has accepted or decided meanwhile.
void Leader::PollQueue() {
  struct Found {
    std::vector<Plan> plans;
    std::optional<Outcome> outcome;
    std::vector<std::string> problems;
  };
  const auto known = jobs_ | std::views::keys;
  const auto again = [this] { scope_.After(kPollSeconds, [this] { PollQueue(); }); };
  scope_.Try(
      Scope::Lane::kStore, 0,
      [ledger = Ledger(runtime_.store(), options_.state_url), running = running_,
       known = std::set<std::string>(known.begin(), known.end())] {
        Found found;
        for (const std::string& job_id : ledger.QueuedJobs()) {
          try {
            if (auto plan = known.contains(job_id) ? std::nullopt : ledger.ReadPlan(job_id)) {
              found.plans.push_back(std::move(*plan));
            }
          } catch (const Error& error) {
            if (error.kind() == ErrorKind::kUnavailable) throw;
            found.problems.push_back(ToFailure(error).message());
          }
        }
        if (!running.empty()) found.outcome = ledger.ReadOutcome(running);
        return found;
      },
      [this, again](Found found) {
        for (Plan& plan : found.plans) Enqueue(std::move(plan));
        for (const std::string& problem : found.problems) note_(problem);
        if (found.outcome && found.outcome->status().job_id() == running_)
          End(jobs_.at(running_), *found.outcome);
        knows_queue_ = true;
        RunNext();
        again();
      },
      [again](const Error& /*error*/) { again(); });
}

Leader::Job& Leader::Enqueue(Plan plan) {
  latest_submitted_us_ = std::max(latest_submitted_us_, plan.submitted_us());
  Job& job = jobs_[plan.job_id()];
  if (!job.plan) job.plan = std::make_shared<const Plan>(std::move(plan));
  return job;
}

void Leader::RunNext() {
  if (!running_.empty() || !knows_queue_) return;
  const Job* next = nullptr;
  for (const Job& job : jobs_ | std::views::values) {
    if (!job.ending && (next == nullptr || job.plan->submitted_us() < next->plan->submitted_us()))
      next = &job;
  }
  if (next == nullptr) return;
  // Just after a restart, starting without the workers not yet heard would throw their work away.
  if (roster_.alive() < next->plan->fleet().workers() && !roster_.complete()) return;
  running_ = next->plan->job_id();

  using Saved = std::pair<std::optional<Outcome>, std::vector<Receipt>>;
  const auto still_starting = [this, plan = next->plan] {
    return running_ == plan->job_id() && jobs_.at(running_).plan == plan && !jobs_.at(running_).ending;
  };
  scope_.Persist(
      0,
      [ledger = Ledger(runtime_.store(), next->plan->state_url()), &pool = runtime_.store_pool(),
       plan = next->plan] {
        return Saved(ledger.ReadOutcome(plan->job_id()), ledger.ReadProgress(*plan, pool));
      },
      [this, still_starting](const Saved& saved) {
        if (!still_starting()) return;
        Job& job = jobs_.at(running_);
        if (saved.first) return End(job, *saved.first);
        note_(std::format("job {} {}", running_, saved.second.empty() ? "starts" : "goes on"));
        scheduler_.emplace(runtime_, *job.plan, roster_, saved.second,
                           Scheduler::Hooks{[this](const Address& worker) { SendOrders(worker); }, note_});
        Tick();
      },
      [this, still_starting](const Error& error) {
        if (error.kind() == ErrorKind::kUnavailable || !still_starting()) return;
        End(jobs_.at(running_), Failed(StatusOf(jobs_.at(running_)), ToFailure(error)));
      });
}

void Leader::CheckRunning() {
  if (scheduler_ && scheduler_->proposal()) End(jobs_.at(running_), *scheduler_->proposal());
}

void Leader::End(Job& job, Outcome proposal) {
  if (std::exchange(job.ending, true)) return;
  if (job.plan->job_id() == running_) {
    scheduler_.reset();
    job.last_status = proposal.status();
  }
  const auto failed = [this, plan = job.plan](const Error& error) {
    if (!Delays(*plan, error)) Ended(plan, Failed(nearjoin::StatusOf(*plan), ToFailure(error)).status());
  };
  scope_.Persist(
      0,
      [&store = runtime_.store(), &pool = runtime_.pool(), plan = job.plan, proposal = std::move(proposal),
       now_us = runtime_.WallMicros()] { return Publish(store, *plan, proposal, now_us, pool); },
      [this, plan = job.plan, began = runtime_.Now()](JobStatus status) {
        Report& report = *status.mutable_report();
        report.set_committing_seconds(runtime_.Now() - began);
        report.set_seconds(report.seconds() + report.committing_seconds());
        scope_.Persist(
            0, [ledger = Ledger(runtime_.store(), plan->state_url()), status] { return ledger.End(status); },
            [this, plan](const JobStatus& ending) {
              AwaitWorkers(plan, ending, runtime_.Now() + kDrainSeconds);
            },
            [this, plan, status](const Error& error) {
              if (!Delays(*plan, error)) Ended(plan, status);
            });
      },
      failed);
}

bool Leader::Delays(const Plan& plan, const Error& error) {
  if (error.kind() != ErrorKind::kUnavailable) return false;
  const auto job = jobs_.find(plan.job_id());
  if (job != jobs_.end()) job->second.store_fault = ToFailure(error).message();
  return true;
}

// A job that is cut short has writes under way. Were it swept and announced first, they would be left behind.
void Leader::AwaitWorkers(const std::shared_ptr<const Plan>& plan, const JobStatus& status, double deadline) {
  const auto is_at_work = [&](const Roster::Member& member) {
    return member.alive &&
           (member.latest.run_id() == plan->run_id() || member.latest.leaving_run_id() == plan->run_id());
  };
  if (options_.alone || status.state() == JobStatus::COMMITTED || runtime_.Now() > deadline ||
      std::ranges::none_of(roster_.members() | std::views::values, is_at_work)) {
    return Ended(plan, status);
  }
  scope_.After(kDrainPollSeconds, [=, this] { AwaitWorkers(plan, status, deadline); });
}

void Leader::Ended(const std::shared_ptr<const Plan>& plan, const JobStatus& status) {
  const auto announce = [this, status] {
    if (FindEnded(status.job_id()) == nullptr) {
      note_(std::format("job {} ends as {}", status.job_id(), JobStatus::State_Name(status.state())));
      ended_.push_back(status);
      if (ended_.size() > kEndedJobsKept) ended_.pop_front();
    }
    for (const Caller& caller : jobs_.at(status.job_id()).watchers | std::views::values)
      Answer(caller, status);
    jobs_.erase(status.job_id());
    if (running_ == status.job_id()) running_.clear();
    RunNext();
  };
  // A process without a cluster exits on the answer, so it cleans up first. If that fails, the job is
  // still in the queue, and whoever finds it there ends it again.
  const bool sweep_first = options_.alone;
  const auto swept = [=](const auto& /*result*/) {
    if (sweep_first) announce();
  };
  scope_.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime_.store(), &pool = runtime_.store_pool(), plan] {
        Sweep(store, *plan, pool);
        return true;
      },
      swept, swept);
  if (!sweep_first) announce();
}

void Leader::OnJoined(const Address& worker) {
  if (scheduler_) scheduler_->OnJoined(worker);
}

void Leader::OnLost(const Address& worker, uint64_t incarnation) {
  if (scheduler_) scheduler_->OnLost(worker, incarnation);
  CheckRunning();
}

void Leader::OnHeartbeat(const Address& worker) {
  if (scheduler_) {
    scheduler_->OnHeartbeat(worker);
    CheckRunning();
  } else if (knows_queue_ && (running_.empty() ? jobs_.empty() : jobs_.at(running_).ending)) {
    // Until the leader knows that there is no job, workers keep what they hold.
    SendOrders(worker);
  }
}

void Leader::Tick() {
  RunNext();
  if (scheduler_) scheduler_->Tick();
  CheckRunning();
}

void Leader::SendOrders(const Address& worker) {
  Message message;
  Orders& orders = *message.mutable_orders();
  orders.set_epoch(epoch_);
  orders.set_in_doubt(in_doubt_);
  orders.set_sequence(++sequence_);
  orders.set_heartbeat_seconds(roster_.HeartbeatSeconds());
  if (scheduler_) scheduler_->FillOrders(worker, orders);
  runtime_.Send(worker, std::move(message));
}

JobStatus Leader::StatusOf(const Job& job) const {
  const bool running = job.plan->job_id() == running_;
  if (running && scheduler_) return scheduler_->Status();
  JobStatus status = job.last_status.value_or(nearjoin::StatusOf(*job.plan));
  status.set_state(running ? JobStatus::RUNNING : JobStatus::QUEUED);
  if (running) status.set_activity(job.ending ? "committing" : "starting");
  if (!job.store_fault.empty()) SetWaitingForStore(status, job.store_fault);
  return status;
}

void Leader::DescribeJobs(ClusterStatus& status) const {
  status.mutable_jobs()->Assign(ended_.begin(), ended_.end());
  for (const auto& [job_id, job] : jobs_) {
    if (FindEnded(job_id) == nullptr) *status.add_jobs() = StatusOf(job);
  }
  std::ranges::sort(*status.mutable_jobs(), {}, &JobStatus::submitted_us);
}

}  // namespace nearjoin
