// What a job would take, by the planner's own cost model, without running it.
#pragma once

#include "base/pool.h"
#include "planner/cost_model.h"
#include "store/store.h"

namespace nearjoin {

// For real tables. It reads their footers, and writes nothing. Pass the result to Predict.
JobShape MeasureShape(Store& store, const JobSpec& spec, Pool& store_pool);

// For stated sizes of float32 vectors with integer ids.
JobShape StatedShape(const JobSpec& spec, uint64_t queries, uint64_t base_rows, uint32_t dims);

}  // namespace nearjoin
