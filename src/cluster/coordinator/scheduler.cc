#include "cluster/coordinator/scheduler.h"

#include <format>
#include <ranges>

#include "base/arithmetic.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "plan/status.h"

namespace nearjoin {
namespace {

constexpr size_t kMaxVictims = 10;
constexpr double kTroubleShownSeconds = 3;
// Progress is saved this often: a share of the job's age, within limits.
constexpr double kSaveShare = 0.01;
constexpr double kMinSaveSeconds = 0.5;
constexpr double kMaxSaveSeconds = 4;

double AgeOf(const Plan& plan, Runtime& runtime) {
  return std::max(0.0, static_cast<double>(runtime.WallMicros() - plan.submitted_us()) / 1e6);
}

}  // namespace

Scheduler::Scheduler(Runtime& runtime, const Plan& plan, const Roster& roster,
                     const std::vector<Receipt>& resumed, Hooks hooks)
    : runtime_(runtime),
      plan_(plan),
      roster_(roster),
      hooks_(std::move(hooks)),
      meter_(plan, AgeOf(plan, runtime), runtime.Now()),
      scope_(runtime) {
  for (const Receipt& receipt : resumed) {
    if (receipts_.try_emplace(TaskId::Of(receipt.task()), receipt).second) meter_.CountResumed(receipt);
  }
  for (const auto& [worker, member] : roster.members()) {
    if (!member.alive || !Fits(worker)) continue;
    workers_.insert(worker);
    for (const FinishedTask& finished : HeartbeatOf(worker).finished()) Collect(finished);
  }
  EnterStep();
}

const Heartbeat& Scheduler::HeartbeatOf(const Address& worker) const {
  const Heartbeat& latest = roster_.members().at(worker).latest;
  return latest.run_id() == plan_.run_id() ? latest : Heartbeat::default_instance();
}

// Like machines differ by a little.
bool Scheduler::Fits(const Address& worker) const {
  return roster_.members().at(worker).latest.memory_bytes() >= plan_.worker_bytes() / 100 * 99;
}

// Moves on to the first step that has a task with no receipt.
void Scheduler::EnterStep() {
  if (leases_) meter_.CountRedone(leases_->repeats(), 0);
  leases_.reset();
  for (; std::cmp_less(step_, plan_.steps_size()); ++step_) {
    std::set<uint32_t> unfinished;
    for (uint32_t index = 0; index < step().tasks(); ++index) {
      if (!receipts_.contains({step_, index})) unfinished.insert(unfinished.end(), index);
    }
    if (unfinished.empty()) continue;
    leases_.emplace(step(), std::move(unfinished));
    break;
  }
  if (!leases_) {
    const auto receipts = receipts_ | std::views::values;
    try {
      proposal_ = Success(plan_, std::vector(receipts.begin(), receipts.end()), Status());
    } catch (const Error& error) {
      Fail(ToFailure(error));
    }
    return;
  }

  const bool same_stripes = placement_ && step().has_pass() && placement_->pass() == step().pass();
  if (!same_stripes) {
    if (placement_) meter_.CountRedone(0, placement_->reloads());
    placement_.reset();
    if (step().has_pass()) placement_.emplace(plan_.layout(), step().pass(), runtime_.Random());
  }
  for (const Address& worker : workers_) {
    if (placement_ && !same_stripes) placement_->Add(worker, HeartbeatOf(worker), runtime_.Now());
    Adopt(worker);
  }
}

void Scheduler::Adopt(const Address& worker) {
  for (const Task& task : HeartbeatOf(worker).running()) {
    if (task.step() == step_) leases_->Adopt(worker, task.index(), runtime_.Now());
  }
  changed_.insert(worker);
}

void Scheduler::OnJoined(const Address& worker) {
  if (proposal_ || !Fits(worker) || !workers_.insert(worker).second) return;
  if (placement_) placement_->Add(worker, HeartbeatOf(worker), runtime_.Now());
  Adopt(worker);
  // It was only paused or cut off, so no task killed it.
  for (auto& [task, victims] : victims_)
    victims.incarnations.erase(roster_.members().at(worker).latest.incarnation());
}

void Scheduler::OnLost(const Address& worker, uint64_t incarnation) {
  if (proposal_ || workers_.erase(worker) == 0) return;
  changed_.erase(worker);
  meter_.CountLoss();
  if (placement_) placement_->Remove(worker);
  for (const uint32_t index : leases_->Release(worker)) {
    auto& [victims, next_counts_at] = victims_[{step_, index}];
    // When many vanish at once, a task passes through several that are not yet known to be gone.
    if (runtime_.Now() < next_counts_at) continue;
    next_counts_at = runtime_.Now() + roster_.SilenceLimit() / 2;
    victims.insert(incarnation);
    if (victims.size() < kMaxVictims || proposal_) continue;
    Fail(ToFailure(Error(ErrorKind::kUnavailable,
                         std::format("{} workers died while {}, each with task {} of step {}", victims.size(),
                                     step().activity(), index, step_),
                         "see their logs; if they ran out of memory, lower their --memory")));
  }
}

void Scheduler::Collect(const FinishedTask& finished) {
  const TaskId task = TaskId::Of(finished.receipt().task());
  if (!receipts_.try_emplace(task, finished.receipt()).second) return;
  meter_.CountFinished(finished, runtime_.Now());
  victims_.erase(task);
  *unsaved_.add_receipts() = finished.receipt();
  if (!leases_ || task.step != step_) return;
  for (const Address& worker : leases_->Finish(task.index, runtime_.Now())) changed_.insert(worker);
}

void Scheduler::OnHeartbeat(const Address& worker) {
  if (proposal_ || !workers_.contains(worker)) return;
  const double now = runtime_.Now();
  const Heartbeat& heartbeat = HeartbeatOf(worker);
  if (heartbeat.has_failure()) return Fail(heartbeat.failure());
  if (!heartbeat.run_id().empty()) meter_.CountHeartbeat(heartbeat, now);
  leases_->NoteTrouble(worker, heartbeat.cut_off() || !heartbeat.trouble().empty());
  if (heartbeat.cut_off() && cut_off_.insert(worker).second) {
    hooks_.note(std::format("{} cannot reach the other workers: check the network between them", worker));
  }
  if (!heartbeat.trouble().empty()) {
    if (now - trouble_at_ > kTroubleShownSeconds)
      hooks_.note(std::format("{}: {}", worker, heartbeat.trouble()));
    trouble_ = heartbeat.trouble();
    trouble_at_ = now;
  }
  if (placement_) {
    for (const uint32_t stripe : heartbeat.ready_stripes()) placement_->NoteReady(worker, stripe, now);
    if (heartbeat.has_awaited_stripe() && placement_->Relieve(worker, heartbeat.awaited_stripe(), now)) {
      hooks_.note(
          std::format("{} waits for stripe {}, which gets another copy", worker, heartbeat.awaited_stripe()));
    }
    if (!meter_.scoring() && step().scores_blocks() && placement_->Ready()) meter_.StartScoring(now);
  }
  for (const FinishedTask& finished : heartbeat.finished()) Collect(finished);
  if (leases_->done()) EnterStep();
  changed_.insert(worker);
  Dispatch();
}

void Scheduler::Tick() {
  if (proposal_) return;
  const double now = runtime_.Now();
  for (const Address& worker : workers_) {
    if (leases_->Grant(worker, now)) changed_.insert(worker);
  }
  Dispatch();
  SaveProgress();
}

// Tasks go round one at a time, so that a short step still spreads over all workers.
void Scheduler::Dispatch() {
  if (proposal_) return;
  const double now = runtime_.Now();
  if (placement_) placement_->Repair(now);
  for (bool granted = true; granted;) {
    granted = false;
    for (const Address& worker : changed_) granted = leases_->Grant(worker, now) || granted;
  }
  for (const Address& worker : std::exchange(changed_, {})) hooks_.send_orders(worker);
}

void Scheduler::SaveProgress() {
  if (saving_ || unsaved_.receipts().empty()) return;
  saving_ = true;
  const double pause = std::clamp(kSaveShare * AgeOf(plan_, runtime_), kMinSaveSeconds, kMaxSaveSeconds);
  // Progress that is never saved only costs the time to redo it.
  scope_.Persist(
      0,
      [ledger = Ledger(runtime_.store(), plan_.state_url()), job_id = plan_.job_id(), run_id = plan_.run_id(),
       name = runtime_.Random(), progress = std::exchange(unsaved_, {})] {
        ledger.SaveProgress(job_id, run_id, name, progress);
        return true;
      },
      [this, pause](bool) { scope_.After(pause, [this] { saving_ = false; }); },
      [](const Error& /*error*/) {});
}

void Scheduler::Fail(const Failure& failure) { proposal_ = Failed(Status(), failure); }

void Scheduler::FillOrders(const Address& worker, Orders& orders) {
  orders.set_run_id(plan_.run_id());
  orders.set_job_id(plan_.job_id());
  orders.set_state_url(plan_.state_url());
  for (const uint32_t index : leases_->TasksOf(worker)) *orders.add_tasks() = TaskId{step_, index}.ToProto();
  if (!placement_) return;
  placement_->FillOrders(worker, orders);
  const Routes& routes = placement_->routes();
  if (HeartbeatOf(worker).routes_version() != routes.version()) *orders.mutable_routes() = routes;
}

JobStatus Scheduler::Status() const {
  const double now = runtime_.Now();
  JobStatus status = StatusOf(plan_);
  status.set_state(JobStatus::RUNNING);
  meter_.Describe(status, now);
  Counters& counters = *status.mutable_report()->mutable_counters();
  if (placement_) counters.set_stripes_reloaded(counters.stripes_reloaded() + placement_->reloads());
  if (!leases_) return status;
  counters.set_tasks_redone(counters.tasks_redone() + leases_->repeats());
  if (!trouble_.empty() && now - trouble_at_ < kTroubleShownSeconds) {
    SetWaitingForStore(status, trouble_);
  } else if (workers_.empty()) {
    status.set_activity(std::format("waiting for workers with {} MiB", plan_.worker_bytes() / kMiB));
  } else {
    status.set_activity(step().scores_blocks() && !placement_->Ready() ? "loading the base"
                                                                       : step().activity());
  }
  return status;
}

}  // namespace nearjoin
