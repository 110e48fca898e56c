#include "cluster/coordinator/scheduler.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <format>
#include <ranges>
#include <utility>

#include "base/arithmetic.h"
#include "job/ledger.h"
#include "job/replanning.h"
#include "partition/base_sample.h"
#include "plan/status.h"
#include "plan/steps.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

// Once what a task wrote has been missing so often, the fault is the worker's: the one that wrote a part, or
// the one that wants a working file.
constexpr uint32_t kMostMissingParts = 2;
constexpr uint32_t kMostMissingFiles = 4;
constexpr uint32_t kMostBlocksAtRisk = 2;
constexpr size_t kWorkersPerSlowReader = 8;
constexpr double kUnderusedShare = 0.25;
constexpr double kUnsavedShareOfAge = 0.01;

std::map<TaskId, Receipt> ReceiptsIn(const Progress& progress) {
  std::map<TaskId, Receipt> receipts;
  for (const Receipt& receipt : progress.receipts())
    receipts.try_emplace(TaskId::Of(receipt.task()), receipt);
  return receipts;
}

}  // namespace

Scheduler::Scheduler(Runtime& runtime, const Plan& plan, const Roster& roster, const Progress& resumed,
                     Hooks hooks)
    : runtime_(runtime),
      plan_(plan),
      roster_(roster),
      hooks_(std::move(hooks)),
      earlier_report_(resumed.report()),
      meter_(plan, resumed.has_report() ? std::optional(resumed.report()) : std::nullopt,
             AgeOf(plan, runtime.WallMicros()), runtime.Now()),
      crew_(plan, roster, hooks_.note, hooks_.is_given),
      placement_(Placement::Of({runtime, plan, roster, crew_, churn_, hooks_.note, hooks_.is_given})),
      board_(plan, placement_->IsWarm(), ReceiptsIn(resumed)),
      budget_(plan.layout(), runtime.Now(), plan.layout().chunk_rows() * SampledRowBytes(plan.base())),
      lineup_(Hash(plan.run_id())),
      routes_(runtime),
      scope_(runtime) {
  for (const Receipt& receipt : board_.receipts() | std::views::values) meter_.CountResumed(receipt);
  ReviewCrew();
  // Some may have been lost while there was no leader to count them.
  while (resumed.has_report() && meter_.losses() + roster.alive() < plan.fleet().workers())
    meter_.CountLoss();
  SaveProgress();
}

void Scheduler::ReviewCrew() {
  const double now = runtime_.Now();
  crew_is_stale_ = false;
  const auto [joined, left, turned] =
      crew_.Review(now, budget_.HasAnsweredLately(now) && !budget_.IsBusy(now), suspects_.WantsWitness());
  for (const Address& worker : left) Discharge(worker);
  for (const Address& worker : joined) Enlist(worker);
  for (const Address& worker : turned) ChangeRole(worker);
  for (const Address& worker : left) {
    if (roster_.members().contains(worker)) changed_.insert(worker);
  }
  if (const auto verdict = crew_.Verdict(now)) Fail(*verdict);
}

void Scheduler::Enlist(const Address& worker) {
  const Heartbeat& heartbeat = HeartbeatOf(worker);
  routes_.NoteCrewChange();
  churn_.NoteJoined();
  budget_.Add(worker, heartbeat.store());
  placement_->Add(worker);
  HearProducts(worker);
  for (const FinishedTask& finished : heartbeat.finished()) Collect(worker, finished);
  for (const Task& task : heartbeat.running())
    board_.LeasesOf(task.step()).Adopt(worker, task.index(), runtime_.Now());
  changed_.insert(worker);
}

std::vector<TaskId> Scheduler::Discharge(const Address& worker) {
  routes_.NoteCrewChange();
  budget_.Remove(worker);
  lineup_.NoteLeft(worker);
  placement_->Remove(worker);
  unsaved_.mutable_report();
  changed_.erase(worker);
  only_serves_since_.erase(worker);
  return board_.Remove(worker);
}

