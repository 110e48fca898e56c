// Under --match-on, APPROX probes only among the rows of large keys. Those of other keys are all met.
#pragma once

#include <vector>

#include "base/pool.h"
#include "partition/columns.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Estimates, from samples that depend only on the plan's snapshots.
struct LargeKeys {
  std::vector<uint64_t> hashes;  // Of their MatchKeys, ascending.
  uint64_t queries = 0;          // That have one of them.
  uint64_t mean_rows = 0;        // Of such a query's key, in the base.
};

LargeKeys FindLargeKeys(Store& store, const Plan& plan, uint64_t fewest_rows, Pool& store_pool);

bool IsLargeKey(const ApproxPlan& approx, std::string_view key);

// Whether each query probes lists, in a plan for APPROX. Without --match-on, all do.
std::vector<bool> WhichQueriesProbe(const Plan& plan, const Rows& queries);

}  // namespace nearjoin
