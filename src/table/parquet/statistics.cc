#include "table/parquet/statistics.h"

#include <parquet/arrow/reader.h>
#include <parquet/schema.h>
#include <parquet/statistics.h>

namespace nearjoin::table {
namespace {

// A file that names no order has the deprecated bounds, for which writers took every value, and every byte of
// a longer one, as signed.
bool AreInOrder(const parquet::Statistics& statistics) {
  const parquet::ColumnDescriptor& column = *statistics.descr();
  if (column.column_order().get_order() == parquet::ColumnOrder::TYPE_DEFINED_ORDER) return true;
  const bool is_bytes = column.physical_type() == parquet::Type::BYTE_ARRAY ||
                        column.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY;
  return (!is_bytes && column.sort_order() == parquet::SortOrder::SIGNED) ||
         statistics.EncodeMin() == statistics.EncodeMax();
}

// Polars can lose values beside a NaN. It misorders decimals that are stored as bytes, as did Arrow
// before 4.0.
bool MayBeWrong(const parquet::ColumnDescriptor& column, std::string_view writer) {
  const parquet::Type::type type = column.physical_type();
  if (type == parquet::Type::FLOAT || type == parquet::Type::DOUBLE) return writer.starts_with("Polars");
  return type == parquet::Type::FIXED_LEN_BYTE_ARRAY && column.logical_type()->is_decimal() &&
         (writer.starts_with("Polars") || writer.starts_with("parquet-cpp version"));
}

}  // namespace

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
      // Polars may count each null several times, and bounds prove a value whoever wrote them.
      bounds.may_have_values = statistics->null_count() != group->num_rows() || statistics->HasMinMax() ||
                               metadata.created_by().starts_with("Polars");
    }
    if (!statistics->HasMinMax() || !AreInOrder(*statistics) ||
        MayBeWrong(*statistics->descr(), metadata.created_by()))
      continue;
    // Arrow would give a half float's bytes, not its value.
    if (statistics->descr()->logical_type()->is_float16()) continue;
    if (!parquet::arrow::StatisticsAsScalars(*statistics, &bounds.least, &bounds.greatest).ok()) {
      bounds.least = bounds.greatest = nullptr;
    }
  }
  return groups;
}

}  // namespace nearjoin::table