void Scheduler::ChangeRole(const Address& worker) {
  board_.ReleaseTasks(worker, /*keeps_blocks=*/true);
  only_serves_since_.erase(worker);
  if (crew_.OnlyServes(worker)) only_serves_since_[worker] = runtime_.Now();
  budget_.Remove(worker);
  budget_.Add(worker, HeartbeatOf(worker).store());
  lineup_.NoteLeft(worker);
  changed_.insert(worker);
  placement_->Remove(worker);
  placement_->Add(worker);
}

void Scheduler::OnJoined(const Address& worker) {
  suspects_.NoteAlive(roster_.members().at(worker).latest.incarnation());
  crew_is_stale_ = true;
}

void Scheduler::OnLost(const Address& worker, uint64_t incarnation) {
  if (proposal_ || !crew_.NoteLost(worker)) return suspects_.Acquit();
  meter_.CountLoss();
  if (const double waited = roster_.SuspectedFor(worker); std::isfinite(waited))
    grace_.NoteFutileWait(waited, runtime_.Now());
  crew_is_stale_ = true;
  const std::vector<TaskId> tasks = Discharge(worker);
  if (std::ranges::any_of(tasks, [&](TaskId task) { return IsBlock(StepAt(plan_, task.step)); }))
    churn_.NoteLostBlocks();
  suspects_.NoteTurnover(tasks, crew_.members().size());
  for (const TaskId task : tasks) {
    if (!suspects_.NoteDeath(task, worker, incarnation, crew_, runtime_.Now())) continue;
    Fail(ToFailure(Error(
        ErrorKind::kUnavailable,
        std::format("{} workers died while {}, each with task {} of step {}", SuspectTasks::kMostVictims,
                    StepAt(plan_, task.step).activity(), task.index, task.step),
        "see their logs; if they ran out of memory, lower their --memory")));
  }
}

void Scheduler::OnHeartbeat(const Address& worker) {
  if (proposal_) return;
  if (crew_.members().contains(worker)) {
    Hear(worker);
  } else if (crew_is_stale_) {
    // It gets no orders before the next review, since empty orders would make it drop what it holds.
    return;
  }
  changed_.insert(worker);
  Dispatch();
}

void Scheduler::Hear(const Address& worker) {
  const double now = runtime_.Now();
  const Heartbeat& heartbeat = HeartbeatOf(worker);
  if (heartbeat.has_failure()) {
    const TaskId task = TaskId::Of(heartbeat.failed_task());
    crew_.NoteFailure(worker, heartbeat.failure(),
                      heartbeat.has_failed_task() ? std::optional(task.step) : std::nullopt);
    if (heartbeat.has_failed_task()) board_.Reopen(task, suspects_.NoteFailure(task));
    return ReviewCrew();
  }
  if (!heartbeat.plan_id().empty()) meter_.CountHeartbeat(worker, heartbeat, now);
  if (!heartbeat.plan_id().empty()) motion_.Hear(worker, heartbeat, now);
  if (!crew_.OnlyServes(worker)) budget_.NoteUse(worker, heartbeat.store(), now);
  const std::string& trouble =
      heartbeat.trouble().empty() ? heartbeat.scratch().complaint() : heartbeat.trouble();
  if (!trouble.empty() && !crew_.OnlyServes(worker)) {
    if (now - trouble_at_ > kReportedSeconds) hooks_.note(std::format("{}: {}", worker, trouble));
    trouble_ = trouble;
    trouble_at_ = now;
  }

  HearProducts(worker);
  routes_.Mend(worker, heartbeat, roster_.HeartbeatSeconds() / 2);
  for (const FinishedTask& finished : heartbeat.finished()) Collect(worker, finished);
  for (const Task& task : heartbeat.declined()) board_.LeasesOf(task.step()).Release(worker, task.index());
  for (const Want& want : heartbeat.wants()) {
    if (!spent_answers_.IsHeeded(want, heartbeat)) continue;
    const uint32_t times_missing = board_.NoteWant(want, now);
    if (times_missing == 0) continue;
    hooks_.note(
        std::format("a working file of step {} is missing or damaged, and is made again", want.step()));
    if (times_missing < kMostMissingFiles) continue;
    Blame(worker, Error(ErrorKind::kInput,
                        std::format("the working files under {} are missing or damaged again and again",
                                    plan_.state_url())));
  }

  placement_->Hear(worker);
  if (MayLeave(worker) && (heartbeat.wound_down() || heartbeat.ready_stripes().empty())) {
    crew_.Dismiss(worker);
    ReviewCrew();
  }
}

