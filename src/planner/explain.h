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

inline constexpr uint32_t kMaxWorkers = 100'000;

// For real tables. It reads their footers, and writes nothing.
Plan JobOfTables(Store& store, const JobSpec& spec, const Fleet& fleet, Pool& store_pool);
// For stated sizes of float32 vectors with integer ids.
Plan JobOfSizes(const JobSpec& spec, uint64_t queries, uint64_t base_rows, uint32_t dims);

// Throws kUsage if it does not fit.
Explanation ExplainJob(Plan job, const Fleet& fleet, const Speeds& speeds);
inline Explanation ExplainSizes(const JobSpec& spec, uint64_t queries, uint64_t base_rows, uint32_t dims,
                                const Fleet& fleet, const Speeds& speeds) {
  return ExplainJob(JobOfSizes(spec, queries, base_rows, dims), fleet, speeds);
}

// How many workers like the fleet's it takes for Prediction::seconds_with_loss to be no more than these.
// Throws kUsage if no number will do.
uint32_t FewestWorkersWithin(double seconds, const Plan& job, Fleet fleet, const Speeds& speeds);

}  // namespace nearjoin
