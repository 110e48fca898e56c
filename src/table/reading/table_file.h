// One file of a snapshot, as part of its table: with the table's column names, partition values and deleted
// rows.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "delta/row_set.h"
#include "table/file/file_reader.h"

namespace nearjoin::table {

// Rows are numbered as stored, deleted ones included. The snapshot and the file outlive it.
class TableFile {
 public:
  TableFile(Store& store, const Snapshot& snapshot, const DataFile& file);
  // For the first time that a file is opened. It notes the format in `file`.
  static TableFile Identify(Store& store, const Snapshot& snapshot, DataFile& file);

  const DataFile& file() const { return file_; }
  FileReader& reader() const { return *reader_; }
  const delta::RowSet& deleted() const { return deleted_; }

  // -1 if the file lacks the column, or the field.
  int Find(const std::string& name) const;
  // Also -1 if the column's type shows that no row has a vector.
  int FindVectors(const std::string& name) const;
  // The column's values in the field's type: the partition's value, or nulls, if the file lacks it.
  std::shared_ptr<arrow::Array> ReadAttribute(const arrow::Field& field, uint64_t first,
                                              uint64_t count) const;

  // These convert between a row's number as stored, and its number among the rows that are not deleted.
  uint64_t LiveRowsBefore(uint64_t stored_row) const;
  uint64_t StoredRow(uint64_t live_rows_before) const { return deleted_.AbsentAfter(live_rows_before); }

 private:
  TableFile(Store& store, const Snapshot& snapshot, const DataFile& file, std::unique_ptr<FileReader> reader);

  const Snapshot& snapshot_;
  const DataFile& file_;
  std::unique_ptr<FileReader> reader_;
  delta::RowSet deleted_;
};

// A schema as a Snapshot holds it.
std::string SchemaToBytes(const arrow::FieldVector& fields,
                          std::shared_ptr<const arrow::KeyValueMetadata> metadata = nullptr);
std::shared_ptr<arrow::Schema> SchemaFromBytes(const std::string& bytes);

}  // namespace nearjoin::table
