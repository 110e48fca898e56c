// Writes Parquet files.
#pragma once

#include <arrow/type_fwd.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin {

// The bytes of one file with the `declared` schema. The batch's columns match its fields by place, and are
// cast to them. If a fixed-size list is null, all such lists become ordinary ones, since pyarrow could not
// read it. The column named `recurring`, if any, gets a dictionary for as long as it has few values.
// With a pool, row groups are encoded side by side.
std::string EncodeParquet(const arrow::RecordBatch& batch, const std::shared_ptr<arrow::Schema>& declared,
                          const std::string& recurring = "", Pool* pool = nullptr);

// Declares a last column of bytes that would not shrink, and that most readers skip. Its chunks lie together,
// before all others.
std::shared_ptr<arrow::Field> SetApart(const arrow::Field& field);

// Throws kUsage for a column of a type that Parquet lacks.
void RequireParquetTypes(const arrow::Schema& schema);

// How many rows EncodeParquet puts in a row group. Where they differ widely in size, it cuts some groups
// again.
uint64_t RowsPerGroup(const arrow::RecordBatch& batch);

// Appends to `upload` one file with the rows of `parts`, in order, in bounded memory. Its footer gets
// `notes`. The parts come from EncodeParquet with this schema; there may be none.
void ConcatenateParquet(Store& store, const std::vector<std::string>& parts,
                        const std::shared_ptr<arrow::Schema>& schema, Upload& upload, Pool& pool,
                        const std::map<std::string, std::string>& notes = {});

// Appends to `upload` a sealed file with the rows of any Parquet file, in order, a few at a time. They keep
// those of `columns` that the file has, and get their types. The `blanks` among them get only nulls, whatever
// it has. Throws kInput if a value does not fit.
// If it `may_decline`, it throws NoRoom unless the free memory is sure to do for a file that nearjoin wrote.
void ConvertParquet(Store& store, const ObjectInfo& file, const arrow::Schema& columns, Upload& upload,
                    const std::set<std::string>& blanks = {}, bool may_decline = false);

// Reads every byte of a sealed file. Empty if it is damaged.
std::optional<uint64_t> RowsIfSound(Store& store, const ObjectInfo& file);

}  // namespace nearjoin
