// A table's dims: the commonest length among the vectors of the rows that are live and meet its filter. So
// one odd row is the invalid one, wherever it stands.
#pragma once

#include <cstdint>
#include <span>

#include "base/pool.h"
#include "table/file/file_reader.h"

namespace nearjoin::table {

// The longer one wins a tie. 0 if there is none.
uint64_t CommonestLength(const LengthCounts& lengths);

// Reads the length of every vector.
LengthCounts CountAllLengths(Store& store, const Snapshot& snapshot, Pool& pool);
// Reads lengths until the rest could not change the commonest.
LengthCounts CountEnoughLengths(Store& store, const Snapshot& snapshot, Pool& pool);

// For a job that any other length would fail, so that a sample decides only which row its error names.
// `hints` are the files' Survey::lengths, and each of `stretches` begins with a row that meets the filter.
LengthCounts SampleLengths(Store& store, const Snapshot& snapshot, const LengthCounts& hints,
                           std::span<const RowRange> stretches, Pool& pool);

}  // namespace nearjoin::table
