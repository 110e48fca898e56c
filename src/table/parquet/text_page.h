// Arrow reserves room for all the rest of a page of text, however few of its rows it is asked for.
#pragma once

#include <cstdint>

#include "base/arithmetic.h"
#include "table/parquet/column_chunk.h"

namespace nearjoin::table {

inline constexpr uint64_t kLargeTextPageBytes = 2 * kMiB;

// The body of the chunk's page, for reading the chunk's rows [first, end). If those are a small part of a
// large page of plain text, or the page does not fit, it is a copy in which the other rows' values are empty.
// It lasts until the chunk moves on.
BufferPtr BodyForRows(ColumnChunk& chunk, uint64_t first, uint64_t end);

}  // namespace nearjoin::table
