// In a Delta, Iceberg, Hudi or Lance table, only the metadata tells which rows are live. Its data files alone
// also hold old and deleted rows, so they are never read as plain files.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin::table {

// The names in a bucket's folder, or none if the keys may not list it. A denial is believed only if it is
// repeated while the store answers about `witness`, which the keys may read.
std::vector<std::string> NamesIfAllowed(Store& store, const std::string& folder, const std::string& witness);

// Throws kInput if one of the folders from which `input` takes files lies in such a table.
void RequireOutsideManagedTables(Store& store, const std::string& input, std::span<const std::string> sources,
                                 const std::string& witness, Pool& pool);

// Keys for some files of a Delta table are denied its log, just as keys for plain files are. This throws
// kInput if `files`, which `input` found in `root`, seem to be such a table's. It passes over the `checked`
// roots, and adds to them.
void RequireNoDeniedLog(Store& store, const std::string& input, const std::string& root,
                        std::span<const ObjectInfo> files, std::set<std::string>& checked);

// Throws kInput if one of `files`, which `input` takes in, lies in such a table whose metadata is among
// `seen`.
void RequireNoManagedFiles(const std::string& input, std::span<const ObjectInfo> seen,
                           std::span<const ObjectInfo> files);

}  // namespace nearjoin::table
