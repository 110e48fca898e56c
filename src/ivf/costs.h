// Scans of one query's costs, as kmeans::Panel writes them: padded, and with no real cost at the maximum.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace nearjoin::ivf {

int32_t LeastCost(std::span<const int32_t> costs);
size_t CountCostsUpTo(std::span<const int32_t> costs, int32_t most);
// Replaces `lists` with those that cost `most` or less, cheapest first, and by number among equals.
void ListsCostingUpTo(std::span<const int32_t> costs, int32_t most, std::vector<uint32_t>& lists);

}  // namespace nearjoin::ivf
