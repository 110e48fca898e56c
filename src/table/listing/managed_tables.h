// In a Delta, Iceberg, Hudi or Lance table, only the metadata tells which rows are live. Its data files alone
// also hold old and deleted rows, so they are never read as plain files.
#pragma once

#include <span>
#include <string>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin::table {

// Throws kInput if one of the folders from which `input` takes files lies in such a table.
void RequireOutsideManagedTables(Store& store, const std::string& input, std::span<const std::string> sources,
                                 Pool& pool);

// Throws kInput if one of `files`, which `input` takes in, lies in such a table whose metadata is among
// `seen`.
void RequireNoManagedFiles(const std::string& input, std::span<const ObjectInfo> seen,
                           std::span<const ObjectInfo> files);

}  // namespace nearjoin::table
