// Databricks writes plain Parquet folders in transactions, and puts a transaction's id in its files' names.
// It leaves _started_ID beside them, and then _committed_ID, which names the files that it adds and removes.
// The files of a failed or replaced write stay until VACUUM, which later deletes these marks too.
#pragma once

#include <span>
#include <string>

#include "table/listing/streaming_sinks.h"

namespace nearjoin::table {

// `log` has the URLs of one folder's marks.
IsCommitted ReadDatabricksLog(Store& store, std::span<const std::string> log, Pool& pool);

}  // namespace nearjoin::table
