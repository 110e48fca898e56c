// Joins without a cluster: each command is one process, which is killed and run again until it ends.
#pragma once

#include "sim/scenario.h"

namespace nearjoin::sim {

Verdict RunSolo(uint64_t seed, std::ostream* trace);

}  // namespace nearjoin::sim
