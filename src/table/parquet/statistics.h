// What a Parquet file's footer tells of a column's values.
#pragma once

#include <parquet/arrow/schema.h>
#include <parquet/metadata.h>

#include <vector>

#include "table/file/file_reader.h"

namespace nearjoin::table {

// One for each row group.
std::vector<ValueBounds> BoundsOfGroups(const parquet::FileMetaData& metadata,
                                        const parquet::arrow::SchemaField& column);

}  // namespace nearjoin::table
