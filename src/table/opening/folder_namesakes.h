// Some writers keep a partition column in the files too. Others name a folder after a column that it only
// sums up, as date=2027-01-05 does the times of that day, and then the name has two meanings.
#pragma once

#include <string>

#include "table/reading/table_file.h"

namespace nearjoin::table {

// Throws kInput if the folder's `text` spells a value of the file's column `name`, and some row has another.
void RequireFolderFitsRows(const TableFile& file, const std::string& name, const std::string& text);

}  // namespace nearjoin::table
