// Brings the pairs of --exclude to their queries. First, pairs and queries are matched by the hash of the
// query's id. Each pair then gets its query's key, so a block can select its pairs just as it selects its
// queries.
#pragma once

#include "exchange/product.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

// Throws kUsage unless the pairs' ids can be compared with those of the two tables.
void RequireComparableExclusions(const Snapshot& exclusions, const Snapshot& queries, const Snapshot& base);

// Both results are keyed by the hash of a query's id. A query's address is its position and its own key,
// which `queries` must already have.
Batch ExclusionsByQueryId(const Rows& pairs);
Batch AddressesOf(const Rows& queries);

// Returns a row of excluded base ids for each query that has any, under that query's own key. The arguments
// must cover the same range of hashes, from AddressesOf and from ExclusionsByQueryId.
Product RouteExclusions(const Plan& plan, const arrow::RecordBatch& addresses,
                        const arrow::RecordBatch& runs);

// Whether the step's blocks need their rows of RouteExclusions.
bool TakesExclusions(const Plan& plan, const Step& step);

// Adds a column before the queries' key: a large list of each one's excluded base ids, ascending.
Rows WithExclusions(const Rows& queries, const Batch& routed);

}  // namespace nearjoin
