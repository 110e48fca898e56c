// Ranges of a snapshot's positions that each lie within one file, for a look at its rows before a job.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "table/reading/table_file.h"

namespace nearjoin::table {

inline constexpr uint64_t kSampledStretches = 64;
inline constexpr uint64_t kSampledStretchRows = 4096;
inline constexpr uint64_t kCountedStretchRows = 128 << 10;

// They cover PartsToRead.
std::vector<RowRange> AllStretches(const Snapshot& snapshot, uint64_t most_rows);
// A sample of them, which depends only on the snapshot.
std::vector<RowRange> SomeStretches(const Snapshot& snapshot);

// The rows of a stretch as its file stores them.
struct StoredStretch {
  const TableFile& file;
  uint64_t first = 0;
  std::vector<bool> is_match;  // By row: it is not deleted, and meets the filter if there is one.
};

// Calls visit(index of the stretch, its rows) on the pool's threads.
void VisitStretches(Store& store, const Snapshot& snapshot, std::span<const RowRange> stretches, Pool& pool,
                    const std::function<void(size_t, const StoredStretch&)>& visit);

}  // namespace nearjoin::table
