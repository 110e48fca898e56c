// Applies a filter to a table's partition values, before any file is opened.
#pragma once

#include <set>
#include <vector>

#include "table/file/types.h"
#include "table/filter/syntax.h"
#include "table/listing/listing.h"

namespace nearjoin::table {

struct PartitionVerdict {
  std::vector<bool> may_pass;  // For each listed file.
  bool is_final = true;        // Every row of those files passes.
  arrow::FieldVector columns;  // The partition columns that the filter names, in the types that it sees.
};

// Folders have no declared type, and as text their values would be silently missed or misordered. So they
// have the type that they spell, except that quotes ask for the very name of a number or boolean.
TypePtr TypeOfFolders(const Condition& condition, const std::string& column,
                      const std::set<std::string>& texts);

// Throws kUsage for types that cannot be compared.
PartitionVerdict FilterPartitions(const ParsedFilter& parsed, const Listing& listing, const std::string& url);

}  // namespace nearjoin::table