void Scheduler::HearProducts(const Address& worker) {
  std::vector<TaskId> products;
  std::ranges::transform(HeartbeatOf(worker).products(), std::back_inserter(products), TaskId::Unpack);
  board_.NoteProducts(worker, products);
}

bool Scheduler::MayLeave(const Address& worker) const {
  return roster_.members().at(worker).latest.draining() && board_.TasksOf(worker).empty() &&
         (placement_->IsWhole() || crew_.CountFullMembers() == 1);
}

void Scheduler::Blame(const Address& worker, const Error& error) {
  crew_.NoteFailure(worker, ToFailure(error));
  crew_is_stale_ = true;
}

void Scheduler::Collect(const Address& worker, const FinishedTask& finished) {
  // Such a task never counts as done, so a later leader learns the same.
  if (finished.receipt().has_refusal()) return Fail(finished.receipt().refusal());
  if (finished.receipt().has_amendment()) return void(amendment_ = finished.receipt().amendment());
  const TaskId task = TaskId::Of(finished.receipt().task());
  const bool is_first = !board_.receipts().contains(task);
  if (is_first) {
    spdlog::debug("{} finished task {} of step {}", worker, task.index, task.step);
    meter_.CountFinished(finished);
    suspects_.Acquit();
    if (KindAt(plan_, task.step).is_block) churn_.NoteFinishedBlock();
    *unsaved_.add_receipts() = finished.receipt();
    if (!finished.receipt().parts().empty()) writers_[task] = worker;
  }
  suspects_.Clear(task);
  const std::vector<Address> relieved = board_.Finish(worker, finished.receipt(), runtime_.Now());
  if (is_first || !relieved.empty()) spent_answers_.NoteFinished(finished.receipt());
  for (const Address& other : relieved) {
    lineup_.NoteEnd(other, runtime_.Now());
    changed_.insert(other);
  }
}

void Scheduler::Tick() {
  if (proposal_) return;
  const double now = runtime_.Now();
  crew_.NoteDelay(now - began_, predicted_seconds_);
  ReviewCrew();
  AwaitAbsent();
  churn_.Tick(now);
  budget_.Adjust(now);
  Place();
  Relieve();
  RelieveReaders();
  if (now >= lag_due_at_) {
    lag_due_at_ = now + kPingSeconds;
    laggards_ = board_.Laggards(crew_.members());
  }
  ShareChecks();
  // The products that a task takes may wait for any earlier broadcast, as rows wait for their lists.
  bool awaits_broadcast = false;
  for (const uint32_t number : board_.active()) {
    const Step& step = StepAt(plan_, number);
    for (uint32_t earlier = 0; earlier < number; ++earlier)
      awaits_broadcast |= StepAt(plan_, earlier).keeping() == Step::FINDING && !board_.IsSettled(earlier);
    if (placement_->HoldsUp(step) || (awaits_broadcast && !step.reads_input()) || board_.IsStalled(number) ||
        (step.has_overlaps() && !board_.LeasesOf(step.overlaps()).has_done_awaited()))
      board_.LeasesOf(number).Excuse(now);
    if (IsBlock(step)) Widen(number);
  }
  for (const Address& worker : lineup_.QuickestFirst(crew_.members())) {
    if (Grant(worker)) changed_.insert(worker);
  }
  Dispatch();
}

