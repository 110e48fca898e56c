// Deals the base's lists to stripes, and predicts each stripe's share of the work.
#pragma once

#include <vector>

#include "partition/findings.h"

namespace nearjoin {

// How many of the plan's chunks an early deal is made from.
uint32_t EarlyChunks(const Plan& plan);
// Cuts the stripes by the counts of those chunks, so that they can fill while the others are read. The deal
// has no parts if the chunks are unlike the training sample, as in a base that is sorted by topic.
StoredDeal DealEarly(const Plan& plan, const Findings& findings, const ListCounts& first_counts);
// Keeps the cuts of any early deal, unless a stripe has come out too large.
StoredDeal DealFinally(const Plan& plan, const Findings& findings, const ListCounts& counts);

// Both give multiples of the mean. At first, a list costs its base rows times the queries that fall in it,
// times any guess at their probes. A list is probed about as often as its own queries probe others.
std::vector<float> LoadsByCounts(const Deal& base, const Deal& queries, std::span<const double> probes = {});
// That is corrected where the lists that a sample of the queries probe say more. `probes_from` gives those
// of some queries from a given one on, and none after the last.
std::vector<float> LoadsByProbes(const Deal& base, const Deal& queries,
                                 const std::function<Ragged<uint32_t>(size_t)>& probes_from);

}  // namespace nearjoin
