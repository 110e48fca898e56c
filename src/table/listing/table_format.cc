#include "table/listing/table_format.h"

#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <format>
#include <map>

#include "delta/schema.h"
#include "store/url.h"
#include "table/file/file_errors.h"
#include "table/listing/paths.h"
#include "table/listing/stored_listing.h"
#include "table/packed_files.h"
#include "table/reading/deleted_rows.h"

namespace nearjoin::table {
namespace {

// On S3, listing a folder is quicker than asking for this many of its objects one by one.
constexpr size_t kFilesWorthAListing = 64;
constexpr uint32_t kMostListingBytes = 256 << 20;
constexpr const char* kUnreadableKey = "nearjoin.unreadable";

// The objects that listings show of the crowded S3 folders among these files, by URL.
std::map<std::string, ObjectInfo> ListCrowdedFolders(Store& store, const Listing& listing, Pool& pool) {
  std::map<std::string, size_t> files_in;
  for (const ListedFile& file : listing.files)
    files_in[FolderOf(file.object.url)] += file.facts.empty() ? 1 : 0;
  std::vector<std::string> folders;
  for (const auto& [folder, files] : files_in) {
    if (IsS3(folder) && files >= kFilesWorthAListing) folders.push_back(folder);
  }
  std::vector<std::vector<ObjectInfo>> listed(folders.size());
  pool.ParallelFor(folders.size(), [&](size_t i) { listed[i] = store.List(folders[i]); });
  std::map<std::string, ObjectInfo> objects;
  for (const auto& some : listed) {
    for (const ObjectInfo& object : some) objects.emplace(object.url, object);
  }
  return objects;
}

}  // namespace

const char* FormatName(TableFormat format) { return format == DELTA ? "Delta" : "Iceberg"; }

Listing ListDelta(delta::Table table) {
  Listing listing{.declared = Declaration{DELTA, table.version, table.schema, table.column_mapping}};
  for (const auto& column : table.schema->fields()) {
    if (std::ranges::count(table.partition_columns, column->name()) > 0) {
      listing.partition_columns.push_back(column);
    }
  }
  const PartitionValues none = NoValuesOf(listing.partition_columns);
  for (delta::File& file : table.files) {
    listing.files.push_back({{.url = std::move(file.url), .size = file.size},
                             {file.partition_values.begin(), file.partition_values.end(), none.key_comp()},
                             std::move(file.deletion_vector)});
  }
  return listing;
}

Listing ListScan(Store& store, const TableSpec& spec, Pool& pool) {
  const PackedFiles& packed = spec.scan().listing();
  if (packed.plain_bytes() > kMostListingBytes) {
    throw Error(ErrorKind::kUsage, std::format("{} has too many files", spec.url()),
                "compact the table, or give its scan a filter");
  }
  StoredListing stored;
  if (!Unpack(packed, stored) || !stored.has_table_version() || stored.table_format() != ICEBERG)
    throw Error(ErrorKind::kUsage, std::format("the list of the files of {} is damaged", spec.url()));
  for (auto* files : {stored.mutable_files(), stored.mutable_delete_files()}) {
    for (StoredListing::File& file : *files) {
      file.set_url(NormalizeUrl(file.url()));
      file.clear_facts();
    }
  }
  LocatePositionDeletes(store, stored, pool);
  return FromStored(stored);
}

TableSpec WithoutListing(TableSpec spec) {
  if (spec.has_scan()) spec.mutable_scan()->clear_listing();
  return spec;
}

std::optional<std::string> WhatIsUnreadable(TableFormat format, const arrow::Field& column) {
  if (column.metadata() && column.metadata()->Contains(kUnreadableKey))
    return *column.metadata()->Get(kUnreadableKey);
  const auto type = format == DELTA ? delta::UnreadableType(*column.type()) : std::nullopt;
  return type ? std::optional("the Delta type " + Quote(*type)) : std::nullopt;
}

void PinDeclaredFiles(Store& store, Listing& listing, Pool& pool, bool may_list_folders) {
  if (!listing.declared) return;
  const Declaration& declared = *listing.declared;
  std::map<std::string, ObjectInfo> listed;
  if (may_list_folders) listed = ListCrowdedFolders(store, listing, pool);
  pool.ParallelFor(listing.files.size(), [&](size_t i) {
    if (!listing.files[i].facts.empty()) return;  // They have pinned it.
    ObjectInfo& logged = listing.files[i].object;
    const auto known = listed.find(logged.url);
    const auto object = known == listed.end() ? store.Stat(logged.url) : known->second;
    if (!object || object->size != logged.size) {
      throw Error(ErrorKind::kInput,
                  std::format("{}, a file of version {} of its {} table, {}", logged.url, declared.version,
                              FormatName(declared.format), object ? "has changed in size" : "is missing"),
                  declared.format == DELTA ? "vacuuming removes the files of old versions"
                                           : "expiring a snapshot removes its files");
    }
    logged = *object;
  });
}

}  // namespace nearjoin::table
