#include "table/listing/managed_tables.h"

#include <algorithm>
#include <format>
#include <map>
#include <optional>
#include <regex>
#include <set>

#include "delta/layout.h"
#include "store/hidden_names.h"
#include "store/url.h"
#include "table/file/file_errors.h"
#include "table/listing/paths.h"
#include "table/parquet/parquet_file.h"

namespace nearjoin::table {
namespace {

// A table of this format has a file whose name holds `marker` in its `metadata_folder`.
struct ManagedFormat {
  const char* name;
  const char* metadata_folder;
  const char* marker;
  const char* hint;

  bool IsMarker(std::string_view file) const { return file.find(marker) != std::string_view::npos; }
};

constexpr ManagedFormat kFormats[] = {
    {"Delta", delta::kLogFolder, "000",
     "name the table itself, and choose rows or partitions with --base-where or --query-where"},
    {"Iceberg", "metadata", ".metadata.json",
     "load it with PyIceberg and pass that table to nearjoin.join in Python, which reads it in place"},
    {"Hudi", ".hoodie", "hoodie.properties", "export its latest snapshot to Parquet or Delta"},
    {"Lance", "_versions", ".manifest",
     "open it with lance.dataset and pass that to nearjoin.join in Python, or export it to Parquet"},
};
constexpr const ManagedFormat& kDelta = kFormats[0];

[[noreturn]] void Refuse(const std::string& input, const ManagedFormat& format, const std::string& table) {
  throw Error(ErrorKind::kInput,
              input == table
                  ? std::format("{} is a table in the {} format, which cannot be read from its path", input,
                                format.name)
                  : std::format("{} takes in files of the {} table {}, which can hold old and "
                                "deleted rows",
                                input, format.name, table),
              format.hint);
}

// Table formats leave hidden names alone, so anything may be kept there. These two are the exceptions.
bool MayHoldTableData(const std::string& table, const std::string& url) {
  return url == table || std::ranges::none_of(SegmentsBelow(table, url), [](std::string_view name) {
           return IsHiddenFolder(name) && name != delta::kCompanionRoot && name != "_change_data";
         });
}

std::optional<std::vector<std::string>> NamesUnlessDenied(Store& store, const std::string& folder,
                                                          const std::string& witness) {
  constexpr int kDenials = 5;
  for (int denials = 0; denials < kDenials; ++denials) {
    try {
      return store.ListNamesAnywhere(folder);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kInput) throw;
    }
    store.Stat(witness);
  }
  return std::nullopt;
}

bool IsNamedAsByDeltalake(const ObjectInfo& file) {
  static const std::regex kName(R"(part-\d{5}-[-0-9a-f]{36}-c000(\.\w{1,8})?\.parquet)");
  return std::regex_match(std::string(NameOf(file.url)), kName);
}

// Spark gives plain files such names too, but its writer is not one of Rust's.
bool HasWriterOfDeltalake(Store& store, const ObjectInfo& file) {
  std::string writer;
  try {
    writer = NamingFile(file.url, [&] { return WriterOf(FileBytes(store, file)); });
  } catch (const Error& error) {
    // If the job needs this file, opening it gives the cause.
    if (error.kind() != ErrorKind::kInput) throw;
  }
  return writer.starts_with("delta-rs") || writer.starts_with("parquet-rs") ||
         writer.starts_with("datafusion");
}

// Keys may read more than they may list. A log has its first entry until it has a checkpoint.
bool MayReadFromLog(Store& store, const std::string& table) {
  const std::string urls[] = {delta::LogFileUrl(table, 0),
                              std::format("{}/{}/_last_checkpoint", table, delta::kLogFolder)};
  return std::ranges::any_of(urls, [&](const std::string& url) {
    try {
      return store.Stat(url).has_value();
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kInput) throw;
      return false;
    }
  });
}