// A silent worker's rows and reads are dearer than its other tasks, and are made again only once it is lost.
void Scheduler::AwaitAbsent() {
  const double now = runtime_.Now();
  double silence = 0;
  for (const Address& worker : crew_.members()) {
    const double seconds = roster_.SuspectedFor(worker);
    const double whole = seconds > 0 ? seconds + roster_.SilenceLimit() : 0;
    grace_.NoteSilence(worker, whole, now);
    if (seconds > 0 && seconds <= grace_.ForWorker(worker, now)) silence = std::max(silence, whole);
    for (const uint32_t step : board_.active()) {
      board_.LeasesOf(step).SetAbsent(worker, seconds > 0 && !StepAt(plan_, step).reads_input() &&
                                                  seconds > grace_.ForTasks(worker, step, now));
    }
  }
  if (silence > 0) {
    const double seconds = std::min(silence, now - std::exchange(postponed_until_, now));
    for (const uint32_t step : board_.active()) board_.LeasesOf(step).Postpone(seconds, now);
  }
  for (const auto& [worker, since] : only_serves_since_) {
    for (const TaskId task : board_.TasksOf(worker)) {
      if (now - since >= grace_.ForTasks(worker, task.step, now))
        board_.LeasesOf(task.step).Release(worker, task.index);
    }
  }
}

// Blocks that wait for lost rows leave the others idle. So further blocks begin, one on each worker for
// every few seconds of that. Under churn a worker takes few, which then end sooner than it does. But an
// elevator would make as many stops for a few blocks as for all.
void Scheduler::Widen(uint32_t number) {
  Leases& leases = board_.LeasesOf(number);
  if (!placement_->HoldsUp(StepAt(plan_, number)) || !leases.has_finished_some()) whole_at_ = runtime_.Now();
  const auto more = static_cast<uint32_t>((runtime_.Now() - whole_at_) / kLateTaskSeconds);
  const uint32_t width =
      StepAt(plan_, number).tasks_per_worker() + std::min(more, plan_.bounds().spare_blocks());
  leases.set_width(churn_.is_high() && !plan_.layout().has_elevator() ? std::min(width, kMostBlocksAtRisk)
                                                                      : width);
}

void Scheduler::Relieve() {
  const bool is_store_busy = budget_.IsBusy(runtime_.Now());
  const size_t idle = std::ranges::count_if(crew_.members(), [&](const Address& worker) {
    return HeartbeatOf(worker).idle_share() > kUnderusedShare;
  });
  // A second owner would only add to the lines of an elevator that the late blocks wait for.
  const auto is_awaited = [&](const Address& worker) {
    return !HeartbeatOf(worker).waits().empty() && HeartbeatOf(worker).idle_share() <= kUnderusedShare;
  };
  const bool awaits_elevator =
      plan_.layout().has_elevator() && std::ranges::any_of(crew_.members(), is_awaited);
  are_most_idle_ = !is_store_busy && !awaits_elevator && 2 * idle >= crew_.members().size();
  placement_->Relieve(board_, is_store_busy);
}

// Every stripe that is gathered needs rows of every reader. Once a few have kept the others waiting for twice
// as long as a read takes, each worker that has room reads one of their chunks again.
void Scheduler::RelieveReaders() {
  const double now = runtime_.Now();
  const auto reading = FindStep(plan_, Step::READ_BASE);
  if (placement_->IsWhole() || !StripesAreGathered(plan_) || !reading || !board_.IsSettled(*reading) ||
      budget_.IsBusy(now))
    return swamped_since_.clear();
  std::map<Address, double> swamped;
  size_t room = 0;
  for (const Address& worker : crew_.members()) {
    if (HeartbeatOf(worker).is_swamped()) {
      swamped[worker] = swamped_since_.try_emplace(worker, now).first->second;
    } else if (crew_.MayWorkAt(worker, *reading) && board_.HasRoomForProduct(worker, *reading)) {
      ++room;
    }
  }
  if (kWorkersPerSlowReader * swamped.size() > crew_.members().size()) swamped.clear();
  swamped_since_ = std::move(swamped);
  const double patience = kLateTaskSeconds + 2 * board_.LeasesOf(*reading).UsualSeconds(kFirstTaskSeconds);
  for (const auto& [worker, since] : swamped_since_) {
    if (now - since < patience || room == 0) continue;
    hooks_.note(std::format("the workers wait for rows from {}, and read some of its chunks again", worker));
    for (const TaskId task : board_.ProductsOf(worker)) {
      if (task.step != *reading || room == 0) continue;
      board_.Move(task);
      --room;
    }
  }
}

