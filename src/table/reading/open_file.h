// Picks the reader for a file's format.
#pragma once

#include <memory>

#include "table/file/file_reader.h"

namespace nearjoin::table {

ObjectInfo PinnedObject(const DataFile& file);

// Opens a file for the first time, and notes its format in `file`.
// With `skip_invalid` a reader cannot count on vectors having one length.
std::unique_ptr<FileReader> IdentifyFile(Store& store, DataFile& file, bool skip_invalid);

// Opens a file of a snapshot. `file` outlives the reader.
std::unique_ptr<FileReader> OpenFile(Store& store, const DataFile& file, bool skip_invalid);

}  // namespace nearjoin::table
