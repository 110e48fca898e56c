// A job with many files is accepted on their listing alone. Its plan then has only the steps in which workers
// open those files and store the real plan. To the cluster these are two runs, one after the other.
#pragma once

#include <span>

#include "planner/planner.h"
#include "work/inputs.h"
#include "work/work.h"

namespace nearjoin {

// Gives the plan guesses in place of snapshots, and returns true, if the inputs are worth opening on workers
// and a few of their files suit the job.
bool DeferOpening(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool);

// In place of ChooseFleet and LayOut for such a plan. It refuses a job that is far too large for the
// machines.
void LayOutOpening(Plan& plan, std::span<const Machine> machines);

// The seconds that such a job would take on one worker, opening and all. An earlier release did not guess
// them.
std::optional<double> GuessedWork(const Plan& plan);

// The memory that its tasks may take on one worker, estimated from above without unpacking it.
uint64_t MostBytesToOpen(const Plan& plan);

// The listings that such a plan was accepted with.
Inputs AcceptedInputs(const Plan& plan);
// Empty for any other plan, or if it names no index.
std::optional<int64_t> IndexVersionToOpen(const Plan& plan);

// In place of Work::Run for its tasks.
Yield RunOpeningTask(const Plan& plan, const Task& task, std::span<const Batch> inputs, Store& store,
                     Pool& store_pool);

}  // namespace nearjoin