void Scheduler::Place() {
  if (placement_->Place(board_)) routes_.Hurry();
}

// A read whose input is being made again holds no permit, since the making may need it.
uint32_t Scheduler::ReadsOf(const Address& worker) const {
  return std::ranges::count_if(board_.TasksOf(worker), [&](TaskId task) {
    return StepAt(plan_, task.step).reads_input() && !board_.IsStalled(task.step);
  });
}

bool Scheduler::Grant(const Address& worker) {
  if (!crew_.members().contains(worker)) return false;
  const double now = runtime_.Now();
  const uint32_t reads = ReadsOf(worker);
  // The permit of a read that has just finished may go straight to the worker's next one.
  const uint32_t demand = std::max(reads, HeartbeatOf(worker).store().permits_wanted());
  budget_.SetDemand(worker, demand);
  if (roster_.members().at(worker).latest.draining() || roster_.IsSuspected(worker)) return false;
  for (const uint32_t number : board_.active()) {
    const Step& step = StepAt(plan_, number);
    if (!crew_.MayWorkAt(worker, number) || spent_answers_.HoldsUp(number)) continue;
    if (step.reads_input() && (board_.IsStalled(number) || !budget_.CanHave(worker, reads + 1))) continue;
    // Every stripe needs rows of every reader, so the slowest would set the pace of the whole exchange.
    if (step.reads_input() && HeartbeatOf(worker).is_swamped()) continue;
    // It would set that of the work beside the chunks too.
    if (step.kind() == Step::READ_BASE && laggards_.contains(worker)) continue;
    if (step.has_gives_way_to() && !board_.LeasesOf(*FindStep(plan_, step.gives_way_to())).nearly_done())
      continue;
    // While many wait for the store, it is the likely cause of a late read. A block may wait behind others.
    const bool may_hedge = !budget_.IsBusy(now) && !(step.reads_input() && budget_.IsCrowded()) &&
                           (!IsBlock(step) || are_most_idle_);
    if (!GrantInStep(worker, number, may_hedge)) continue;
    lineup_.NoteGrant(worker, now);
    if (step.reads_input()) budget_.SetDemand(worker, std::max(demand, reads + 1));
    return true;
  }
  return false;
}

bool Scheduler::GrantInStep(const Address& worker, uint32_t number, bool may_hedge) {
  if (!board_.HasRoomForProduct(worker, number)) return GrantWithoutRoom(worker, number);
  Leases& leases = board_.LeasesOf(number);
  if (!budget_.IsBusy(runtime_.Now()) && leases.GrantStraggler(worker, runtime_.Now())) return true;
  if (const Step& step = StepAt(plan_, number); step.has_beside() && leases.next()) {
    const uint32_t source = *FindStep(plan_, step.beside());
    for (const TaskId kept : board_.ProductsOf(worker)) {
      if (kept.step == source && leases.GrantTask(worker, kept.index, runtime_.Now())) return true;
    }
    const Address* keeper = board_.KeeperOf({source, *leases.next()});
    const bool is_yet_to_come = keeper == nullptr && board_.LeasesOf(source).IsOpen(*leases.next());
    if (is_yet_to_come && step.has_overlaps()) return may_hedge && leases.GrantLate(worker, runtime_.Now());
    if (keeper != nullptr && crew_.MayWorkAt(*keeper, number) &&
        !leases.TasksOf(*keeper).contains(*leases.next()) && board_.HasRoomForProduct(*keeper, number) &&
        !roster_.members().at(*keeper).latest.draining())
      return may_hedge && leases.GrantLate(worker, runtime_.Now());
  }
  const auto can_work = [&](const Address& home) {
    return crew_.IsWorking(home) && crew_.MayWorkAt(home, number) && !roster_.IsSuspected(home) &&
           board_.HasRoomForProduct(home, number) && !roster_.members().at(home).latest.draining();
  };
  // Any other worker would need the base read again for a broadcast that these have kept.
  if (KindAt(plan_, number).stays_with_stripes && !placement_->warm_workers().contains(worker) &&
      std::ranges::any_of(placement_->warm_workers(), can_work))
    return may_hedge && leases.GrantLate(worker, runtime_.Now());
  if (const Step& step = StepAt(plan_, number);
      !step.homes().empty() || step.kind() == Step::SCORE || step.kind() == Step::BUNDLE_QUERIES) {
    if (!preferred_.contains(number))
      preferred_.try_emplace(number, step.homes().empty() ? placement_->WithPreferences(step) : step);
    PreferredWorkers& homes = preferred_.at(number);
    if (homes.Grant(worker, leases, runtime_.Now(), can_work)) return true;
    // A block costs little more on another owner, so it does not wait.
    if (!step.homes().empty() && homes.AreKept(leases, runtime_.Now()))
      return may_hedge && leases.GrantLate(worker, runtime_.Now());
  }
  return leases.Grant(worker, runtime_.Now(), may_hedge);
}

