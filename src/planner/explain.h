// What a job would take, by the planner's own models, without running it.
#pragma once

#include "base/pool.h"
#include "planner/cost_model.h"
#include "store/store.h"

namespace nearjoin {

struct Explanation {
  JobShape shape;
  Prediction prediction;
  Plan plan;
};

// For real tables. It reads their footers, and writes nothing.
Explanation ExplainTables(Store& store, const JobSpec& spec, const Fleet& fleet, const Speeds& speeds,
                          Pool& store_pool);

// For stated sizes of float32 vectors with integer ids.
Explanation ExplainSizes(const JobSpec& spec, uint64_t queries, uint64_t base_rows, uint32_t dims,
                         const Fleet& fleet, const Speeds& speeds);

}  // namespace nearjoin
