// Deals the base's lists to stripes.
#pragma once

#include "partition/broadcasts.h"

namespace nearjoin {

// How many of the plan's chunks an early deal is made from.
uint32_t EarlyChunks(const Plan& plan);
// Cuts the stripes by the counts of those chunks, so that they can fill while the others are read. The deal
// has no parts if the chunks are unlike the training sample, as in a base that is sorted by topic.
StoredDeal DealEarly(const Plan& plan, const Broadcasts& broadcasts, const ListCounts& first_counts);
// The same from the training sample alone, for a base in any order. See Layout::deals_by_sample.
StoredDeal DealBySample(const Plan& plan, const Lists& lists);
// Whether every stripe has room for what the tallies of the deal's runs give it.
bool StripesFit(const Layout& layout, const Deal& deal, const ListCounts& tallies);
// Cuts them by the counts of all chunks, where there is no early deal that fits. If only a few stripes of an
// early one are too large, most keep their keys, and so the rows that they have.
StoredDeal DealByCounts(const Layout& layout, const ListCounts& counts, const Deal* early = nullptr);

}  // namespace nearjoin
