// A small world for who a job is: its commands are killed, paused, doubled and run again, by any name of the
// output, on two clusters and without one.
#pragma once

#include "sim/scenario.h"

namespace nearjoin::sim {

// Its `endings` are what it has drawn, and the situations that it has reached.
Verdict RunRetries(uint64_t seed, std::ostream* trace = nullptr);

}  // namespace nearjoin::sim
