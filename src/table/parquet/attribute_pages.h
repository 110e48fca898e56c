// Reads some rows of a column of any type: Arrow decodes the pages, and ColumnChunk finds them.
#pragma once

#include <arrow/type_fwd.h>
#include <parquet/arrow/schema.h>

#include "table/parquet/column_chunk.h"

namespace nearjoin::table {

// The Parquet columns that store a field.
std::vector<int> LeavesOf(const parquet::arrow::SchemaField& field);

// Appends rows [first, first + count) of a row group to `out`. `points` are those of the field's only leaf;
// a field with several is read from the start of the row group.
void ReadField(const FileBytes& file, const std::shared_ptr<parquet::FileMetaData>& metadata, int row_group,
               const std::vector<int>& leaves, const SeekPoints* points, uint64_t first, uint64_t count,
               arrow::ArrayVector& out);

}  // namespace nearjoin::table
