// A small world for how jobs end: a cluster and commands without one write one output, under upheavals.
#pragma once

#include "sim/scenario.h"

namespace nearjoin::sim {

// Its `endings` are the situations that it has reached.
Verdict RunEndingsSeed(uint64_t seed, std::ostream* trace = nullptr);

}  // namespace nearjoin::sim
