// Finds the files of a table: files, folders and globs, or those that a table format declares.
#pragma once

#include <arrow/type.h>
#include <strings.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/log.h"
#include "store/store.h"
#include "table/snapshot.pb.h"

namespace nearjoin::table {

struct InAnyLetterCase {
  bool tells_cases_apart = false;

  bool operator()(const std::string& a, const std::string& b) const {
    return tells_cases_apart ? a < b : strcasecmp(a.c_str(), b.c_str()) < 0;
  }
};

using PartitionValues = std::map<std::string, std::optional<std::string>, InAnyLetterCase>;
// An empty map, which keeps apart any twins among these columns.
PartitionValues NoValuesOf(const arrow::FieldVector& partition_columns);

struct ListedFile {
  ObjectInfo object;
  PartitionValues partition_values;
  std::string deletion_vector;
  std::string facts = {};  // Its FileFacts, if it need not be opened. See RecallFacts.
};

// What a table format says of a table, besides its files.
struct Declaration {
  TableFormat format = DELTA;
  int64_t version = 0;                    // For Iceberg, a snapshot's id, or -1 if there is none yet.
  std::shared_ptr<arrow::Schema> schema;  // Partition columns included.
  delta::ColumnMapping column_mapping = delta::ColumnMapping::kNone;
};

struct Listing {
  // In the order of the table's paths, and within each path in byte order of URL. A scan has its own order.
  std::vector<ListedFile> files;
  // A file's value of any other column counts only if the file lacks that column.
  arrow::FieldVector partition_columns;
  std::optional<Declaration> declared;
  // Of any other table, once LearnColumns has looked. `url` is empty if there is no file.
  struct FirstFile {
    std::string url;
    std::shared_ptr<arrow::Schema> schema;
    bool has_rows = false;
  };
  std::optional<FirstFile> first_file;
  bool has_stream = false;  // It takes in a Spark stream's folder. A stored listing does not keep this.
};

// For the tables of one job. Those that name the same files, by whatever paths, get them as of one moment,
// unless they ask for versions.
std::vector<Listing> ListTables(Store& store, std::span<const TableSpec> specs, Pool& pool);
// Given the files that an `earlier` listing found, it leaves out the links and a stream's batches since then,
// and asks of no other file whether it is committed.
Listing ListTable(Store& store, const TableSpec& spec, Pool& pool, const std::set<std::string>& earlier = {});

// Those whose names differ only in letter case. deltalake adds one when an append spells a name in another.
std::vector<std::string> TwinColumns(const arrow::Schema& schema);

// The file as a snapshot holds it, before it has been opened.
DataFile Describe(const ListedFile& listed);

// Returns the name, which was found at `url`. Throws kInput unless it is UTF-8, as records must be.
std::string RequireUtf8(const std::string& name, const std::string& url);

// Whether that is a file or a folder with anything in it. For a glob, it looks at the folder above the
// wildcards. What an admission writes does not count, since it may lie on a bare mount point.
bool FindsAnythingAt(Store& store, const std::string& url);

// The folders of a table on a file system that are not among the `known` ones, which lead to its files.
std::vector<std::string> FoldersWithoutFiles(Store& store, const std::string& table_url,
                                             const std::set<std::string>& known);

// What a glob is held against in place of the parts in `folder` of an output, which is data/RUN[/KEY=VALUE].
// Their numbers and random digits are a matter of chance, and so match only wildcards.
std::string AnyPartOf(std::string_view output, const std::string& folder);

// Whether a file or folder written at `url` would be part of the table at `table_url`, or replace a part.
bool WouldTakeIn(const std::string& table_url, const std::string& url);

}  // namespace nearjoin::table
