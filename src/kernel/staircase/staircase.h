// Meets groups of near queries with cells. Two points are at least as far apart as their projections onto a
// line, so with both sides sorted along the line between their centres, only a staircase of pairs can reach
// the floors.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/pool.h"
#include "kernel/collect/top_k_state.h"
#include "kernel/staircase/query_groups.h"

namespace nearjoin::kernel {

inline constexpr uint32_t kNoHome = UINT32_MAX;

class Staircase {
 public:
  // The groups' members are all of kind kFiltered and not far under l2. The shard has cells.
  Staircase(QueryPoints& queries, const QueryGroups& groups, TopKState& top_k, Pool& pool);

  static uint64_t BytesFor(uint64_t queries, uint32_t dims, uint32_t k, size_t threads);

  // For each member, writes the cell that is nearest to its group.
  void SuggestHomes(std::span<uint32_t> home_of_query) const;

  // Offers the members the rows that may reach their floors, from every cell but their homes. It leaves out
  // the groups for which a sample of cells shows that a Scanner would be quicker, and returns their members.
  // Those may have lost their homes and rows, to start again from their floors.
  std::vector<uint32_t> Scan(std::span<uint32_t> home_of_query);

  uint32_t NearestCell(size_t group) const { return near_cells_[group * most_near_]; }
  // A group's nearest cells, nearest first.
  std::span<uint32_t> NearCells(size_t group) const {
    return near_cells_.Span(group * most_near_, near_counts_[group]);
  }

  QueryPoints& queries;
  TopKState& top_k;
  Pool& pool;
  const QueryGroups& groups;

 private:
  size_t most_near_;
  std::vector<size_t> near_counts_;
  Array<uint32_t> near_cells_;
};

}  // namespace nearjoin::kernel
