// Reads some rows of a column of any type: Arrow decodes the pages, and ColumnChunk finds them.
#pragma once

#include <arrow/type_fwd.h>
#include <parquet/arrow/schema.h>

#include <functional>
#include <optional>
#include <string_view>

#include "table/parquet/column_chunk.h"

namespace nearjoin::table {

// The Parquet columns that store a field.
std::vector<int> LeavesOf(const parquet::arrow::SchemaField& field);

// Rows [first, first + count) of a row group, in the types that Parquet's own schema gives them, with 64-bit
// offsets. `points` are those of the only leaf; several leaves are read from the start of the row group.
// `metadata` must not hold an Arrow schema. `kept` may be null.
arrow::ArrayVector ReadField(const FileBytes& file, const std::shared_ptr<parquet::FileMetaData>& metadata,
                             int row_group, const std::vector<int>& leaves, const SeekPoints* points,
                             uint64_t first, uint64_t count, KeptPages* kept);

// Shows rows [first, first + count) of a binary column where they lie in its pages. A null has no bytes.
// The chunk is at the page of the first.
using BinaryVisitor = std::function<void(uint64_t row, std::optional<std::string_view> bytes)>;
void ForEachBinary(ColumnChunk& chunk, uint64_t first, uint64_t count, const BinaryVisitor& visit);

// How Arrow is to turn Parquet's types into its own.
parquet::ArrowReaderProperties TypeProperties();

// The bytes of a chunk's strings once they are decoded, from above.
uint64_t TextBytes(const FileBytes& file, const parquet::RowGroupMetaData& group, int leaf);

}  // namespace nearjoin::table
