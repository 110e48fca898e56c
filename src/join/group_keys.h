// The --distinct-on groups of a stripe's rows. The kernel knows them by numbers, and a block's owner by keys.
#pragma once

#include <span>
#include <vector>

#include "partition/match_keys.h"

namespace nearjoin {

class GroupKeys {
 public:
  GroupKeys(const std::vector<Batch>& slots, ColumnRange columns, Pool& pool);

  // A row with a null is a group of its own.
  const std::vector<uint32_t>& of_rows() const { return of_rows_; }

  // As Candidates::kGroup has them.
  std::shared_ptr<arrow::Array> KeysOf(std::span<const uint32_t> rows) const;
  uint64_t BytesOf(std::span<const uint32_t> rows) const;

 private:
  std::vector<uint32_t> of_rows_;
  std::shared_ptr<arrow::LargeBinaryArray> keys_;  // By group.
};

}  // namespace nearjoin
