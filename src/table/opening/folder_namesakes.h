// Some writers keep a partition column in the files too. Others name a folder after a column that it only
// sums up, as date=2027-01-05 does the times of that day, and then the name has two meanings.
#pragma once

#include <optional>
#include <string>

#include "base/error.h"
#include "table/reading/table_file.h"

namespace nearjoin::table {

class UnclearColumn : public Error {
 public:
  using Error::Error;
};

// Throws that if the folder's `text` spells a value of the file's column `name`, or a null, and some row has
// another.
void RequireFolderFitsRows(const TableFile& file, const std::string& name,
                           const std::optional<std::string>& text);

// For a file in a folder of nulls, whose own column is read. Writers also put NaN and words for a gap there.
void RequireOnlyGaps(const TableFile& file, const std::string& name);

}  // namespace nearjoin::table
