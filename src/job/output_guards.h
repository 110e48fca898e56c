// Keeps a job's output away from what it must not replace. Paths are compared by what they name.
#pragma once

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "work/inputs.h"

namespace nearjoin {

// Both throw kUsage. Such an output would let a client overwrite records that are not its job's.
void RequireOutsideState(const Plan& plan);
// Such an output would replace an input file, or spoil the table for its next reader.
void RequireOutsideInputs(Store& store, const Plan& plan, const Inputs& inputs, Pool& store_pool);

}  // namespace nearjoin
