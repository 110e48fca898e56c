// Plans an accepted job for its workers, and again when its plan no longer suits them or the output.
//
// A job's first plan is its request. If that is an opening, its real plan follows. Each later one is a
// revision, with a number and a plan id of its own.
//
// - The job keeps its inputs, its turn and its output. A revision for other workers changes no row.
// - A revision is stored before it runs, and never changes. Workers and receipts go by its plan id, so two
//   plans never mix. Old work counts only as the revision's heritage (planner/inheritance.h).
// - A new leader takes the plan of the latest progress, so a revision that lands late counts for nothing.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "planner/planner.h"

namespace nearjoin {

// The workers that a job gets.
struct Workforce {
  std::vector<Machine> machines;  // At least one.
  std::optional<Experience> experience;
  bool is_growing = false;  // More are likely to come in a moment.
  size_t other_jobs = 0;    // That want them too.
};

// How many workers the plan is made to keep busy.
uint32_t PlannedCrew(const Plan& plan);

// Gives a job that has yet to start its fleet, layout and steps. Throws kUsage if it does not fit.
void LayOutFor(Plan& plan, const Workforce& workers);

// Other workers may yet come, on which the job would fit.
struct Misfit : Error {
  using Error::Error;
};

// For a job that has done no work yet. Stores its next plan, and returns true, unless this one suits the
// workers. Throws Misfit if it has no steps, and does not fit.
bool PlanFor(Store& store, const Plan& plan, const Workforce& workers, bool is_tentative);

// Stores the plan's next revision for these machines, and returns it, if that pays. If they can run the
// plan, the revision must be clearly quicker. If they cannot, and it would lose most of the work so far, the
// job first waits for the others for as long as that work would take. Throws kUsage if the job does not fit.
std::optional<Plan> Replan(Store& store, const Plan& plan, const Progress& progress,
                           std::span<const Machine> machines, double waited_seconds);

// Stores the plan's next revision, which has the amendment and inherits nothing, and returns it.
Plan Amend(Store& store, const Plan& plan, const Amendment& amendment);

// Whichever job first commits a column decides its type. Stores the plan's next revision, and returns true,
// if one has given the table other types than those of the plan. Throws kUsage if the result cannot take
// them.
bool Refit(Store& store, const Plan& plan, Pool& store_pool);

void SetWaitingForWorkers(JobStatus& status, const Plan& plan, const std::string& misfit = "");

}  // namespace nearjoin
