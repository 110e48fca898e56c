// Says where the carried columns and the key columns lie in a batch of Rows.
#pragma once

#include "exchange/batches.h"
#include "plan/job.pb.h"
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
  ColumnRange differ_keys;
  ColumnRange match_keys;

  Columns(int carried_count, const JobSpec& spec)
      : carried{Rows::kOthers, carried_count},
        differ_keys{carried.end(), spec.differ_on_size()},
        match_keys{differ_keys.end(), spec.match_on_size()} {}

  static Columns OfQueries(const JobSpec& spec) { return {spec.queries().columns_size(), spec}; }
  static Columns OfBase(const JobSpec& spec) { return {spec.base().columns_size(), spec}; }
  // The queries in a tile have no carried columns, as the holder does not need them.
  static Columns OfTile(const JobSpec& spec) { return {0, spec}; }
};

}  // namespace nearjoin
