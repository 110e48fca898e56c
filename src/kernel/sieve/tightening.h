// Narrows the bounds of waiting candidates, which pays where each float64 score needs a read from disk.
#pragma once

#include <cstdint>
#include <span>

#include "kernel/collect/top_k_state.h"

namespace nearjoin::kernel {

// Multiplies the sieved queries' float32 points with the codes, around each centre. That leaves about a third
// of the error. No other thread may use these queries.
void TightenWaiting(const TopKState& top_k, std::span<const uint32_t> queries);

}  // namespace nearjoin::kernel
