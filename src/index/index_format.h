// How an index is stored. docs/formats.md describes it.
#pragma once

#include <arrow/type_fwd.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/log.h"
#include "exchange/batches.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

inline constexpr const char* kCentroidColumn = "centroid";
inline constexpr const char* kSourceRowColumn = "source_row";
inline constexpr const char* kIndexVectorColumn = "vector";
// The halves of a row's digest.
inline constexpr const char* kHighColumn = "digest_high";
inline constexpr const char* kLowColumn = "digest_low";
inline constexpr const char* kCodeColumn = "nearjoin_code";

// Shorter vectors would save little by their codes.
inline bool HasCodes(const Snapshot& base) { return base.dims() >= 128; }

// These lie in the data folder that the table's delta::kCompanionsProperty names.
inline constexpr const char* kManifestFile = "_manifest.json";
inline constexpr const char* kListsFile = "_lists.bin";
inline constexpr const char* kCentroidsFile = "_centroids.parquet";

inline constexpr const char* kRebuildHint = "run `nearjoin index` again, with --compact";

// False for the names above. A join that needs such a column reads the base.
bool CanBeCarried(const std::string& name);
// The first three columns above, the id if there is one, each carried column once, the digest and any code.
// Throws kUsage if two would have one name.
std::shared_ptr<arrow::Schema> IndexSchema(const Snapshot& base);
enum IndexColumn { kIndexList, kIndexSourceRow, kIndexVector, kIndexAttributes };
// The base's columns in that schema, by their places in its AttributeSchema.
std::vector<int> PlacesOfAttributes(const Snapshot& base);
// Null if the table's rows do not carry that column.
std::shared_ptr<arrow::Field> Carried(const Snapshot& table, const std::string& name);

// The fields in the name of a data file. They tell a planner all that the file's footer would.
struct IndexFileName {
  uint32_t run = 0;
  uint32_t first_list = 0;
  uint32_t last_list = 0;
  uint64_t rows = 0;  // With any that are hidden.
  uint64_t rows_per_group = 0;
  uint64_t bytes = 0;  // Of those rows, in memory.

  // Without the extension. `unique` tells apart files that are otherwise alike.
  std::string Format(uint64_t unique) const;
  // Empty for a file of an earlier format, or one that another tool wrote.
  static std::optional<IndexFileName> Parse(const std::string& path);
  // Delta's statistics, by which readers skip the file.
  std::string Stats() const;
};

// The fields in the name of the companion file that holds a run's moves.
struct MovesFileName {
  uint32_t run = 0;
  uint64_t hash = 0;  // Of its bytes. Two attempts may pair up the copies of a frequent row differently.

  std::string Format() const;
  static std::optional<MovesFileName> Parse(const std::string& path);
};

struct StoredIndex {
  std::string url;
  delta::Table table;
  IndexManifest manifest;
  std::string companions;  // The URL of their folder.
};

// The table properties that name the moves among `outcome`'s parts, and by which a later job tells whether
// another tool has touched its files.
std::map<std::string, std::string> IndexProperties(const Outcome& outcome);
// A format before the first usable one may have lost rows or kept stale values, so jobs use only its
// manifest.
bool HasEarlierFormat(const StoredIndex& index);
// Whether the index has just the files that nearjoin left in it, and their rows add up to its base's.
bool IsIntact(const StoredIndex& index);

// Empty if `url` is not an index, or has lost its manifest. Throws kInput if it is a damaged one.
std::optional<StoredIndex> FindIndex(Store& store, const std::string& url,
                                     std::optional<int64_t> version = {});

// Opens an index of today's format. It gives rows if it is intact, and the table's other columns are then the
// source row, the list and `attributes`.
IndexInput OpenIndex(Store& store, const StoredIndex& index, const std::vector<std::string>& attributes,
                     Pool& pool);
// Whether another tool is known to have added or deleted rows.
bool HasOtherRows(const StoredIndex& index, const IndexInput& opened);
// Whether its build may have left out rows of `indexed`, the manifest's base, as invalid.
bool MayLackInvalidRows(const Snapshot& indexed, const IndexInput& opened);
// Reads a range of that table, with its columns in the order of IndexColumn. Lists and source rows are
// unsigned.
Batch ReadStoredRows(Store& store, const Snapshot& table, const RowRange& range);
// A table of an index's files, so far with none. Its vectors are like those of `base`, or unread if it is
// null.
Snapshot BlankIndexTable(const std::string& url, const arrow::FieldVector& columns, const Snapshot* base);
void AppendFile(Snapshot& table, DataFile file);

// Writes one of the job's companions. An earlier attempt's other lists or manifest stay. It then returns
// false, and the caller must read those, which checks them.
bool WriteCompanion(Store& store, const Plan& plan, const std::string& name, const std::string& bytes,
                    Receipt& receipt);

// The content of kListsFile. Reading throws kInput if it is missing or damaged.
std::string SealLists(const StoredLists& lists);
StoredLists ReadLists(Store& store, const std::string& url);

}  // namespace nearjoin
