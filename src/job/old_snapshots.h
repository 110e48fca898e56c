// Another generation pinned a job's inputs, by rules that may have been mended since.
#pragma once

#include <optional>

#include "base/error.h"
#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Lists and opens such inputs again. Gives the job's failure if this generation would not have pinned them
// so.
std::optional<Error> ObjectionToInputs(Store& store, const Plan& plan, Pool& store_pool);

}  // namespace nearjoin
