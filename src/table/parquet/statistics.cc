#include "table/parquet/statistics.h"

#include <parquet/arrow/reader.h>
#include <parquet/statistics.h>

namespace nearjoin::table {

std::vector<ValueBounds> BoundsOfGroups(const parquet::FileMetaData& metadata,
                                        const parquet::arrow::SchemaField& column) {
  std::vector<ValueBounds> groups(metadata.num_row_groups());
  for (size_t i = 0; i < groups.size(); ++i) {
    const auto group = metadata.RowGroup(i);
    ValueBounds& bounds = groups[i];
    bounds.rows = group->num_rows();
    // Arrow withholds statistics that their writer is known to have got wrong.
    const auto statistics =
        column.is_leaf() ? group->ColumnChunk(column.column_index)->statistics() : nullptr;
    if (!statistics) continue;
    if (statistics->HasNullCount()) {
      bounds.may_have_nulls = statistics->null_count() != 0;
      bounds.may_have_values = statistics->null_count() != group->num_rows();
    }
    // Arrow would give a half float's bytes, not its value.
    if (!statistics->HasMinMax() || statistics->descr()->logical_type()->is_float16()) continue;
    if (!parquet::arrow::StatisticsAsScalars(*statistics, &bounds.least, &bounds.greatest).ok()) {
      bounds.least = bounds.greatest = nullptr;
    }
  }
  return groups;
}

}  // namespace nearjoin::table
