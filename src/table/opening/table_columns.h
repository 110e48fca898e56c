// Says which of a table's columns a job reads. A table format declares its columns. For any other
// table, they are taken from one file that has rows.
#pragma once

#include <arrow/type.h>

#include <memory>
#include <string>
#include <vector>

#include "table/file/column_tree.h"
#include "table/listing/listing.h"

namespace nearjoin::table {

struct TableColumns {
  // Null if there is no such column or field.
  FieldPtr Declared(const std::string& name) const;
  // The same for a column that no file which the job reads has. It opens some of the others, newest first.
  FieldPtr FindInOtherFiles(Store& store, const std::string& name) const;
  // The columns of the file in which that finds it, or null.
  std::shared_ptr<arrow::Schema> OtherSchemaWith(Store& store, const std::string& name) const;

  std::shared_ptr<arrow::Schema> schema;  // Partition columns included.
  std::string schema_url;
  std::string vector;  // Empty if none is wanted, or no file has a row.
  bool has_ids = false;
  std::vector<std::string> attributes;  // The id column, if there is one, and then the other columns.
  std::vector<ListedFile> other_files;
};

// At most `most` of the places below `count`, evenly spaced and descending. The last file is often the
// newest.
std::vector<size_t> SpreadFromLast(size_t count, size_t most);

// Opens the file that gives the table its columns, unless the listing has them. Were every worker to do that,
// the few servers that hold the file would keep them all waiting.
void LearnColumns(Store& store, const TableSpec& spec, Listing& listing);

// Also drops from the listing any partition column that the files hold too. If a column is missing, it throws
// kInput and names the columns that there are.
TableColumns ChooseColumns(Store& store, const TableSpec& spec, Listing& listing, bool wants_vectors);

}  // namespace nearjoin::table
