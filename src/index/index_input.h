// An index as a join's input, in place of its base.
#pragma once

#include <cstdint>
#include <vector>

#include "base/pool.h"
#include "index/index_format.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

// The index that the plan's spec names. Throws kInput, and says how to refresh it, unless it is of the
// plan's base snapshot, metric and columns.
StoredIndex RequireFreshIndex(Store& store, const Plan& plan);

IndexInput OpenIndexInput(Store& store, const Plan& plan, const StoredIndex& index, Pool& store_pool);

class IndexReader {
 public:
  // The plan outlives the reader.
  explicit IndexReader(const Plan& plan);

  // A range of the index's rows, just as they would be read from the base, with the keys of their lists.
  Rows Read(Store& store, const RowRange& range) const;

 private:
  struct Source {
    uint64_t first_source_row;
    uint64_t first_position;
    uint64_t rows;
  };

  std::vector<uint64_t> PositionsOf(std::span<const uint64_t> source_rows) const;

  const Plan& plan_;
  std::vector<Source> sources_;  // By source row.
};

}  // namespace nearjoin
