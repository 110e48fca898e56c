// Turns what a client asked for into a plan.
#pragma once

#include <functional>
#include <span>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "planner/cost_model.h"
#include "store/store.h"
#include "work/inputs.h"

namespace nearjoin {

// Opens the plan's inputs, given its spec, and checks that they can be joined. Writes nothing.
void PinInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool);

JobShape ShapeOf(const Plan& plan);

// What one worker has to offer.
struct Machine {
  uint32_t threads = 0;
  uint64_t memory_bytes = 0;
  uint64_t scratch_bytes = 0;
  CacheContents cache = {};  // It names no worker if there is none.
};

// There must be at least one machine.
Fleet FleetOf(std::span<const Machine> machines);
// The workers to plan for, out of at least one machine. The plan has its inputs.
Fleet ChooseFleet(const Plan& plan, std::span<const Machine> machines);
// The same for a new job. Throws kUsage if that would not fit once the largest quarter of them is lost.
Fleet ChooseLastingFleet(const Plan& plan, std::span<const Machine> machines);

// Whether any layout of the job fits on them.
bool CanBePlannedFor(const Plan& plan, std::span<const Machine> machines);
bool HasMemoryFor(const Plan& plan, uint64_t memory_bytes);
// Whether enough of the machines have the memory and the scratch that its layout needs.
bool CanRunOn(const Plan& plan, std::span<const Machine> machines);

// Throws kUsage as LayOut would, given only the sizes of the inputs.
void RequireFit(const Plan& plan);

// Unlike a lack of room, this is no reason to wait for more workers.
struct TooManyTasks : Error {
  using Error::Error;
};

// Adds the layout and the steps to a plan that has its inputs and its fleet. Throws kUsage if it does not
// fit.
void LayOut(Plan& plan);
// The same for a join, with what it is predicted to take.
Prediction LayOutJoin(Plan& plan, const Speeds& speeds);

// Lays out anew a plan whose steps are of an earlier format. The job, its run and its inputs stay.
// Throws kInput if there is an ObjectionToSnapshots.
Plan UpgradePlan(Plan plan);
// Calls `take` with each next revision that is worth weighing for these machines, and with what it inherits
// of the plan's progress. Those that are most like the plan come first. Throws as LayOut does if there is
// none.
void ListRevisions(const Plan& plan, const Progress& progress, std::span<const Machine> machines,
                   const std::function<void(Plan)>& take);

}  // namespace nearjoin
