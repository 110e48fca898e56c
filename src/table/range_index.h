#pragma once

#include "table/file/file_reader.h"

namespace nearjoin::table {

// pandas stores an index of evenly spaced integers as a note in the file's metadata, not as a column.
// If such an index has a name, this adds it as the last column.
std::unique_ptr<FileReader> WithRangeIndex(std::unique_ptr<FileReader> file);

}  // namespace nearjoin::table
