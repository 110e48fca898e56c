// Brings the pairs of --exclude to their queries. Pairs and queries meet by the hash of the query's id, and
// the pairs leave with the query's own key, so that a block selects them just as it selects its queries.
#pragma once

#include "exchange/product.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

// Throws kUsage unless the pairs' ids can be compared with those of the two tables.
void RequireComparableExclusions(const Snapshot& exclusions, const Snapshot& queries, const Snapshot& base);

// Both have the hash of a query's id as their key. `queries` have their keys.
Batch ExclusionsByQueryId(const Rows& pairs);
Batch AddressesOf(const Rows& queries);

// A row for each query that has a pair, in the tables and with the keys that the query itself has.
// The arguments are the same share of all rows of AddressesOf and of ExclusionsByQueryId.
Product RouteExclusions(const Plan& plan, const arrow::RecordBatch& addresses,
                        const arrow::RecordBatch& runs);

// Whether the step's blocks need their rows of RouteExclusions.
bool TakesExclusions(const Plan& plan, const Step& step);

// Adds a column before the queries' key: a large list of each one's excluded base ids, ascending.
Rows WithExclusions(const Rows& queries, const Batch& routed);

}  // namespace nearjoin
