// Shows that an index has each row of its base once. Readers add up the rows that each base file gives, the
// manifest keeps those sums through refreshes, and the rows of all runs must come to the same.
#pragma once

#include <cstdint>
#include <span>

#include "exchange/batches.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// The FileSum of each base file that has some of these ascending positions. Its key is the file's number.
Batch SumsByFile(const Plan& plan, std::span<const uint64_t> positions);
void AddSums(const arrow::RecordBatch& sums, IndexManifest& manifest);

FileSum TotalOf(const IndexManifest& manifest);
// Whether each base file gave all its rows, but for any that a filter or --invalid skip may have left out.
bool HasRowsOfEachFile(const IndexManifest& manifest);

}  // namespace nearjoin
