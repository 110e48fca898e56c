// Deals an index's runs to the workers whose caches have them.
#pragma once

#include <span>
#include <vector>

#include "plan/plan.pb.h"

namespace nearjoin {

// Returns the stripe of each run, and gives the layout its homes. A run leaves the cache that has it only if
// the stripes would otherwise be uneven. `sizes` has the room that each run takes.
std::vector<uint32_t> DealToCaches(const IndexInput& index, std::span<const uint64_t> sizes,
                                   const Fleet& fleet, Layout& layout);

}  // namespace nearjoin
