// A join's --where, and the types that its two tables give to that and to the keys.
#pragma once

#include <memory>

#include "plan/job.pb.h"
#include "table/filter/pair_filter.h"

namespace nearjoin {

// For both, the tables' last attributes are QueryKeyColumns and BaseKeyColumns.

// Gives those that are folders the types in which they are compared.
void SettleKeyColumns(const JobSpec& spec, Snapshot& queries, Snapshot& base);

// Nothing without --where. Throws kUsage.
std::shared_ptr<const table::PairFilter> ConditionOf(const JobSpec& spec, const Snapshot& queries,
                                                     const Snapshot& base);

}  // namespace nearjoin
