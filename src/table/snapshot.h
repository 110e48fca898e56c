// Pins an input table and reads its rows.
#pragma once

#include <arrow/type_fwd.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/pool.h"
#include "store/store.h"
#include "table/rows.h"
#include "table/snapshot.pb.h"

namespace nearjoin {

RowRange RangeOf(uint64_t first, uint64_t count);
// Extends the last range if the new one touches it, and leaves an empty one out.
void AppendRange(std::vector<RowRange>& ranges, uint64_t first, uint64_t count);

// The table's paths, in the order given.
std::vector<std::string> UrlsOf(const TableSpec& spec);

// Lists the files, reads their footers and settles the columns. Throws kInput or kUsage with a hint.
Snapshot OpenSnapshot(Store& store, const TableSpec& spec, Pool& pool);
// The same for a table of which only the named id and columns are read. Every file must have them all. Its
// rows have vectors of no dims.
Snapshot OpenSnapshotWithoutVectors(Store& store, const TableSpec& spec, Pool& pool);

// The id column, then TableSpec::columns, with the names and types that they have in the table.
std::shared_ptr<arrow::Schema> AttributeSchema(const Snapshot& snapshot);
// What a result calls one of those, after its prefix. The field a.b becomes a_b.
std::string CarriedName(const Snapshot& snapshot, std::string attribute);

// The ranges in which a row may meet TableSpec::where, in ascending order, and their total size. With no
// filter they cover all rows.
std::vector<RowRange> PartsToRead(const Snapshot& snapshot);
uint64_t RowsToRead(const Snapshot& snapshot);
// No more of those rows meet the filter. Whatever bounds memory goes by this.
uint64_t MostMatches(const Snapshot& snapshot);
// An estimate of how many do, which depends only on the snapshot. The true number may be higher.
uint64_t ExpectedMatches(const Snapshot& snapshot);

// Covers PartsToRead in order with ranges of at most `max_rows`, cut where reading is cheapest.
// None lies across one of `borders`, which rise.
std::vector<RowRange> CutRanges(const Snapshot& snapshot, uint64_t max_rows,
                                const std::vector<uint64_t>& borders = {});

// Whether they are one version of one file. A record of an earlier release is taken at its word.
bool HaveSameBytes(const DataFile& a, const DataFile& b);
// Whether a job on `stored` reads the same rows as one on `current`.
bool IsSameSnapshot(const Snapshot& stored, Snapshot current);

// Whether each column name refers to the same column of the files in both snapshots. A Delta table can rename
// a column, or drop one and add another, without changing any file.
bool MapsColumnsAlike(const Snapshot& a, const Snapshot& b);

const DataFile& FileAt(const Snapshot& snapshot, uint64_t position);

// How many rows lie between this position and the next at which a read can begin cheaply. Reaching the middle
// of a row group can take a request for each page on the way.
uint64_t RowsToNextCut(const Snapshot& snapshot, uint64_t position);

// One line for a user.
std::string Describe(const InvalidRow& invalid);

// Reads and validates the rows of any range that meet the filter, on the calling thread. An invalid row
// throws kInput, naming file, row and cause; under TableSpec::skip_invalid it is left out, and shown to
// `on_skipped`. Only the first `attributes` columns of the AttributeSchema are read.
Rows ReadRows(Store& store, const Snapshot& snapshot, const RowRange& range, size_t attributes = SIZE_MAX,
              const std::function<void(const InvalidRow&)>& on_skipped = nullptr);

}  // namespace nearjoin