// A crew that is too small may have no room for a task that failed, and only another try can tell whether the
// job is at fault. The room of a member that is held up is of no use for that.
std::vector<TaskId> Scheduler::Trials() const {
  std::vector<TaskId> tasks;
  for (const TaskId task : suspects_.failures() | std::views::keys) tasks.push_back(task);
  if (tasks.empty()) return tasks;
  const auto working =
      std::ranges::count_if(crew_.members(), [&](const Address& worker) { return crew_.IsWorking(worker); });
  if (std::cmp_greater_equal(working, plan_.layout().fewest_workers())) tasks.clear();
  return tasks;
}

// The worker needs no room for a product that it has already.
bool Scheduler::GrantWithoutRoom(const Address& worker, uint32_t step) {
  const auto grant = [&](TaskId task) {
    return task.step == step && board_.LeasesOf(step).GrantTask(worker, task.index, runtime_.Now());
  };
  return std::ranges::any_of(board_.ProductsOf(worker), grant) || std::ranges::any_of(Trials(), grant);
}

void Scheduler::Dispatch() {
  if (proposal_) return;
  Place();
  meter_.Observe(board_, placement_->IsLoading(board_), crew_.members().size(), runtime_.Now());
  if (board_.done()) CheckParts();
  // When a step finishes, everyone may have new tasks, routes or broadcasts.
  bool has_moved_on = false;
  for (uint32_t step = 0; std::cmp_less(step, plan_.steps_size()); ++step) {
    if (!board_.IsFinished(step) || !announced_steps_.insert(step).second) continue;
    has_moved_on = true;
    if (spent_answers_.SavesAnswers(step)) steps_to_save_ = std::max(steps_to_save_, step + 1);
    spdlog::debug("finished {}, with at most {} store calls at once", StepAt(plan_, step).activity(),
                  budget_.bound());
  }
  if (has_moved_on) routes_.Hurry();
  if (end_pause_ && steps_to_save_ > saved_steps_) scope_.After(0, std::exchange(end_pause_, nullptr));
  const std::set<Address>& crew = crew_.members();
  routes_.Publish(crew, board_, *placement_);
  changed_.merge(placement_->TakeChanged());
  // The roots of the relay tree fetch a broadcast for all the others.
  for (const Address& root : routes().table().Roots()) {
    if (has_moved_on) changed_.insert(root);
  }

  // Tasks go round one at a time, so that a short step still spreads over all workers.
  for (auto hungry = lineup_.QuickestFirst(has_moved_on ? crew : changed_); !hungry.empty();) {
    std::erase_if(hungry, [&](const Address& worker) { return !Grant(worker); });
    changed_.insert(hungry.begin(), hungry.end());
  }
  for (Address& worker : budget_.HandOut()) changed_.insert(std::move(worker));
  for (const Address& worker : std::exchange(changed_, {})) hooks_.send_orders(worker);
}

