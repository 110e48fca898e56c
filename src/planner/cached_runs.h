// Deals an index's runs to the workers whose caches have them, and keeps adjacent ones together. `sizes` has
// the room that each run takes.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "plan/plan.pb.h"

namespace nearjoin {

struct CacheOwner {
  std::string worker;          // Empty for one without a cache.
  std::vector<uint32_t> runs;  // In order.
};

// The cache owners share `parts` equal parts in turn. A run leaves the caches that have it only if the cache
// owners would otherwise be more than `tolerable_runs` apart.
std::vector<CacheOwner> DealToCacheOwners(const IndexInput& index, std::span<const uint64_t> sizes,
                                          const Fleet& fleet, uint32_t parts, double tolerable_runs);

// Returns the stripe of each run, and gives the layout its cache owners and its loans.
std::vector<uint32_t> DealToCaches(const IndexInput& index, std::span<const uint64_t> sizes,
                                   const Fleet& fleet, Layout& layout);

// The part of each run, if each part is some adjacent ones.
std::vector<uint32_t> CutIntoRegions(std::span<const uint64_t> sizes, uint32_t parts);

}  // namespace nearjoin
