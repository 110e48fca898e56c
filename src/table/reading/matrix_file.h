// Files that are one matrix of numbers: a table with the single column `vector`.
#pragma once

#include "table/file/file_reader.h"

namespace nearjoin::table {

// NumPy's format, with a vector to a row, in either order.
std::unique_ptr<FileReader> OpenNpyFile(FileBytes bytes);

// Rows of float32, each after its length as an int32.
std::unique_ptr<FileReader> OpenFvecsFile(FileBytes bytes);

}  // namespace nearjoin::table
