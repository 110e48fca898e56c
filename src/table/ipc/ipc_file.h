#pragma once

#include "table/file/file_reader.h"

namespace nearjoin::table {

// Arrow's IPC file (Feather) or stream format.
std::unique_ptr<FileReader> OpenIpcFile(FileBytes bytes, const DataFile& file);

}  // namespace nearjoin::table
