// Nodes that stay up, but cannot do their work or do it wrongly.
#pragma once

#include <set>

#include "sim/auditor.h"
#include "sim/cast.h"

namespace nearjoin::sim {

// Gives each hazard of a bad node to at least one node, before any has started, and lists them in the cast.
// At most a quarter of the workers are bad, and at most one coordinator, which is never the only one.
void SpoilNodes(World& world, Cast& cast, const std::set<Hazard>& hazards);

}  // namespace nearjoin::sim
