// Tries a filter on stretches of a snapshot, to learn what its statistics cannot tell.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "table/file/file_reader.h"

namespace nearjoin::table {

struct FilterSample {
  uint64_t expected_matches = 0;
  bool is_counted = false;         // The number is exact.
  std::vector<RowRange> matching;  // Some short stretches that each begin with a match.
};

// If most stretches of the sample have no match, it tries every row, unless it is given the matches of each
// file.
FilterSample SampleFilter(Store& store, const Snapshot& snapshot, std::span<const uint64_t> matches_of_file,
                          Pool& pool);

uint64_t CountAllMatches(Store& store, const Snapshot& snapshot, Pool& pool);

// Makes MostMatches at most twice ExpectedMatches, if need be by trying every row.
void BoundMatches(Store& store, Snapshot& snapshot, Pool& pool, std::optional<uint64_t> counted = {});

}  // namespace nearjoin::table
