// The formats that manage a folder, and the marks that tell each. Such a folder's files also hold rows that
// were deleted, replaced or never committed. See managed_folders.h for the rule that reads this table.
#pragma once

#include <string_view>

#include "delta/layout.h"
#include "store/hidden_names.h"
#include "table/listing/databricks_commits.h"
#include "table/listing/streaming_sinks.h"

namespace nearjoin::table {

struct ManagedFormat {
  const char* name;
  const char* hint;  // It never leads to the bare files.
  // Set if the marks are a log that tells which files count. Otherwise none may be read.
  decltype(&ReadStreamLog) read_log = nullptr;
};

inline constexpr const char* kExportIt = "export its latest snapshot to Parquet or Delta";
inline constexpr ManagedFormat kDelta{
    "Delta", "name the table itself, and choose rows or partitions with --base-where or --query-where"};
inline constexpr ManagedFormat kIceberg{
    "Iceberg",
    "load it with PyIceberg and pass that table to nearjoin.join in Python, which reads it in place"};
inline constexpr ManagedFormat kLance{
    "Lance", "open it with lance.dataset and pass that to nearjoin.join in Python, or export it to Parquet"};
inline constexpr ManagedFormat kHudi{"Hudi", kExportIt};
inline constexpr ManagedFormat kPaimon{"Paimon", kExportIt};
inline constexpr ManagedFormat kDuckLake{
    "DuckLake",
    "query it in DuckDB and pass that relation to nearjoin.join in Python, or export it to Parquet"};
inline constexpr ManagedFormat kSparkStream{
    "Spark stream",
    "name FOLDER/_spark_metadata for just the files that the stream has committed, and keep other writers' "
    "files in another folder",
    ReadStreamLog};
inline constexpr ManagedFormat kDatabricks{
    "Databricks writer",
    "once no write is under way, run VACUUM on that folder in Databricks, or export it to Delta",
    ReadDatabricksLog};

struct Mark {
  // Where the managed folder is, seen from one of its data files.
  enum Place {
    kAbove,              // The file's own, or any above it.
    kThroughPartitions,  // Those up to the first that is not named KEY=VALUE.
    kBeside,             // The file's own.
    kOwnName,            // The mark is the data file's name.
    kFooterKey,          // It is a key in its Parquet footer.
  };

  const ManagedFormat* format;
  Place place;
  std::string_view folder;  // In the managed one, if the mark does not lie right there.
  std::string_view name;    // A pattern.
  // Patterns for the names of the format's data files, and of their folders. Only for those is a mark worth
  // a request. A log speaks of those, and of all others only where a path takes in its whole folder.
  std::string_view files = "*";
  std::string_view files_in = "*";
};

inline constexpr Mark kMarks[] = {
    {&kDelta, Mark::kAbove, delta::kLogFolder, "*000*"},
    {&kIceberg, Mark::kAbove, "metadata", "*.metadata.json*"},
    {&kIceberg, Mark::kFooterKey, "", "iceberg.schema"},
    {&kHudi, Mark::kAbove, ".hoodie", "*hoodie.properties*"},
    {&kHudi, Mark::kBeside, "", ".hoodie_partition_metadata*", "*_*-*-*_[0-9]*"},
    {&kLance, Mark::kAbove, "_versions", "*.manifest*"},
    {&kPaimon, Mark::kAbove, "schema", "schema-0", "*", "bucket-*"},
    {&kDuckLake, Mark::kOwnName, "", R"(ducklake-????????-????-????-????-????????????*)"},
    {&kSparkStream, Mark::kThroughPartitions, kStreamLog, "*", kSparkFiles},
    {&kSparkStream, Mark::kThroughPartitions, "", kStreamLog, kSparkFiles},
    {&kDatabricks, Mark::kBeside, "", "_started_[0-9]*"},
    {&kDatabricks, Mark::kBeside, "", "_committed_[0-9]*"},
    {&kDatabricks, Mark::kBeside, "", "_committed_vacuum*"},
};

// Where the keys may not list a table's metadata, only its data files can tell it from a plain folder.
struct Telltale {
  const ManagedFormat* format;
  std::string_view folder;  // Of the metadata.
  std::string_view files;   // A regular expression for their names.
  std::string_view below;   // A pattern for their folder in the table's, if they have one besides partitions.
};

inline constexpr Telltale kTelltales[] = {
    // Spark gives plain files such names too, so one file of each write, or UUID, must show its writer.
    {&kDelta, delta::kLogFolder, R"(part-\d{5,}-([-0-9a-f]{36})-c\d{3}(\.\w{1,8})?\.parquet)", ""},
    {&kIceberg, "metadata", R"(\d{5,}-\d+-[-0-9a-f]{36}[-0-9]*\.parquet)", "data"},
    {&kHudi, ".hoodie", R"([-0-9a-f]{36}-\d+_\d+-\d+-\d+_\d{14,}\.parquet)", ""},
    {&kPaimon, "schema", R"(data-[-0-9a-f]{36}-\d+\.parquet)", "bucket-*"},
};

}  // namespace nearjoin::table
