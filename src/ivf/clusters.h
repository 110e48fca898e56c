// Brings each cluster of a sample's queries to the recall on its own. Under a shared limit, easy clusters
// would make up for a hard one.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ragged.h"
#include "ivf/ivf.pb.h"

namespace nearjoin::ivf {

// The neighbours in a part of the base are too few to link a cluster's queries. So a query's nearest lists
// stand in for the others' lists, as many as its lists with a lone neighbour suggest.
Ragged<uint32_t> WithLikelyHomes(const Ragged<uint32_t>& homes, const Ragged<uint32_t>& probes);

// `homes` has the lists of each query's neighbours. The rest is as for LimitsByList, which gave the `limits`.
void RaiseLimitsForClusters(const Lists& lists, const Ragged<double>& priorities,
                            const Ragged<uint32_t>& homes, const Ragged<uint32_t>& probes, double recall,
                            std::vector<double>& limits);

// Raises all limits alike, until other queries are nearly sure to measure the recall itself, or more.
void RaiseLimitsForCheck(const Ragged<double>& priorities, const Ragged<uint32_t>& probes, double recall,
                         std::vector<double>& limits);

}  // namespace nearjoin::ivf
