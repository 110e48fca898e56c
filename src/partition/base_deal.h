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
// Whether every stripe has room for what the tallies of the deal's runs give it.
bool StripesFit(const Layout& layout, const Deal& deal, const ListCounts& tallies);
// Cuts them by the counts of all chunks, where there is no early deal that fits. If only a few stripes of an
// early one are too large, most keep their keys, and so the rows that they have.
StoredDeal DealByCounts(const Layout& layout, const ListCounts& counts, const Deal* early = nullptr);

// Both give multiples of the mean. At first, a list costs its base rows times the queries that fall in it.
std::vector<float> LoadsByCounts(const Deal& base, const Deal& queries);
// That is corrected where the lists that a sample of the queries probe say more. `probes_from` gives those
// of some queries from a given one on, and none after the last.
std::vector<float> LoadsByProbes(const Deal& base, const Deal& queries,
                                 const std::function<Ragged<uint32_t>(size_t)>& probes_from);
// A guess at the job's rule, for the loads before there is one.
ProbeRule LikelyRule(const Plan& plan, const Lists& lists);

}  // namespace nearjoin
