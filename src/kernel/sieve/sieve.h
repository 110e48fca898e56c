// A scanner that multiplies only the pairs whose caps reach the floor.
#pragma once

#include <cstdint>
#include <memory>

#include "kernel/scan/scanner.h"

namespace nearjoin::kernel {

// A batch of queries takes each block of a list in turn, so that its codes stay in the second-level cache.
inline constexpr size_t kBatchQueries = 512;

// For sievable queries, which have no home. Each task is within one list, and has centre terms.
std::unique_ptr<Scanner> MakeSieve(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k);

// What a thread may need on top of Scanner::BytesFor, in a shard that sieves.
uint64_t BytesToSieve(uint32_t stride);

}  // namespace nearjoin::kernel
