// The base as the filter reads it: each cell's distinct rows, less the cell's centre, rounded to codes.
//
// A distinct row has a packed row. Each 64 packed rows of a cell form a panel with one scale, whose codes are
// laid out by group (4 bytes of a code), then packed row. A cell's last panel may be narrower.
//
// For a sieve, a cell's centre is its list's centroid, and the codes lie packed row by packed row.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/prepare/cell_map.h"
#include "kernel/prepare/space.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

inline constexpr uint32_t kPanelRows = 64;
inline constexpr uint32_t kGroupBytes = 4;
inline constexpr uint32_t kNoCopy = UINT32_MAX;

// For a sieve, each 512 packed rows of a cell form a block, whose last may be narrower. A plane has one bit
// of each.
inline constexpr uint32_t kBlockRows = 512;
inline constexpr uint32_t kBlockPanels = kBlockRows / kPanelRows;
inline constexpr uint32_t kPlaneBytes = kBlockRows / 8;
inline constexpr size_t kWordRows = 32;
inline constexpr size_t kPanelWords = kPanelRows / kWordRows;

// With more, a block would outgrow the first-level cache.
inline constexpr size_t kMostSignedDims = 640;
constexpr size_t SignedDims(size_t stride) { return std::min(stride, kMostSignedDims); }

// What is subtracted from a query before it is rounded. A row has a bias for each.
enum Anchor : uint8_t { kOrigin, kCentre, kAnchors };

struct PackedCell {
  uint64_t first_code = 0;
  uint32_t first_packed_row = 0;
  uint32_t first_panel = 0;
  uint32_t packed_rows = 0;
  uint32_t originals = 0;  // The packed rows after so many are all spare.
  bool filtered = false;   // False if a point is too long for float32; then there are no codes.
  float centre_length = 0;
  float radius = 0;
  float longest = 0;     // The length of the longest point.
  float drift = 0;       // The most of any row.
  float shrinkage = 0;   // Likewise, as in Rounded.
  float bias_size = 0;   // The largest magnitude of a kCentre bias.
  float best_bias = 0;   // The largest kOrigin bias.
  float usual_bias = 0;  // The mean over panels of the largest kOrigin bias.

  uint32_t panels() const { return DivideUp(packed_rows, kPanelRows); }
  // In each plane of the block that starts at this packed row.
  size_t WordsOfBlock(uint32_t first) const {
    return RoundUp(std::min(packed_rows - first, kBlockRows), kPanelRows) / kWordRows;
  }
};

// For guessing which prefix will rule out a cell's panels; no bound depends on it.
struct alignas(64) CellPrefixes {
  float heads[kMostPrefixes];  // Times Prefix::likely_product.
  float tails[kMostPrefixes];
};

// The largest of something over the rows of each panel, by panel.
using PanelMaxima = Array<float>;

// What a sieve reads. All of it has the same bits in every shard and on every CPU, as have the biases.
struct PackedSigns {
  static uint64_t BytesFor(uint64_t rows, uint64_t cells, size_t stride);

  uint32_t* OfBlock(const PackedCell& cell, uint32_t first) const {
    return &words[(size_t{cell.first_panel} * kPanelRows + first) / kWordRows * dims];
  }

  size_t dims = 0;
  Array<uint32_t> words;  // By block, dimension, packed row. A bit is set where the row is below the centre.
  Array<float> radii;     // By packed row.
  // The largest of each kWordRows packed rows. A cell's begin at its first panel.
  Array<float> word_radii;
  std::array<Array<float>, kAnchors> word_biases;
  Array<uint32_t> packed_row_of_row;
  Array<Twin> twins;  // By packed row, if the rows have any.
};

struct PackedBase {
  PackedBase() = default;
  PackedBase(const Vectors& base, const ShardInput& input, const CellMap& cell_map, const Space& space,
             Pool& pool);

  // Its number.
  uint32_t CellOfPackedRow(uint32_t packed_row) const {
    return std::ranges::upper_bound(cells, packed_row, {}, &PackedCell::first_packed_row) - cells.begin() - 1;
  }

  // In a shard that sieves.
  const uint8_t* CodeOf(const PackedCell& cell, uint32_t packed_row) const {
    return &codes[cell.first_code + size_t{packed_row - cell.first_packed_row} * groups * kGroupBytes];
  }

  // The peak, given at most `cells` cells.
  static uint64_t BytesFor(uint64_t rows, uint64_t cells, uint32_t dims, uint32_t k, size_t threads);

  float longest = 0;    // Of the filtered points.
  int64_t target = 0;   // Highway's, for which the codes were made.
  uint32_t groups = 0;  // In a code.
  Array<uint8_t> codes;

  std::vector<PackedCell> cells;  // As in the cell map.
  Array<float> centres;
  Array<CellPrefixes> cell_prefixes;

  Array<float> scales;  // By panel.
  Array<float> inverse_scales;
  PanelMaxima radii;
  PanelMaxima residuals;
  std::array<PanelMaxima, kAnchors> panel_biases;
  std::vector<PanelMaxima> prefix_residuals;  // By prefix.
  std::vector<PanelMaxima> prefix_tails;

  Array<uint32_t> row_of_packed;  // The first of its copies in row order.
  std::array<Array<float>, kAnchors> biases;
  Array<int32_t> code_squares;  // The squared length of each code, if anything is screened.
  Array<uint32_t> next_copy;    // By row: the next in row order with the same values and cell, or kNoCopy.

  PackedSigns signs;
};

}  // namespace nearjoin::kernel