std::function<void()> Scheduler::Saving(bool gives_way) const {
  Progress progress = unsaved_;
  progress.set_plan_fingerprint(plan_.fingerprint());
  // A leader that hears nobody may be the one that is lost, so its count of losses is worth nothing.
  const auto is_heard = [this](const Roster::Member& member) {
    return member.alive && runtime_.Now() - member.heard_at < roster_.SilenceLimit() / 2;
  };
  if (std::ranges::any_of(roster_.members() | std::views::values, is_heard))
    *progress.mutable_report() = Status().report();
  return std::bind_front(&Ledger::SaveProgress, Ledger(runtime_.store(), plan_.state_url()), plan_.job_id(),
                         plan_.run_id(), runtime_.Random(), std::move(progress),
                         ProgressStamp{roster_.epoch(), gives_way});
}

// A job that is over at once needs no record, and progress that is never saved only costs the time to redo
// it.
Detached Scheduler::SaveProgress() {
  unsaved_.mutable_report();
  for (double pause = kBeatSeconds;;) {
    if (steps_to_save_ == saved_steps_) {
      co_await scope_.Expect([&](const auto& wake) {
        scope_.After(pause, wake);
        end_pause_ = wake;
      });
      end_pause_ = nullptr;
    }
    if (!unsaved_.has_report() && unsaved_.receipts().empty() && steps_to_save_ == saved_steps_) continue;
    saved_steps_ = steps_to_save_;
    pause =
        std::clamp(kUnsavedShareOfAge * Status().report().seconds(), kRenewSeconds, kLongestUnsavedSeconds);
    unsaved_.clear_report();
    const int receipts = unsaved_.receipts_size();
    co_await scope_.Insist(
        Saving(/*gives_way=*/false), [this, is_noted = std::make_shared<bool>()](const Error& error) {
          spent_answers_.NoteUnsaved();
          if (!std::exchange(*is_noted, true))
            hooks_.note(std::format("the progress of job {} is not saved: {}", plan_.job_id(), error.what()));
        });
    spent_answers_.NoteSaved({unsaved_.receipts().begin(), unsaved_.receipts().begin() + receipts},
                             saved_steps_);
    unsaved_.mutable_receipts()->DeleteSubrange(0, receipts);
  }
}

Detached Scheduler::CheckParts() {
  if (part_checks_) co_return;
  crew_.NoteAllDone();
  JobStatus status = Status();  // Scoring has ended, and the checks count as committing.
  const auto in_order = board_.receipts() | std::views::values;
  const auto receipts = std::make_shared<const std::vector<Receipt>>(in_order.begin(), in_order.end());
  const auto found = co_await scope_.Expect<PartChecks::Found>([&](const auto& done) {
    part_checks_.emplace(runtime_, plan_, receipts, done, [this](const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable) return Fail(ToFailure(error));
      trouble_ = ToFailure(error).message();
      trouble_at_ = runtime_.Now();
    });
  });
  if (!found) co_return scope_.After(0, hooks_.on_unseen_output);
  crew_.Describe(*status.mutable_report());
  const std::vector<Task>& missing = *found;
  try {
    if (missing.empty()) co_return Propose(Success(plan_, *receipts, status));
  } catch (const Error& error) {
    co_return Fail(ToFailure(error));
  }
  hooks_.note(
      std::format("the parts of {} tasks are missing or damaged, and are written again", missing.size()));
  for (const Task& task : missing) {
    const auto writer = writers_.extract(TaskId::Of(task));
    if (board_.Revoke(TaskId::Of(task)) < kMostMissingParts || !writer) continue;
    Blame(writer.mapped(),
          Error(ErrorKind::kInput,
                std::format("the parts that a worker writes do not appear in {}", plan_.spec().out()),
                "every node must see the same files under --out"));
  }
  part_checks_.reset();
}

void Scheduler::ShareChecks() {
  // A lone worker may be in the leader's process, and share its memory.
  if (!part_checks_ || crew_.members().size() < 2) return;
  std::vector<Address> workers;
  for (const Address& worker : crew_.members()) {
    if (crew_.IsWorking(worker) && !roster_.IsSuspected(worker)) workers.push_back(worker);
  }
  part_checks_->Share(workers, budget_.bound());
}

