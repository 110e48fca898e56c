// The sizes of lists and samples. They follow from the data alone, so that results do too.
#pragma once

#include <cstdint>

namespace nearjoin::ivf {

// That a user may ask for.
inline constexpr uint32_t kMostLists = 1 << 20;

// False where an exact join takes no longer than learning how to approximate it.
bool WorthApproximating(uint64_t queries, uint64_t base_rows, uint32_t k);

// The number of lists that the user `asked` for, cut to what can be trained. If `asked` is 0, the number that
// is quickest for that many queries.
uint32_t ListsFor(uint32_t asked, uint64_t queries, uint64_t base_rows);

// The quickest number from `lists` up, once a glance has shown about how many of so many a query `probes`.
uint32_t ListsToSeek(uint64_t queries, uint64_t base_rows, uint32_t dims, uint32_t lists, double probes);

// Whether rows repay seeking their lists, in place of a descent.
bool SeekingPays(uint64_t base_rows, uint32_t dims);

// Signs tell too little about shorter vectors, which are also quick to multiply.
inline constexpr uint32_t kFewestSievedDims = 192;

// With so many, even a small gain for each repays the rows' signs.
inline bool AreManyQueries(uint64_t queries, uint64_t base_rows) { return 4 * queries >= base_rows; }
// Whether a query meets enough rows to sieve them. `rivals` is as in Lists.
bool SievingPays(uint64_t queries, uint32_t k, uint64_t base_rows, uint32_t lists, double rivals);
// As many lists as are long enough for a sieve, unless the recall would then need most of them.
uint32_t ListsToSieve(uint64_t base_rows, double recall);
// Whether the queries repay a second list for each row, which also needs a sieve.
bool SpillingPays(uint64_t queries, uint64_t base_rows, uint32_t lists, double rivals, double recall);

// For Router::Surround. A spilled row is seldom far from a query in both of its lists.
double SpilledBreadthFor(double recall);

// Better lists cost more to make, which pays for an index, since it is used often.
struct Effort {
  uint64_t rows_per_list;  // To train on.
  uint32_t choices;        // Lists among which a base row picks the nearest, or CentroidTree::kSeek.
};
inline constexpr Effort kJoinEffort{34, 192};
inline constexpr Effort kSeekingEffort{kJoinEffort.rows_per_list, UINT32_MAX};
inline constexpr Effort kIndexEffort{80, 1024};

// How many base rows to train on.
uint64_t TrainingRows(uint32_t lists, Effort effort, uint64_t base_rows, uint64_t row_bytes);

// How many queries to answer exactly, both to calibrate on and to hold out.
uint64_t SampledQueries(uint64_t queries, uint32_t k);

}  // namespace nearjoin::ivf
