// Says which builds of nearjoin may work on one job together.
#pragma once

#include <cstdint>

namespace nearjoin {

// Builds of one generation give the same answers, read a plan in the same way, and speak the same protocol.
// Raise it with any change to one of those. Nodes of other generations then keep apart, and a job that an
// earlier one left unfinished is laid out again. Release 0.1.0 is generation 1.
inline constexpr uint32_t kBuildGeneration = 10;

}  // namespace nearjoin
