#pragma once

#include <cstdint>

namespace nearjoin {

// Runs the current target's int8 multiply-add on registers alone, and returns how many operations that was.
uint64_t MultiplyInRegisters(uint64_t rounds);

}  // namespace nearjoin
