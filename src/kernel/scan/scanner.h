// Brings queries to cells on one thread, and offers what passes the filter to the top-k state.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>

#include "kernel/collect/collector.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/prepare/query_points.h"

namespace nearjoin::kernel {

// The most queries that meet a cell at once.
inline constexpr size_t kMostVisits = 1024;
inline constexpr size_t kMostRunPanels = kMostCellRows / kPanelRows;
// A run of codes stays in the second-level cache while all queries pass over it.
inline size_t RunPanels(size_t code_stride) {
  return std::clamp<size_t>(kMiB / 4 / (kPanelRows * code_stride), 1, kMostRunPanels);
}

// A query's candidates go to the collector once there are this many, or sooner if it has no floor.
inline constexpr size_t kFoundToOffer = 512;

inline size_t FoundCapacity(size_t most_waiting) {
  return kFoundToOffer + kPanelRows + most_waiting + kWidestVector;
}

// The matrix unit takes more queries at once. With a large k, their candidates would need too much memory.
inline bool SuitsMatrix(size_t most_waiting) { return most_waiting <= 1024; }

// Every one of the queries meets every one of the cells.
struct ScanTask {
  std::span<const uint32_t> queries;
  CellRange cells;
  std::span<const float> centre_terms;  // Optional, if there is one centre: from FindCentreTerms, by query.
};

// Does the part of some visits that needs the query's point. With long points, it is quicker to do that for
// all of a query's cells at once than to fetch the point for each.
void FindCentreTerms(const PreparedShard& shard, const QueryPoints& queries, uint32_t query,
                     std::span<const uint32_t> cells, float* const* terms);

class Scanner {
 public:
  static std::unique_ptr<Scanner> Make(const PreparedShard& shard, const QueryPoints& queries,
                                       TopKState& top_k);
  virtual ~Scanner() = default;

  static uint64_t BytesFor(uint32_t dims, uint32_t k);
  // The most queries for one task: their codes should stay in the cache.
  static size_t MostQueries(size_t stride);

  // A query skips the cell that `home_of_query` names for it, if that is not empty.
  virtual void Scan(std::span<const ScanTask> tasks, std::span<const uint32_t> home_of_query) = 0;
};

}  // namespace nearjoin::kernel
