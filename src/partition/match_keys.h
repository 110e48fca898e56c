// The --match-on columns of a row, as one string of bytes that is equal only for equal values.
#pragma once

#include <arrow/type_fwd.h>

#include <string>
#include <string_view>
#include <vector>

namespace nearjoin {

// Throws kUsage unless the two tables' columns can be compared exactly.
void RequireComparableKeys(const arrow::Field& query_column, const arrow::Field& base_column);

class MatchKeys {
 public:
  MatchKeys() = default;
  MatchKeys(const arrow::RecordBatch& batch, int first_column, int columns);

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

}  // namespace nearjoin
