// Decodes the pages of a column straight into vectors.
#pragma once

#include "table/file/file_reader.h"
#include "table/parquet/attribute_pages.h"
#include "table/parquet/column_chunk.h"

namespace nearjoin::table {

// Writes or rejects the sink's rows that lie in this chunk, whose first row is `chunk_first` in the file.
// False, with nothing rejected, if the chunk assumed even lengths and they are not.
bool DecodeVectors(ColumnChunk& chunk, const SeekPoints* points, uint64_t chunk_first, VectorSink& sink);

// Writes rows [first, end) of a binary column, whose chunk is at the page of the first, and finds them in
// their pages as if all had the sink's length. So a large page is read only in part. Returns the row at which
// that ceased to hold, and leaves the chunk at its page.
uint64_t DecodeEvenBinary(ColumnChunk& chunk, uint64_t first, uint64_t end, uint64_t length,
                          const BinaryVisitor& visit);

// Rejects the first row of the chunk, among the sink's or not, that is null or of the wrong length.
void RejectFirstUneven(ColumnChunk& chunk, uint64_t chunk_first, VectorSink& sink);

// Appends the lengths of rows [first, first + count) of a chunk that is measured in rows.
void DecodeLengths(ColumnChunk& chunk, const SeekPoints* points, uint64_t first, uint64_t count,
                   Lengths& lengths);
// Appends for each of those rows whether its list is not null.
void DecodeValidity(ColumnChunk& chunk, const SeekPoints* points, uint64_t first, uint64_t count,
                    std::vector<bool>& validity);

}  // namespace nearjoin::table
