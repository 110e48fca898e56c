// The queries of one search in groups of near ones, each less its group's centre and rounded with one scale.
//
// A query has a packed row. A group's packed rows start at a multiple of kPanelRows, and its codes are kept
// twice: query by query for the register tile, and in whole panels, as a cell's rows are, to be projected.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/prepare/query_points.h"
#include "kernel/prepare/space.h"

namespace nearjoin::kernel {

// Usual sizes. Small groups are tighter, which near rows repay. Large ones share the reading of far rows.
inline constexpr uint32_t kNearGroupQueries = 800;
inline constexpr uint32_t kFarGroupQueries = 1200;
inline constexpr uint32_t kMostGroupQueries = 2048;
inline constexpr size_t kMostRungs = 6;

// Rows that are an odd number of cache lines apart spread their prefixes over the cache.
inline size_t OddLines(size_t bytes) { return (DivideUp(bytes, kCacheLine) | 1) * kCacheLine; }

struct QueryGroup {
  uint32_t first_packed_row = 0;
  uint32_t size = 0;
  float scale = 0;
  float centre_length = 0;
  // The largest of any query.
  float radius = 0;
  float residual = 0;
  float shrinkage = 0;
  float length = 0;
  float drift = 0;
  float score_error = 0;
  float mean_tails[kMostRungs] = {};
};

struct QueryGroups {
  // Groups the `members`, which are all of kind kFiltered, into about `size` each.
  QueryGroups(const QueryPoints& queries, std::span<const uint32_t> members, uint32_t size,
              const Space& space, Pool& pool);

  static uint64_t MostGroups(uint64_t queries);
  static uint64_t BytesFor(uint64_t queries, uint32_t dims, size_t threads);

  std::span<const uint32_t> MembersOf(const QueryGroup& group) const {
    return query_of_packed.Span(group.first_packed_row, group.size);
  }
  float* centre(size_t group) const { return &centres[group * stride]; }
  int8_t* code(size_t packed_row) const { return &codes[packed_row * code_stride]; }
  uint8_t* panels_of(const QueryGroup& group) const { return &panels[group.first_packed_row * stride]; }

  size_t stride = 0;
  size_t code_stride = 0;
  bool by_matrix = false;          // Whether they are multiplied on a MatrixTile.
  std::vector<uint32_t> rungs;     // The prefixes to screen by, shortest first. The last has every dimension.
  std::vector<QueryGroup> groups;  // Neighbours are adjacent.
  Array<float> centres;

  // By packed row.
  Array<uint32_t> query_of_packed;
  Array<int8_t> codes;  // With VNNI, each is followed by zeros to the end of a cache line.
  Array<uint8_t> panels;
  Array<float> biases;  // As a row's around its cell's centre.
  // By rung, then packed row.
  std::vector<Array<int32_t>> tails;    // The squared length of a code beyond the prefix.
  std::vector<Array<int32_t>> offsets;  // What the rows' zero point adds to a product over the prefix.
};

}  // namespace nearjoin::kernel
