// Puts rows in lists: by the nearest centroid or, in an exact join under --match-on, by a hash of their keys.
#pragma once

#include "partition/columns.h"
#include "partition/findings.h"

namespace nearjoin {

// The list of a query that will probe only decides which queries travel together, so a rough one will do.
enum class Precision { kBest, kRough };

// Returns the rows with one more column, which holds the ListKey of each.
Batch WithListKeys(const Plan& plan, const Rows& rows, const Columns& columns, const Findings& findings,
                   Precision precision, Pool& pool);

}  // namespace nearjoin
