// Tells whether --exclude-self, --differ-on or --exclude rules out a row of a stripe for a query of a tile.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "partition/ids.h"
#include "partition/match_keys.h"

namespace nearjoin {

class RowFilter {
 public:
  // `queries` have Columns::OfTile. The arguments outlive the filter.
  RowFilter(const JobSpec& spec, const Rows& queries, const Ids& row_ids,
            std::span<const KeyNumbers> differ_keys);

  bool may_exclude() const { return excludes_self_ || !differences_.empty() || excluded_ids_; }
  bool Excludes(uint32_t query, uint32_t row) const;
  // The rows lie all over the stripe, so each would cost Excludes a wait for memory.
  void Prefetch(std::span<const uint32_t> rows) const;

 private:
  // The numbers of the values in one --differ-on column.
  struct Difference {
    std::vector<uint32_t> of_queries;
    std::span<const uint32_t> of_rows;
  };

  // Where the id with this hash is marked among the query's `marks_`.
  size_t WordOf(uint32_t query, uint64_t hash) const;

  bool excludes_self_;
  Ids query_ids_;
  const Ids& row_ids_;
  std::vector<Difference> differences_;
  std::optional<Ids> excluded_ids_;
  const int64_t* excluded_offsets_ = nullptr;  // By query, and one more.
  std::vector<uint64_t> marks_;  // A Bloom filter of each query's excluded ids, which spares most searches.
};

}  // namespace nearjoin
