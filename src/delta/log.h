// Reads the state of a Delta table from its log.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/listing_room.h"
#include "store/store.h"

namespace nearjoin::delta {

struct File {
  std::string url;
  uint64_t size = 0;
  std::map<std::string, std::optional<std::string>> partition_values;
  std::string deletion_vector;  // The log's descriptor as JSON, or empty.
  uint64_t deleted_rows = 0;
};

// How the columns of a data file are found. Under kName and kId, the metadata of each field of the schema, at
// any depth, has these two keys.
enum class ColumnMapping { kNone, kName, kId };
inline constexpr const char* kPhysicalNameKey = "delta.columnMapping.physicalName";
inline constexpr const char* kFieldIdKey = "delta.columnMapping.id";

struct Table {
  int64_t version = 0;
  std::shared_ptr<arrow::Schema> schema;  // Partition columns included.
  std::vector<std::string> partition_columns;
  std::map<std::string, std::string> properties;
  std::vector<File> files;  // In byte order of URL.
  ColumnMapping column_mapping = ColumnMapping::kNone;
};

// The latest version or the named one; empty if `url` has no Delta log.
// Throws kInput for a missing version, or a reader feature that is not implemented, by name.
std::optional<Table> ReadTable(Store& store, const std::string& url, std::optional<int64_t> version = {},
                               ListingRoom* room = nullptr);

// The ascending row numbers that a File::deletion_vector removes.
std::vector<uint64_t> ReadDeletedRows(Store& store, const std::string& table_url,
                                      const std::string& descriptor);

}  // namespace nearjoin::delta
