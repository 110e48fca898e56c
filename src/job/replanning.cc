#include "job/replanning.h"

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "job/forecast.h"
#include "job/ledger.h"
#include "job/output.h"
#include "plan/folders.h"

namespace nearjoin {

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
