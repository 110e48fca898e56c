// The rows that a table has deleted from a file that it keeps. DataFile::deletion_vector is JSON, and says
// where they are named. While its text stays the same, so do they.
//
//   Delta                      the log's descriptor
//   Iceberg, deletion vector   {"puffin": URL, "offset", "size", "rows"}, of one blob
//   Iceberg, position deletes  a list of {"url", "size"}, of delete files. Each may narrow its rows to those
//   from
//                              "first" to "end", with their seek "points", and to those that have a "name".
#pragma once

#include "base/pool.h"
#include "delta/row_set.h"
#include "store/store.h"
#include "table/listing.pb.h"

namespace nearjoin::table {

// Their numbers as stored. Call it inside NamingFile.
delta::RowSet DeletedRows(Store& store, const Snapshot& snapshot, const DataFile& file);

// Gives each file that has position deletes its `deletion_vector`. One delete file may serve thousands of
// data files. Such a file is read here, once, so that each of those needs only the pages that name it.
void LocatePositionDeletes(Store& store, StoredListing& listing, Pool& pool);

}  // namespace nearjoin::table
