// Parquet's repetition and definition levels. Nearly all of a vector column's are at their maximum, so
// only the exceptions are decoded: a few steps for each row, and none for each value.
#pragma once

#include <parquet/schema.h>

#include <cstdint>
#include <span>
#include <vector>

#include "table/parquet/page_header.h"

namespace nearjoin::table {

struct LevelRun {
  uint32_t first;
  uint32_t count;
  uint32_t level;
};

// Replaces `runs` with the places, in order, where the first `count` levels are not `max_level`.
void FindLowLevels(std::span<const uint8_t> encoded, uint32_t max_level, uint32_t count,
                   std::vector<LevelRun>& runs);

struct PageSections {
  std::span<const uint8_t> repetition;
  std::span<const uint8_t> definition;
  std::span<const uint8_t> values;
};

PageSections SplitPage(const PageHeader& header, std::span<const uint8_t> body,
                       const parquet::ColumnDescriptor& column);

}  // namespace nearjoin::table
