#include "table/date_keys.h"

#include <algorithm>

#include "table/partitions.h"
#include "table/snapshot.h"
#include "table/table_file.h"

namespace nearjoin {
namespace {

bool IsDatePartition(const Snapshot& snapshot, const arrow::Field& column) {
  const auto holds_date = [&](const DataFile& file) {
    const auto value = file.partition_values().find(column.name());
    return value == file.partition_values().end() || table::IsDate(value->second);
  };
  return arrow::is_string(column.type()->id()) &&
         std::ranges::count(snapshot.partition_columns(), column.name()) > 0 &&
         std::ranges::all_of(snapshot.files(), holds_date);
}

void AdoptDates(Snapshot& snapshot, const Snapshot& other, int keys) {
  arrow::FieldVector columns = AttributeSchema(snapshot)->fields();
  const arrow::FieldVector others = AttributeSchema(other)->fields();
  for (int from_end = 1; from_end <= keys; ++from_end) {
    auto& column = columns[columns.size() - from_end];
    const auto& wanted = others[others.size() - from_end]->type();
    if (arrow::is_date(wanted->id()) && IsDatePartition(snapshot, *column)) column = column->WithType(wanted);
  }
  snapshot.set_attribute_schema(table::SchemaToBytes(columns));
}

}  // namespace

void ReadDatePartitionsAsDates(Snapshot& queries, Snapshot& base, int keys) {
  if (keys == 0) return;
  AdoptDates(queries, base, keys);
  AdoptDates(base, queries, keys);
}

}  // namespace nearjoin
