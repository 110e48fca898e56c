// Multiplies queries with the codes of some rows of one list, to find the pairs that may reach their floors.
#pragma once

#include <cstring>
#include <deque>
#include <span>

#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/coded/code.h"
#include "kernel/coded/shortlist.h"
#include "kmeans/tiles.h"

namespace nearjoin::kernel {

// Consecutive rows of one list.
struct CodedCell {
  const char* codes;
  uint32_t stride;
  uint32_t first_row;
  uint32_t rows;
  uint32_t list;

  static uint32_t MostRows(uint32_t dims);
  const char* CodeOf(size_t row_in_cell) const { return codes + row_in_cell * stride; }
  CodeHead HeadOf(size_t row_in_cell) const {
    CodeHead head;
    std::memcpy(&head, CodeOf(row_in_cell), sizeof head);
    return head;
  }
};

// The queries' points in float32, with zeros up to whole blocks.
struct RoughPoints {
  RoughPoints(Metric metric, const Matrix& queries, Pool& pool);

  Metric metric;
  uint32_t stride;
  std::vector<float> values;
  std::vector<float> lengths;
};

// Its memory stays on the thread that made it.
struct CodeScanner {
  static constexpr size_t kSide = 32;  // So many rows meet so many queries at once.

  CodeScanner(const RoughPoints& points, const std::deque<Shortlist>& shortlists);

  using Take = std::function<void(uint32_t query, std::span<const Prospect> rows)>;
  void Scan(const CodedCell& cell, const Centre& centre, std::span<const uint32_t> queries, const Take& take);

  const RoughPoints& points;
  const std::deque<Shortlist>& shortlists;
  kmeans::Tiles matrix_unit;
  Array<CodeHead> heads;
  Array<uint8_t> levels;      // By row and dimension.
  Array<int8_t> panel;        // The steps of kSide queries: by four dimensions, and then by query.
  Array<Prospect> prospects;  // By query of the panel.
};

// As in score.h, on the best instruction set.
double MeritOfPair(Metric metric, const Matrix& query, double query_squares, const Matrix& row);

}  // namespace nearjoin::kernel
