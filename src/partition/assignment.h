// Puts rows in lists: by the nearest centroid or, in an exact join under --match-on, by a hash of their keys.
#pragma once

#include "partition/columns.h"
#include "partition/findings.h"

namespace nearjoin {

// Returns the rows with one more column, which holds the ListKey of each.
Batch WithListKeys(const Plan& plan, const Rows& rows, const Columns& columns, const Findings& findings,
                   Pool& pool);

}  // namespace nearjoin
