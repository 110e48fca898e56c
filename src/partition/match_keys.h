// Encodes a row's --match-on, --differ-on or --distinct-on values as one string of bytes. Two strings are
// equal only if all the values are.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <arrow/type_fwd.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/pool.h"
#include "partition/columns.h"

namespace nearjoin {

// Throws kUsage unless the two tables' columns can be compared exactly.
void RequireComparableKeys(std::string_view option, const arrow::Field& query_column,
                           const arrow::Field& base_column);
// Throws kUsage unless the column can be one of --distinct-on.
void RequireGroupKey(const arrow::Field& column);

class MatchKeys {
 public:
  MatchKeys() = default;
  MatchKeys(const arrow::RecordBatch& batch, ColumnRange columns);

  size_t size() const { return ends_.size(); }
  // Empty if any column is null: as in SQL, such a row matches nothing.
  std::string_view operator[](size_t row) const {
    const size_t begin = row == 0 ? 0 : ends_[row - 1];
    return {bytes_.data() + begin, ends_[row] - begin};
  }

 private:
  std::string bytes_;
  std::vector<size_t> ends_;
};

// Numbers the distinct keys of some base rows, from 0.
class KeyNumbers {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  KeyNumbers(const std::vector<Batch>& batches, ColumnRange columns, Pool& pool);

  size_t distinct() const { return number_of_key_.size(); }
  const auto& number_of_key() const { return number_of_key_; }
  const std::vector<uint32_t>& of_rows() const { return of_rows_; }
  // kNone for a query whose key is null, or is no row's.
  std::vector<uint32_t> OfQueries(const arrow::RecordBatch& queries, ColumnRange columns) const;

 private:
  absl::flat_hash_map<std::string, uint32_t> number_of_key_;
  std::vector<uint32_t> of_rows_;
};

}  // namespace nearjoin
