#include "job/replanning.h"

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "job/commit.h"
#include "job/forecast.h"
#include "job/ledger.h"
#include "job/opening.h"
#include "job/output.h"
#include "plan/folders.h"
#include "plan/heritage.h"
#include "plan/steps.h"
#include "planner/memory_budget.h"
#include "work/steps/blocks.h"

namespace nearjoin {
namespace {

// Shares of the time left that a change must be predicted to save.
constexpr double kWorthAnotherLayout = 0.1;
constexpr double kWorthARevision = 0.1;
constexpr double kRestartSeconds = 0.25;
constexpr double kTinySeconds = 1;  // The most that a job may lose by running on one worker.

struct Prospect {
  double seconds_left = 0;
  double share_done = 0;  // Of the blocks' tasks.
};

Prospect ProspectOf(const Plan& plan, const auto& receipts, uint32_t workers) {
  const std::optional<uint32_t> first = FindStep(plan, Step::SCORE);
  const uint64_t blocks = first ? StepAt(plan, *first).tasks() : 0;
  Forecast forecast(plan);
  double done = 0;
  for (const Receipt& receipt : receipts) {
    forecast.CountFinished(receipt, /*resumed=*/true);
    if (first && receipt.task().step() >= *first) done += 1.0 / blocks / (plan.steps_size() - *first);
  }
  if (plan.layout().most_workers() > 0) workers = std::min(workers, plan.layout().most_workers());
  if (blocks > 0) workers = std::min<uint64_t>(workers, blocks * kHoldersPerOwner);
  forecast.Observe({}, /*loading=*/false, workers, /*now=*/0);
  return {forecast.SecondsLeft(), done};
}

// A plan allows for the loss of a quarter, and one for the first few to come back would leave the rest idle.
// An opening cannot tell whether its job fits on fewer.
bool Suits(const Plan& plan, const Workforce& workers) {
  const Fleet& planned = plan.fleet();
  const Fleet now = plan.has_opening() ? FleetOf(workers.machines) : ChooseFleet(plan, workers.machines);
  if (now.workers() < planned.workers())
    return plan.has_opening() || workers.is_growing || now.workers() >= Survivors(planned.workers());
  return now.workers() == planned.workers() && now.threads() == planned.threads() &&
         now.memory_bytes() / 5 * 4 <= planned.memory_bytes() && CanRunOn(plan, workers.machines);
}

// The fleet stays whole, since the job needs the others if its one worker is bad.
void ShrinkIfTiny(Plan& plan) {
  const double seconds = Forecast(plan).SecondsLeft();
  if (PlannedCrew(plan) == 1 || seconds > kTinySeconds || plan.has_index() ||
      plan.spec().tuning().ByteSizeLong() > 0)
    return;
  Plan shrunk = plan;
  shrunk.mutable_fleet()->set_workers(1);
  shrunk.clear_steps();
  try {
    LayOut(shrunk);
  } catch (const Error&) {
    return;  // It does not fit.
  }
  const bool is_cramped = shrunk.layout().block_rows() < plan.layout().block_rows();
  if (is_cramped || Forecast(shrunk).SecondsLeft() > seconds + kTinySeconds) return;
  shrunk.mutable_fleet()->set_workers(plan.fleet().workers());
  shrunk.mutable_layout()->set_most_workers(1);
  plan = std::move(shrunk);
}

}  // namespace

uint32_t PlannedCrew(const Plan& plan) {
  return plan.layout().most_workers() > 0 ? plan.layout().most_workers() : plan.fleet().workers();
}

void LayOutFor(Plan& plan, const Workforce& workers) {
  if (plan.has_opening()) {
    LayOutOpening(plan, workers.machines);
  } else {
    *plan.mutable_fleet() = ChooseLastingFleet(plan, workers.machines);
  }
  if (workers.experience) *plan.mutable_fleet()->mutable_experience() = *workers.experience;
  if (plan.has_opening()) return;
  plan.clear_steps();
  LayOut(plan);
  // More workers end a job sooner, but with more work in all.
  if (workers.other_jobs > 0) ShrinkIfTiny(plan);
}

bool PlanFor(Store& store, const Plan& plan, const Workforce& workers, bool is_tentative) {
  if (!plan.steps().empty() && (!plan.is_tentative() || Suits(plan, workers))) return false;
  Plan next = UpgradePlan(plan);
  BeginRevision(next);
  next.set_is_tentative(is_tentative);
  try {
    LayOutFor(next, workers);
  } catch (const Error& error) {
    if (!plan.steps().empty()) return false;  // It waits for workers like those that it was accepted for.
    if (error.kind() != ErrorKind::kUsage || dynamic_cast<const TooManyTasks*>(&error) != nullptr) throw;
    throw Misfit(error.kind(), error.what(), error.hint());
  }
  Ledger(store, plan.state_url()).StoreOpened(next);
  return true;
}

std::optional<Plan> Replan(Store& store, const Plan& plan, const Progress& progress,
                           std::span<const Machine> machines, double waited_seconds) {
  const Progress& done = progress.run_id() == plan.run_id() ? progress : Progress::default_instance();
  std::optional<Plan> best;
  Prospect then;
  ListRevisions(plan, done, machines, [&](Plan next) {
    const Prospect prospect = ProspectOf(next, InheritedReceipts(next), next.fleet().workers());
    if (best && prospect.seconds_left > (1 - kWorthAnotherLayout) * then.seconds_left) return;
    best = std::move(next);
    then = prospect;
  });
  const Prospect now = ProspectOf(plan, done.receipts(), machines.size());
  const Report& report = done.report();
  const double slowing = static_cast<double>(plan.fleet().workers()) / best->fleet().workers();
  if (CanRunOn(plan, machines)) {
    if (then.seconds_left + slowing * report.reading_seconds() + kRestartSeconds >
        (1 - kWorthARevision) * now.seconds_left)
      return std::nullopt;
  } else if (then.share_done < now.share_done) {
    const double lost = (1 - then.share_done / now.share_done) * (report.scoring_seconds() - waited_seconds);
    if (waited_seconds < slowing * lost && then.share_done < now.share_done / 2) return std::nullopt;
  }
  return Ledger(store, plan.state_url()).StoreRevision(std::move(*best));
}

Plan Amend(Store& store, const Plan& plan, const Amendment& amendment) {
  Plan next = plan;
  BeginRevision(next);
  next.mutable_amendment()->MergeFrom(amendment);
  next.clear_steps();
  Plan exact = next;
  if (next.approx().has_index()) *exact.mutable_exact_index() = next.approx().index();
  exact.clear_approx();
  exact.mutable_amendment()->clear_sampled_queries();
  exact.set_method_reason(amendment.cause());
  // If that does not fit, the join runs exactly on stripes that were made for probing.
  if (amendment.runs_exactly() && !FaultOf([&] { LayOut(exact); })) {
    next = std::move(exact);
  } else if (const auto fault = FaultOf([&] { LayOut(next); })) {
    throw Error(fault->kind(), std::format("{}; it had to begin again: {}", fault->what(), amendment.cause()),
                fault->hint());
  }
  return Ledger(store, plan.state_url()).StoreRevision(std::move(next));
}

bool Refit(Store& store, const Plan& plan, Pool& store_pool) {
  if (plan.partition_schema().empty() || plan.has_opening()) return false;
  Plan revised = plan;
  const auto output = OpenOutput(store, revised, store_pool);
  try {
    revised = UpgradePlan(plan);
    // Its commit will find that it is superseded, whatever its types.
    if (output->Pin().latest_submitted_us > plan.submitted_us()) return false;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return false;  // The start or the commit judges whatever else is wrong.
  }
  output->FitResult(revised);
  if (revised.partition_schema() == plan.partition_schema()) return false;
  BeginRevision(revised);
  // The layout counted on parts of the old types.
  if (plan.has_heritage()) {
    revised.clear_steps();
    LayOut(revised);
  }
  Ledger(store, plan.state_url()).StoreOpened(revised);
  return true;
}

void SetWaitingForWorkers(JobStatus& status, const Plan& plan, const std::string& misfit) {
  status.set_waits_for("workers");
  if (!misfit.empty()) return status.set_activity("waiting for more workers, since " + misfit);
  const uint64_t scratch = DivideUp(plan.worker_scratch_bytes(), kMiB);
  status.set_activity(std::format("waiting for workers with {} MiB{}: it needs {}",
                                  plan.worker_bytes() / kMiB,
                                  scratch > 0 ? std::format(" and {} MiB of scratch", scratch) : "",
                                  std::max(plan.layout().fewest_workers(), 1U)));
}

}  // namespace nearjoin
