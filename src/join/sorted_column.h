// A column's values in order. A row's rank is its place there, so that comparing it with any value is a test
// of whether the rank lies in a range.
#pragma once

#include <arrow/array.h>
#include <arrow/util/decimal.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>
#include <variant>
#include <vector>

#include "exchange/batches.h"
#include "table/filter/pair_clauses.h"

namespace nearjoin {

class SortedColumn {
 public:
  // The first rank of the rows with each outcome against some value, and then the end of the last. Nulls come
  // after that.
  using Borders = std::array<uint32_t, table::kOutcomes + 1>;

  explicit SortedColumn(const std::shared_ptr<arrow::Array>& column);

  const std::vector<uint32_t>& ranks() const { return ranks_; }
  // Nulls have this rank, and all others a lower one.
  uint32_t null_rank() const { return valid_; }

  // The values have the column's type.
  std::vector<Borders> Locate(const std::shared_ptr<arrow::Array>& values) const;

 private:
  std::shared_ptr<arrow::Array> texts_;  // What the keys point into, if they do.
  std::variant<std::vector<uint64_t>, std::vector<arrow::Decimal256>, std::vector<std::string_view>> keys_;
  std::vector<uint32_t> ranks_;
  uint32_t ordered_ = 0;
  uint32_t valid_ = 0;
};

struct SortKey {
  int column = 0;
  bool is_descending = false;
};

// Bytes for each row that sort as the columns do, one after another. NaN and then null come last either way.
std::shared_ptr<arrow::Array> InOneColumn(const std::vector<Batch>& batches,
                                          const std::vector<SortKey>& keys);

}  // namespace nearjoin
