// An earlier generation chose a job's files by rules that have since been mended.
#pragma once

#include <optional>

#include "base/error.h"
#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Lists the inputs of such a plan again. Gives the job's failure if this generation would not have pinned
// them so.
std::optional<Error> ObjectionToInputs(Store& store, const Plan& plan, Pool& store_pool);

}  // namespace nearjoin
