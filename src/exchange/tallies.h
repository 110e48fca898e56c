// Tallies tell what some ranges of keys hold, such as the runs of a deal. They are ListCounts with an entry
// for each range, whose checksums are sums of ChecksumInList.
#pragma once

#include <span>

#include "exchange/product.h"

namespace nearjoin {

// Of the ROWS of all these products, which have their COUNTS too. The ranges must cover every key.
Batch TallyRanges(std::span<const Product> products, const Selection& ranges);
// Of the rows of all ranges.
uint64_t FingerprintOfTallies(const ListCounts& tallies);

}  // namespace nearjoin
