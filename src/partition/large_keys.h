// Under --match-on, APPROX probes lists only for queries whose key has many base rows. Any other query is
// compared with every row of its key.
#pragma once

#include <vector>

#include "base/pool.h"
#include "partition/columns.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// Each key surely has enough rows, but some may be missed, and the counts are estimates. All depends only on
// the plan's snapshots.
struct LargeKeys {
  std::vector<uint64_t> hashes;  // Of their MatchKeys, ascending.
  uint64_t queries = 0;          // How many queries have a large key.
  uint64_t mean_rows = 0;        // How many base rows share such a query's key, on average.
};

LargeKeys FindLargeKeys(Store& store, const Plan& plan, uint64_t fewest_rows, Pool& store_pool);

bool IsLargeKey(const ApproxPlan& approx, std::string_view key);

// By query, in a plan for APPROX. Without --match-on, all have.
std::vector<bool> WhichHaveLargeKeys(const Plan& plan, const Rows& queries);

}  // namespace nearjoin
