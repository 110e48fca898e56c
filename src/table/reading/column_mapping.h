// Column mapping: a table's columns, and the fields within them, have other names in its files.
#pragma once

#include <memory>

#include "table/file/file_reader.h"

namespace nearjoin::table {

// Shows the file under the names of `columns`, whose metadata says how to find them: by physical name or by
// field id. Whatever else the file has, such as a column that was dropped, gets a name that matches nothing.
std::unique_ptr<FileReader> WithTableNames(std::unique_ptr<FileReader> file, const arrow::Schema& columns,
                                           bool by_field_id);

}  // namespace nearjoin::table
