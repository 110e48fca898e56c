// Arrow recurses once for each level of a Parquet schema, with no bound, so a footer is looked at first.
#pragma once

#include <cstdint>
#include <span>

namespace nearjoin::table {

// Throws Unusable for a schema that is nested too deeply. Other faults are left to Arrow.
void RequireShallowSchema(std::span<const uint8_t> footer);

}  // namespace nearjoin::table
