// The quarter of a large base on which an APPROX join learns how far to probe, while the rest is read.
// It follows from the base's snapshot and the seed alone, so the rule is the same on every fleet.
#pragma once

#include <cstdint>
#include <vector>

#include "exchange/batches.h"
#include "kernel/metric.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// One of each four consecutive pieces of the base. None if it has too few.
std::vector<RowRange> ChooseQuarter(const Snapshot& base, uint64_t seed);

// Whether most rows of these stretches have their nearest one in their own, as in a sorted base. A quarter
// then has all of a query's neighbours or none, and would make it probe much too far.
bool AreNeighboursAdjacent(const std::vector<Batch>& stretches, Metric metric, Pool& pool);

// A plan that has come to distrust its quarter keeps it for its chunks, and so for its stripes.
inline bool UsesQuarter(const Plan& plan) {
  return !plan.approx().quarter().empty() && !plan.amendment().distrusts_quarter();
}

bool IsInQuarter(const Plan& plan, uint64_t position);
// No chunk lies across one of these, and the quarter's chunks are the first.
std::vector<uint64_t> BordersOfQuarter(const Plan& plan);
uint32_t ChunksOfQuarter(const Plan& plan);

}  // namespace nearjoin
