// Brings each cluster of a sample's queries to the recall on its own. Under a shared limit, easy clusters
// would make up for a hard one.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ragged.h"
#include "ivf/ivf.pb.h"

namespace nearjoin::ivf {

// `homes` has the list of each neighbour, and `caution` is a Leeway's. The rest is as for LimitsByList, which
// gave the `limits`.
void RaiseLimitsForClusters(const Lists& lists, const Ragged<double>& priorities,
                            const Ragged<uint32_t>& homes, const Ragged<uint32_t>& probes, double recall,
                            double caution, std::vector<double>& limits);

// Raises all limits alike, until other queries are nearly sure to measure the recall itself, or more.
void RaiseLimitsForCheck(const Ragged<double>& priorities, const Ragged<uint32_t>& probes, double recall,
                         std::vector<double>& limits);

}  // namespace nearjoin::ivf
