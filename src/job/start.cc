#include "job/start.h"

#include "job/commit.h"
#include "job/ending.h"
#include "job/forecast.h"
#include "job/ledger.h"
#include "job/old_snapshots.h"
#include "job/output.h"
#include "job/verdicts.h"
#include "plan/status.h"

namespace nearjoin {
namespace {

// A file's marker lies beside it, so only a later turn shows that it is another.
bool HasOtherOutput(Store& store, const Plan& plan, Pool& store_pool) {
  if (plan.spec().has_iceberg()) return false;
  Output::Pinned found{.version = -1};
  FaultOf([&] { found = OpenOutput(store, plan, store_pool)->Pin(); });
  return plan.spec().single_file() ? found.Supersedes(plan) : found.version >= 0;
}

}  // namespace

JobStatus QueuedStatusOf(const Plan& plan) {
  JobStatus status = StatusOf(plan);
  if (!plan.steps().empty()) status.set_seconds_left(Forecast(plan).SecondsLeft());
  return status;
}

Saved ReadSaved(Store& store, Pool& store_pool, std::shared_ptr<const Plan> plan, bool is_just_opened,
                const std::optional<Workforce>& workers, bool runs_again) {
  const Ledger ledger(store, plan->state_url());
  if (auto revised = ledger.ReadRevised(*plan)) {
    plan = std::make_shared<const Plan>(std::move(*revised));
    const bool has_its_fleet = !workers || workers->machines.size() == plan->fleet().workers();
    if (is_just_opened && plan->revision() == 0 && has_its_fleet && !plan->steps().empty()) return {plan};
  }
  // In this order, since the marker is deleted after the outcome is stored.
  Saved saved{.plan = plan,
              .sees_output = SeesOutput(store, *plan),
              .outcome = FindOutcome(store, *plan, store_pool),
              .progress = ledger.ReadProgress(*plan, store_pool)};
  if (runs_again && saved.sees_output && WordOf(saved.outcome) == ending::Word::kCommit)
    saved.outcome.reset();
  if (!saved.sees_output && !saved.outcome) saved.has_other_output = HasOtherOutput(store, *plan, store_pool);
  const bool is_fresh = workers && saved.progress.receipts().empty();
  if (!saved.sees_output || saved.outcome) return saved;
  saved.awaits_log = AwaitsLog(store, *plan);
  if (saved.awaits_log) return saved;
  // This generation checked them before it did any work.
  if (const auto objection =
          saved.progress.receipts().empty() ? ObjectionToInputs(store, *plan, store_pool) : std::nullopt) {
    saved.outcome = Failed(StatusOf(*plan), ToFailure(*objection));
    return saved;
  }
  try {
    if (!(is_fresh && PlanFor(store, *plan, *workers, false)) && !Refit(store, *plan, store_pool))
      return saved;
  } catch (const Misfit& misfit) {
    saved.misfit = misfit;
    return saved;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUsage) throw;
    saved.outcome = Failed(StatusOf(*plan), ToFailure(error));
    return saved;
  }
  return ReadSaved(store, store_pool,
                   std::make_shared<const Plan>(ledger.ReadRun(plan->job_id(), NextPlanIdOf(*plan))), false,
                   workers, runs_again);
}

}  // namespace nearjoin