bool IsTable(Store& store, const std::string& folder, const ManagedFormat& format,
             const std::string& witness) {
  const std::string metadata = folder + "/" + format.metadata_folder;
  const auto is_marker = [&](const std::string& name) { return format.IsMarker(name); };
  if (IsS3(folder)) {
    const auto names = NamesUnlessDenied(store, metadata, witness);
    return names ? std::ranges::any_of(*names, is_marker)
                 : &format == &kDelta && MayReadFromLog(store, folder);
  }
  try {
    RequireNoLinkToNothing(metadata);
    return std::ranges::any_of(store.ListNamesAnywhere(metadata), is_marker);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
    // The way to the input is open, so the folder is there. Iceberg's has a common name, and counts only
    // beside its `data`.
    if (!IsHidden(format.metadata_folder) && !SpellThrough(folder + "/data", witness)) return false;
    throw Error(error.kind(),
                std::format("{}, so {} may be a {} table, whose files can hold old and deleted rows",
                            error.what(), folder, format.name),
                error.hint());
  }
}

std::string AbovePartitions(std::string folder) {
  while (NameOf(folder).find('=') != std::string_view::npos) folder = FolderOf(folder);
  return folder;
}

}  // namespace

std::vector<std::string> NamesIfAllowed(Store& store, const std::string& folder, const std::string& witness) {
  return NamesUnlessDenied(store, folder, witness).value_or(std::vector<std::string>());
}

void RequireNoDeniedLog(Store& store, const std::string& input, const std::string& root,
                        std::span<const ObjectInfo> files, std::set<std::string>& checked) {
  if (!IsS3(root)) return;
  // A folder is listed whole, and so are those that a glob matches, which shows any log within them.
  const std::string table = AbovePartitions(root);
  if (table == input || checked.contains(root)) return;
  const auto file = std::ranges::find_if(files, [&](const ObjectInfo& object) {
    return IsNamedAsByDeltalake(object) && AbovePartitions(FolderOf(object.url)) == table;
  });
  if (file == files.end()) return;
  checked.insert(root);
  const std::string log = std::format("{}/{}", table, delta::kLogFolder);
  if (NamesUnlessDenied(store, log, files[0].url) || !HasWriterOfDeltalake(store, *file)) return;
  throw Error(ErrorKind::kInput,
              std::format("{} seems to take in files of the Delta table {}, which can hold old and deleted "
                          "rows: deltalake wrote {}, and the keys may not list {}",
                          input, table, file->url, log),
              std::format("{}; if it is no such table, let the keys list that folder", kDelta.hint));
}

void RequireOutsideManagedTables(Store& store, const std::string& input, std::span<const std::string> sources,
                                 const std::string& witness, Pool& pool) {
  std::vector<std::string> folders;
  std::set<std::string> seen;
  for (const std::string& start : sources) {
    const size_t top = IsS3(start) ? kS3Scheme.size() : 1;
    for (std::string folder = start; folder.size() > top; folder = FolderOf(folder)) {
      if (MayHoldTableData(folder, start) && seen.insert(folder).second) folders.push_back(folder);
    }
  }
  constexpr size_t kCount = std::size(kFormats);
  std::vector<char> is_table(folders.size() * kCount);
  pool.ParallelFor(is_table.size(), [&](size_t i) {
    is_table[i] = IsTable(store, folders[i / kCount], kFormats[i % kCount], witness);
  });
  for (size_t i = 0; i < is_table.size(); ++i) {
    if (is_table[i] != 0) Refuse(input, kFormats[i % kCount], folders[i / kCount]);
  }
}

void RequireNoManagedFiles(const std::string& input, std::span<const ObjectInfo> seen,
                           std::span<const ObjectInfo> files) {
  std::map<std::string, const ManagedFormat*> tables;
  for (const ObjectInfo& object : seen) {
    const std::string folder = FolderOf(object.url);
    for (const ManagedFormat& format : kFormats) {
      if (NameOf(folder) == format.metadata_folder && format.IsMarker(NameOf(object.url))) {
        tables[FolderOf(folder)] = &format;
      }
    }
  }
  for (const auto& [table, format] : tables) {
    const auto within = [&](const ObjectInfo& file) { return IsWithin(file.url, table); };
    if (std::ranges::any_of(files, within)) Refuse(input, *format, table);
  }
}

}  // namespace nearjoin::table
