// The order of a stripe's rows in a deduplication, where a query may match only the rows before it.
#pragma once

#include <span>
#include <vector>

#include "join/copy_groups.h"
#include "join/sorted_column.h"
#include "kernel/shard.h"

namespace nearjoin {

class Precedence {
 public:
  // `ids` are those of all `rows`, which have Columns::OfBase. It adds the ranks and the hidden rows to
  // `input`, which must have its lists already. `differ_keys` outlive it.
  Precedence(const JobSpec& spec, const std::vector<Batch>& rows, const std::shared_ptr<arrow::Array>& ids,
             std::span<const KeyNumbers> differ_keys, ShardInput& input, Pool& pool);

  // The shard is made from that input. `queries` have Columns::OfTile.
  Hits FindEarlier(const JobSpec& spec, const Shard& shard, const Batch& queries, Search search,
                   Pool& pool) const;
  // The same hits, with the rows that the shard met in place of the hidden ones.
  Hits AsMet(Hits hits) const;

 private:
  SortedColumn order_;
  std::span<const KeyNumbers> differ_keys_;
  CopyGroups copies_;
};

}  // namespace nearjoin
