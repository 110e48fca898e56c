// Cuts an index build into segments, and finds those that an earlier index already holds.
#pragma once

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// The plan has its base and its pinned output. Writes nothing.
IndexPlan PlanIndex(Store& store, const Plan& plan, Pool& store_pool);

// The peak memory of a task that writes a segment.
uint64_t BytesToWriteSegment(const Plan& plan);

}  // namespace nearjoin
