// The rows that a table has deleted from a file that it keeps. DataFile::deletion_vector is JSON, and says
// where they are named. While its text stays the same, so do they.
//
//   Delta                      the log's descriptor
//   Iceberg, deletion vector   {"puffin": URL, "offset", "size", "rows"}, of one blob
//   Iceberg, position deletes  {"name": the file's, "spans": [{"url", "size", "version", "first", "end"}]}
#pragma once

#include <cstdint>
#include <vector>

#include "table/listing.h"

namespace nearjoin::table {

// Their numbers as stored, ascending. Call it inside NamingFile.
std::vector<uint64_t> DeletedRows(Store& store, const Snapshot& snapshot, const DataFile& file);

// One delete file may serve thousands of data files. This goes through each once, and gives a data file only
// the spans of rows that name it. The delete files must be pinned.
void LocatePositionDeletes(Store& store, Listing& listing, Pool& pool);

}  // namespace nearjoin::table
