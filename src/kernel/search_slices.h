// A search, some of its queries at a time.
#pragma once

#include "kernel/search.h"

namespace nearjoin::kernel {

// `search` outlives it.
Search SliceOf(const Search& search, size_t first, size_t count);

// Adds the hits of the next queries.
void Append(Hits& hits, Hits next);

}  // namespace nearjoin::kernel
