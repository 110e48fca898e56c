#pragma once

#include "table/file/file_reader.h"

namespace nearjoin::table {

// Adds a NamedRangeIndex as the last column, if it fits the file's rows.
std::unique_ptr<FileReader> WithRangeIndex(std::unique_ptr<FileReader> file);

}  // namespace nearjoin::table
