// The sizes of lists and samples. They follow from the data alone, so that results do too.
#pragma once

#include <cstdint>

namespace nearjoin::ivf {

// False where an exact join takes no longer than learning how to approximate it.
bool WorthApproximating(uint64_t queries, uint64_t base_rows, uint32_t k);

// As many as the user asked for, within what can be trained; for 0, the quickest for that many queries.
uint32_t ListsFor(uint32_t asked, uint64_t queries, uint64_t base_rows);

// Among how many lists a base row chooses its own. An index is used often, so it can afford more.
inline constexpr uint32_t kChoicesInJoin = 192;
inline constexpr uint32_t kChoicesInIndex = 1024;

// How many base rows to train on.
uint64_t TrainingRows(uint32_t lists, uint64_t base_rows, uint64_t row_bytes);

// How many queries to answer exactly, both to calibrate on and to hold out.
uint64_t SampledQueries(uint64_t queries, uint32_t k);

}  // namespace nearjoin::ivf
