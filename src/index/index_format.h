// How an index is stored. docs/formats.md describes it.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <optional>
#include <string>

#include "base/pool.h"
#include "plan/approx.pb.h"
#include "store/store.h"

namespace nearjoin {

inline constexpr const char* kCentroidColumn = "centroid";
inline constexpr const char* kSourceRowColumn = "source_row";
inline constexpr const char* kIndexVectorColumn = "vector";

// These lie in the data folder that the table's delta::kCompanionsProperty names.
inline constexpr const char* kManifestFile = "_manifest.json";
inline constexpr const char* kListsFile = "_lists.bin";
inline constexpr const char* kCentroidsFile = "_centroids.parquet";

// The three columns above, then the id if there is one, then each carried column once.
// Throws kUsage if two would have one name.
std::shared_ptr<arrow::Schema> IndexSchema(const Snapshot& base);

// What a data file's name tells.
struct IndexFileName {
  uint64_t segment = 0;  // Its first source row.
  uint32_t first_list = 0;
  uint32_t last_list = 0;

  // Without the extension. `unique` tells apart files that are otherwise alike.
  std::string Format(uint64_t unique) const;
  // Empty for a file that another tool wrote.
  static std::optional<IndexFileName> Parse(const std::string& path);
  // Delta's statistics, by which readers skip the file.
  std::string Stats() const;
};

struct StoredIndex {
  int64_t version = 0;
  IndexManifest manifest;
  std::string lists_url;
};

// Empty if `url` is not an index. Throws kInput if it is a damaged one.
std::optional<StoredIndex> FindIndex(Store& store, const std::string& url,
                                     std::optional<int64_t> version = {});

// The content of kListsFile. Reading throws kInput if it is missing or damaged.
std::string SealLists(const StoredLists& lists);
StoredLists ReadLists(Store& store, const std::string& url);

// Reads the source row, the list and then `attributes` as other columns.
Snapshot OpenIndexTable(Store& store, const std::string& url, int64_t version,
                        const std::vector<std::string>& attributes, Pool& pool);

// Whether the two give the same rows.
bool IsSameFile(const DataFile& a, const DataFile& b);

}  // namespace nearjoin
