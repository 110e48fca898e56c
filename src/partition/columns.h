// Says where the carried columns and the key columns lie in a batch of Rows.
#pragma once

#include "exchange/batches.h"
#include "plan/spec.h"
#include "table/rows.h"

namespace nearjoin {

struct ColumnRange {
  int first = 0;
  int count = 0;

  int end() const { return first + count; }
  Batch Of(const Batch& batch) const { return KeepColumns(batch, first, count); }
};

// Two more columns may follow these. Under --exclude, a block's queries have their excluded ids
// (join/exclusions.h). Rows that are exchanged or sorted into lists end with their key (exchange/keys.h).
struct Columns {
  ColumnRange carried;
  ColumnRange group_keys;
  ColumnRange of_condition;
  ColumnRange differ_keys;
  ColumnRange match_keys;

  // `keys` counts all but the carried columns.
  Columns(int carried_count, int group_key_count, size_t keys, const JobSpec& spec)
      : carried{Rows::kOthers, carried_count},
        group_keys{carried.end(), group_key_count},
        of_condition{group_keys.end(),
                     static_cast<int>(keys) - group_key_count - spec.differ_on_size() - spec.match_on_size()},
        differ_keys{of_condition.end(), spec.differ_on_size()},
        match_keys{differ_keys.end(), spec.match_on_size()} {}

  static Columns OfQueries(const JobSpec& spec) {
    return {spec.queries().columns_size(), 0, QueryKeyColumns(spec).size(), spec};
  }
  static Columns OfBase(const JobSpec& spec) {
    return {spec.base().columns_size(), spec.distinct_on_size(), BaseKeyColumns(spec).size(), spec};
  }
  // The queries in a tile have no carried columns, as the holder does not need them.
  static Columns OfTile(const JobSpec& spec) { return {0, 0, QueryKeyColumns(spec).size(), spec}; }
};

// Leaves out the keys and the carried columns of a block's queries.
inline Rows QueriesOfTile(const JobSpec& spec, const Rows& keyed) {
  const ColumnRange carried = Columns::OfQueries(spec).carried;
  return {
      DropColumns(DropColumns(keyed.batch, keyed.batch->num_columns() - 1, 1), carried.first, carried.count)};
}

}  // namespace nearjoin
