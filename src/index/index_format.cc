#include "index/index_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arrow/type.h>

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "delta/layout.h"
#include "delta/log.h"
#include "delta/schema.h"
#include "exchange/batches.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kListsSeal = 1;

}  // namespace

std::shared_ptr<arrow::Schema> IndexSchema(const Snapshot& base) {
  arrow::FieldVector fields{
      arrow::field(kCentroidColumn, arrow::int32()), arrow::field(kSourceRowColumn, arrow::int64()),
      arrow::field(kIndexVectorColumn, arrow::list(base.is_double() ? arrow::float64() : arrow::float32()))};
  const auto attributes = AttributeSchema(base);
  std::set<std::string> added;
  for (int i = base.has_ids() ? 0 : 1; i < attributes->num_fields(); ++i) {
    const std::string& name = attributes->field(i)->name();
    const std::string folded = absl::AsciiStrToLower(name);
    if (folded == kCentroidColumn || folded == kSourceRowColumn || folded == kIndexVectorColumn) {
      throw Error(ErrorKind::kUsage,
                  std::format("an index has a column '{}' of its own, so it cannot carry one", name),
                  "rename that column in the base, or leave it out");
    }
    if (added.insert(name).second) fields.push_back(arrow::field(name, attributes->field(i)->type()));
  }
  return delta::StorableSchema(*arrow::schema(std::move(fields)));
}

std::string IndexFileName::Format(uint64_t unique) const {
  return std::format("lists-{:06}-{:06}-segment-{}-{:016x}", first_list, last_list, segment, unique);
}

std::optional<IndexFileName> IndexFileName::Parse(const std::string& path) {
  const std::vector<std::string> words = absl::StrSplit(path.substr(path.rfind('/') + 1), '-');
  IndexFileName name;
  if (words.size() == 6 && words[0] == "lists" && absl::SimpleAtoi(words[1], &name.first_list) &&
      absl::SimpleAtoi(words[2], &name.last_list) && absl::SimpleAtoi(words[4], &name.segment)) {
    return name;
  }
  return std::nullopt;
}

std::string IndexFileName::Stats() const {
  nlohmann::json stats;
  stats["minValues"][kCentroidColumn] = first_list;
  stats["maxValues"][kCentroidColumn] = last_list;
  stats["nullCount"][kCentroidColumn] = 0;
  return stats.dump();
}

std::optional<StoredIndex> FindIndex(Store& store, const std::string& url, std::optional<int64_t> version) {
  const auto table = delta::ReadTable(store, url, version);
  if (!table || !table->properties.contains(delta::kCompanionsProperty)) return std::nullopt;
  const std::string folder = NormalizeUrl(url + "/" + table->properties.at(delta::kCompanionsProperty));
  StoredIndex index{.version = table->version, .lists_url = folder + "/" + kListsFile};
  if (!ReadRecord(store, folder + "/" + kManifestFile, index.manifest) ||
      index.manifest.first_source_rows_size() != index.manifest.base().files_size()) {
    throw Error(ErrorKind::kInput,
                std::format("the index's {}/{} is missing or damaged", folder, kManifestFile),
                "build the index again, in a new folder");
  }
  return index;
}

std::string SealLists(const StoredLists& lists) { return Seal(lists.SerializeAsString(), kListsSeal); }

StoredLists ReadLists(Store& store, const std::string& url) {
  std::string sealed = store.Get(url).value_or("");
  try {
    StoredLists lists;
    Require(lists.ParseFromString(Unseal(std::move(sealed), kListsSeal)), "lists");
    return lists;
  } catch (const Error&) {
    throw Error(ErrorKind::kInput, std::format("the lists in {} are missing or damaged", url),
                "build the index again");
  }
}

Snapshot OpenIndexTable(Store& store, const std::string& url, int64_t version,
                        const std::vector<std::string>& attributes, Pool& pool) {
  TableSpec spec;
  spec.set_url(url);
  spec.set_version(version);
  spec.set_vector_column(kIndexVectorColumn);
  spec.set_row_ids(true);
  spec.add_columns(kSourceRowColumn);
  spec.add_columns(kCentroidColumn);
  spec.mutable_columns()->Add(attributes.begin(), attributes.end());
  return OpenSnapshot(store, spec, pool);
}

bool IsSameFile(const DataFile& a, const DataFile& b) {
  const auto agrees = [&](const auto& entry) {
    const auto other = b.partition_values().find(entry.first);
    return other == b.partition_values().end() || other->second == entry.second;
  };
  return a.url() == b.url() && a.size() == b.size() && a.version() == b.version() && a.rows() == b.rows() &&
         a.deletion_vector() == b.deletion_vector() && std::ranges::all_of(a.partition_values(), agrees);
}

}  // namespace nearjoin
