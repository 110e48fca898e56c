// Where vectors are not zero. Under cosine and dot, two vectors with no such dimension in common score
// exactly 0. Sparse vectors tie there in their masses, and no bound with any slack can part them.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "base/pool.h"
#include "kernel/array.h"
#include "kernel/metric.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

// A bit for each of 64 runs of dimensions, set if a value there is not zero.
using Support = uint64_t;
inline constexpr Support kFullSupport = ~Support{0};

// Of the first row.
Support SupportOf(const Matrix& vectors);

class Supports {
 public:
  Supports() = default;
  Supports(const Vectors& base, Metric metric, size_t cells, Pool& pool);

  // False if no vector but zero would tie with many rows. Nothing else may be asked then.
  bool sparse() const { return !sample_.empty(); }

  // The support of the first row, if a fair share of the base lies outside it, and else kFullSupport.
  Support OfQuery(const Matrix& query) const;

  Support OfRow(uint32_t row) const { return by_row_[row]; }
  // Those of the rows in a cell's packed rows, found on first use.
  std::span<const Support> OfCell(uint32_t cell, uint32_t first_packed_row,
                                  std::span<const uint32_t> rows) const;

 private:
  std::vector<Support> sample_;
  Array<Support> by_row_;
  Array<Support> by_packed_row_;
  mutable std::vector<std::once_flag> found_;  // By cell.
};

}  // namespace nearjoin::kernel
