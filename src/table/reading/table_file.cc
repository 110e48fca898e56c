#include "table/reading/table_file.h"

#include <arrow/array/concatenate.h>
#include <arrow/array/util.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>
#include <arrow/ipc/writer.h>

#include <algorithm>

#include "base/arrow_status.h"
#include "base/reading_room.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/listing/partitions.h"
#include "table/reading/column_mapping.h"
#include "table/reading/deleted_rows.h"
#include "table/reading/open_file.h"

namespace nearjoin::table {
namespace {

// Rows that are skipped, filtered out or read only in part may have vectors of any length.
bool MayBeUneven(const Snapshot& snapshot) {
  return snapshot.spec().skip_invalid() || snapshot.filters_rows() || snapshot.spec().use_dims() > 0;
}

}  // namespace

TableFile::TableFile(Store& store, const Snapshot& snapshot, const DataFile& file)
    : TableFile(store, snapshot, file, OpenFile(store, file, MayBeUneven(snapshot))) {}

TableFile TableFile::Identify(Store& store, const Snapshot& snapshot, DataFile& file) {
  return {store, snapshot, file, IdentifyFile(store, file, MayBeUneven(snapshot))};
}

TableFile::TableFile(Store& store, const Snapshot& snapshot, const DataFile& file,
                     std::unique_ptr<FileReader> reader)
    : snapshot_(snapshot),
      file_(file),
      reader_(std::move(reader)),
      deleted_(DeletedRows(store, snapshot, file)) {
  Expect(deleted_.CountBelow(reader_->rows()) == deleted_.size(),
         "its deletion vector names rows that it lacks");
  if (!snapshot.mapped_schema().empty() && reader_->rows() > 0) {
    reader_ = WithTableNames(std::move(reader_), *SchemaFromBytes(snapshot.mapped_schema()),
                             snapshot.maps_by_field_id());
  }
}

int TableFile::FindVectors(const std::string& name) const {
  const int column = Find(name);
  return column >= 0 && HoldsOnlyNulls(*reader().field(column)) ? -1 : column;
}

int TableFile::Find(const std::string& name) const {
  int column = -1;
  if (!snapshot_.has_table_version()) {
    column = reader_->columns().Find(name, file_.url());
  } else if (const FieldPath* path = FieldNamed(snapshot_, name)) {
    column = reader_->columns().Follow(*path, file_.url());
  } else {
    column = FindColumn(*reader_->schema(), name, file_.url(), /*in_any_script=*/true);
    // None of the twins stands in for another.
    const std::string& own = column < 0 ? name : reader_->schema()->field(column)->name();
    if (own != name && std::ranges::count(snapshot_.twin_columns(), own) > 0) return -1;
  }
  if (column >= 0) RequireUsable(*reader_->field(column));
  return column;
}

std::shared_ptr<arrow::Array> TableFile::ReadAttribute(const arrow::Field& field, uint64_t first,
                                                       uint64_t count) const {
  if (const auto value = file_.partition_values().find(field.name());
      value != file_.partition_values().end()) {
    return Expect(arrow::MakeArrayFromScalar(*ParsePartitionValue(value->second, field.type()), count));
  }
  const int column = Find(field.name());
  if (column < 0) return Unwrap(arrow::MakeArrayOfNull(field.type(), count));
  arrow::ArrayVector pieces = reader_->ReadColumn(column, first, count);
  for (auto& piece : pieces) piece = ConformToTable(*piece, field);
  return pieces.size() == 1 ? pieces[0] : Expect(arrow::Concatenate(pieces, CountedPool()));
}

uint64_t TableFile::LiveRowsBefore(uint64_t stored_row) const {
  return stored_row - deleted_.CountBelow(stored_row);
}

std::string SchemaToBytes(const arrow::FieldVector& fields,
                          std::shared_ptr<const arrow::KeyValueMetadata> metadata) {
  return Unwrap(arrow::ipc::SerializeSchema(arrow::Schema(fields, std::move(metadata))))->ToString();
}

std::shared_ptr<arrow::Schema> SchemaFromBytes(const std::string& bytes) {
  arrow::io::BufferReader reader(arrow::Buffer::FromString(bytes));
  arrow::ipc::DictionaryMemo no_dictionaries;
  return Unwrap(arrow::ipc::ReadSchema(&reader, &no_dictionaries));
}

}  // namespace nearjoin::table