void Scheduler::Propose(Outcome outcome) {
  if (proposal_) return;
  proposal_ = std::move(outcome);
  scope_.After(0, hooks_.on_proposal);
}

void Scheduler::FillOrders(const Address& worker, Orders& orders) {
  const bool takes_part = crew_.members().contains(worker);
  if (!takes_part && !crew_.StandsBy(worker)) return;
  orders.set_incarnation(roster_.members().at(worker).latest.incarnation());
  orders.set_plan_id(plan_.run_id());
  orders.set_job_id(plan_.job_id());
  orders.set_state_url(plan_.state_url());
  orders.set_routes_name(routes().name());
  orders.set_stands_by(!takes_part);
  if (!takes_part) return;
  for (const TaskId task : board_.TasksOf(worker)) *orders.add_tasks() = task.ToProto();
  for (const TaskId task : Trials()) *orders.add_trials() = task.ToProto();
  for (const TaskId task : board_.SparesOf(worker)) *orders.add_spares() = task.ToProto();
  for (uint32_t step = 0; std::cmp_less(step, plan_.steps_size()); ++step) {
    if (StepAt(plan_, step).keeping() == Step::FINDING && board_.IsSettled(step)) orders.add_broadcasts(step);
  }
  orders.set_only_serves(crew_.OnlyServes(worker));
  orders.set_checks_links(crew_.health().HasBrokenLink(worker));
  orders.set_winds_down(MayLeave(worker));
  orders.set_store_permits(budget_.PermitsOf(worker));
  orders.set_store_is_busy(budget_.IsBusy(runtime_.Now()));
  // Blocks that wait for elevators seldom end before a draining worker must go.
  orders.set_loses_blocks(churn_.is_high() ||
                          (plan_.layout().has_elevator() && roster_.members().at(worker).latest.draining()));
  placement_->FillOrders(worker, orders);
}

std::string Scheduler::Obstacle(bool counts_silence) const {
  if (motion_.IsMoving(runtime_.Now())) return "";
  std::string trouble = RecentTrouble();
  for (const Address& worker : crew_.members()) {
    if (trouble.empty()) trouble = HeartbeatOf(worker).trouble();
  }
  if (!trouble.empty() || !counts_silence || !motion_.AwaitsStore(runtime_.Now())) return trouble;
  return "the workers' calls to the store do not end; check the job's inputs and its output";
}

Progress Scheduler::Finished() const {
  Progress progress;
  progress.set_run_id(plan_.run_id());
  for (const Receipt& receipt : board_.receipts() | std::views::values) *progress.add_receipts() = receipt;
  *progress.mutable_report() = Status().report();
  return progress;
}

JobStatus Scheduler::Status() const {
  const double now = runtime_.Now();
  JobStatus status = StatusOf(plan_);
  status.set_state(JobStatus::RUNNING);
  meter_.Describe(status, now);
  Report& report = *status.mutable_report();
  *report.mutable_sat_out() = earlier_report_.sat_out();
  crew_.Describe(report);
  if (const auto step = FindStep(plan_, Step::CALIBRATE); step && board_.receipts().contains({*step, 0}))
    NoteMethod(board_.receipts().at({*step, 0}), report);
  Counters& counters = *report.mutable_counters();
  placement_->AddTo(counters);
  counters.set_tasks_redone(counters.tasks_redone() + board_.repeats());
  if (!RecentTrouble().empty()) {
    SetWaitingForStore(status, trouble_);
  } else if (LacksWorkers()) {
    SetWaitingForWorkers(status, plan_);
  } else if (status.activity().empty() && !board_.active().empty()) {
    // A step that overlaps another goes on in the background.
    const auto is_background = [&](uint32_t number) { return StepAt(plan_, number).has_overlaps(); };
    const Step& step = StepAt(plan_, std::ranges::min(board_.active(), {}, is_background));
    status.set_activity(placement_->HoldsUp(step) ? "loading the base" : step.activity());
  }
  return status;
}

}  // namespace nearjoin
