// Predicts each stripe's share of the work, so that hot ones have their copies from the start. The loads are
// multiples of the mean, and no answer rests on them.
#pragma once

#include <vector>

#include "partition/broadcasts.h"

namespace nearjoin {

// A list costs its base rows times the queries that fall in it.
std::vector<float> LoadsByCounts(const Deal& base, const Deal& queries);

// Whether each reader routes a few of its queries, which tells far more.
bool RoutesAhead(const Plan& plan);
// A guess at the job's rule.
ProbeRule LikelyRule(const Plan& plan, const Lists& lists);
// What a few of these listed queries would cost in each span of consecutive lists. Those of any readers add
// up, and serve any deal. About `most_probes` are in memory at once.
ListCounts RouteAhead(const Plan& plan, const Broadcasts& broadcasts, const Batch& queries,
                      size_t most_probes, Pool& pool);
std::vector<float> LoadsByRoutes(const Deal& base, const Lists& lists, const ListCounts& routed);

}  // namespace nearjoin
