// Where a join's own columns lie among the other columns of Rows.
#pragma once

#include "exchange/batches.h"
#include "plan/job.pb.h"
#include "table/rows.h"

namespace nearjoin {

struct ColumnRun {
  int first = 0;
  int count = 0;

  int end() const { return first + count; }
  Batch Of(const Batch& batch) const { return KeepColumns(batch, first, count); }
};

// Under --exclude, the queries of a block have one more after these: see join/exclusions.h.
// Rows that are exchanged, or are in lists, end with one more column: see exchange/keys.h.
struct Columns {
  ColumnRun carried;
  ColumnRun differ_keys;
  ColumnRun match_keys;

  Columns(int carried_count, const JobSpec& spec)
      : carried{Rows::kOthers, carried_count},
        differ_keys{carried.end(), spec.differ_on_size()},
        match_keys{differ_keys.end(), spec.match_on_size()} {}

  static Columns OfQueries(const JobSpec& spec) { return {spec.queries().columns_size(), spec}; }
  static Columns OfBase(const JobSpec& spec) { return {spec.base().columns_size(), spec}; }
  // A tile leaves the queries' carried columns behind.
  static Columns OfTile(const JobSpec& spec) { return {0, spec}; }
};

}  // namespace nearjoin
