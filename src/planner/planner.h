// Turns what a client asked for into a plan.
#pragma once

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "planner/cost_model.h"
#include "store/store.h"

namespace nearjoin {

// Opens the plan's inputs, given its spec, and checks that they can be joined. Writes nothing.
void PinInputs(Plan& plan, Store& store, Pool& store_pool);

JobShape ShapeOf(const Plan& plan);

// Adds the layout and the steps to a plan that has its inputs and its fleet.
void LayOut(Plan& plan);

}  // namespace nearjoin
