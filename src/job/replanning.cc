#include "job/replanning.h"

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "job/forecast.h"
#include "job/ledger.h"
#include "job/opening.h"
#include "job/output.h"
#include "plan/folders.h"
#include "planner/memory_budget.h"

namespace nearjoin {
namespace {

// A plan allows for the loss of a quarter, and one for the first few to come back would leave the rest idle.
bool Suits(const Plan& plan, const Workforce& workers) {
  const Fleet& planned = plan.fleet();
  const Fleet now = plan.has_opening() ? FleetOf(workers.machines) : ChooseFleet(plan, workers.machines);
  if (now.workers() < planned.workers())
    return workers.is_growing || now.workers() >= Survivors(planned.workers());
  return now.workers() == planned.workers() && now.threads() == planned.threads() &&
         now.memory_bytes() / 5 * 4 <= planned.memory_bytes() && CanRunOn(plan, workers.machines);
}

}  // namespace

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
}

bool PlanFor(Store& store, const Plan& plan, const Workforce& workers, bool is_tentative) {
  if (!plan.steps().empty() && (!plan.is_tentative() || Suits(plan, workers))) return false;
  Plan next = plan;
  BeginRevision(next);
  next.set_is_tentative(is_tentative);
  try {
    LayOutFor(next, workers);
  } catch (const Error&) {
    if (plan.steps().empty()) throw;
    return false;  // It waits for workers like those that it was accepted for.
  }
  Ledger(store, plan.state_url()).StoreOpened(next);
  return true;
}

bool Replan(Store& store, const Plan& plan, std::span<const Machine> machines, double progress,
            double waited_seconds) {
  const Plan revised = RevisePlan(plan, machines);
  const double setback = Forecast(revised).SecondsLeft() - (1 - progress) * Forecast(plan).SecondsLeft();
  if (waited_seconds < setback) return false;
  Ledger(store, plan.state_url()).StoreOpened(revised);
  return true;
}

bool Refit(Store& store, const Plan& plan, Pool& store_pool) {
  if (plan.partition_schema().empty() || plan.has_opening()) return false;
  Plan revised = plan;
  const auto output = OpenOutput(store, revised, store_pool);
  try {
    // Once stored, a revision passes for a plan of this version.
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
  Ledger(store, plan.state_url()).StoreOpened(revised);
  return true;
}

void SetWaitingForWorkers(JobStatus& status, const Plan& plan) {
  const uint64_t scratch = DivideUp(plan.worker_scratch_bytes(), kMiB);
  status.set_activity(std::format("waiting for workers with {} MiB{}: it needs {}",
                                  plan.worker_bytes() / kMiB,
                                  scratch > 0 ? std::format(" and {} MiB of scratch", scratch) : "",
                                  std::max(plan.layout().fewest_workers(), 1U)));
  status.set_waits_for("workers");
}

}  // namespace nearjoin
