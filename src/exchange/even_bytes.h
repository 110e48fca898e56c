// A deal goes by rows, but similar rows often have similar sizes. So some parts may get all the long ones.
#pragma once

#include "exchange/deal.h"

namespace nearjoin {

// The bytes of the deal's largest part, as a multiple of the mean.
double BytesOfLargestPart(const StoredDeal& deal, const ListCounts& counts);

// Returns `deal` if that multiple is at most `most`. Otherwise each part gets some lists of long rows and
// some of short ones, so that both its rows and its bytes are the mean. Its keys then lie in many runs.
StoredDeal WithEvenBytes(StoredDeal deal, const ListCounts& counts, double most);

}  // namespace nearjoin
