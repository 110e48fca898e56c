// Parquet's repetition and definition levels. Nearly all of a vector column's are at their maximum, so
// only the exceptions are decoded: a few steps for each row, and none for each value.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace nearjoin::table {

struct LevelRun {
  uint32_t first;
  uint32_t count;
  uint32_t level;
};

// Replaces `runs` with the places, in order, where the first `count` levels are not `max_level`.
void FindLowLevels(std::span<const uint8_t> encoded, uint32_t max_level, uint32_t count,
                   std::vector<LevelRun>& runs);

}  // namespace nearjoin::table
