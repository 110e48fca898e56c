#include "table/listing.h"

#include <arrow/util/string.h>
#include <arrow/util/uri.h>
#include <fnmatch.h>

#include <algorithm>
#include <charconv>
#include <format>
#include <span>

#include "delta/log.h"
#include "store/url.h"

namespace nearjoin::table {
namespace {

using Segments = std::vector<std::string_view>;

// An S3 key may hold "//", which counts as one slash.
Segments SegmentsBelow(const std::string& root, const std::string& url) {
  Segments segments = arrow::internal::SplitString(std::string_view(url).substr(root.size() + 1), '/');
  std::erase(segments, "");
  return segments;
}

// What writers and desktops leave beside the data.
bool IsHidden(std::string_view name) {
  if (name.starts_with('_')) return name.find('=') == std::string_view::npos;
  return name.starts_with('.') || name.ends_with(".crc") || name.ends_with("_$folder$") ||
         name == "Thumbs.db" || name == "desktop.ini";
}

// A pattern that matches a folder matches everything in it.
bool Matches(std::span<const std::string_view> pattern, std::span<const std::string_view> path) {
  if (pattern.empty() || path.empty()) return pattern.empty();
  if (pattern[0] == "**") return Matches(pattern.subspan(1), path) || Matches(pattern, path.subspan(1));
  return fnmatch(std::string(pattern[0]).c_str(), std::string(path[0]).c_str(), 0) == 0 &&
         Matches(pattern.subspan(1), path.subspan(1));
}

[[noreturn]] void RefuseFilesOfDelta(const std::string& url, std::string_view table) {
  throw Error(ErrorKind::kInput, std::format("{} takes in files of the Delta table {}", url, table),
              "name the table itself: its files alone can hold old and deleted rows");
}

std::vector<ObjectInfo> ListGlob(Store& store, const std::string& root, const std::string& glob, Pool& pool) {
  const Segments pattern = SegmentsBelow(root, glob);
  std::vector<std::string> names = store.ListNames(root);
  if (std::ranges::binary_search(names, "_delta_log")) RefuseFilesOfDelta(glob, root);
  std::erase_if(names, [&](const std::string& name) {
    return !name.empty() && (IsHidden(name) || !Matches(std::span(pattern).first(1), Segments{name}));
  });
  std::vector<std::vector<ObjectInfo>> found(names.size());
  pool.ParallelFor(names.size(), [&](size_t i) {
    const std::string url = root + "/" + names[i];
    const auto file = names[i].empty() ? std::nullopt : store.Stat(url);
    found[i] = file ? std::vector{*file} : store.List(url);
  });
  std::vector<ObjectInfo> objects;
  for (auto& some : found) std::ranges::move(some, std::back_inserter(objects));
  std::ranges::sort(objects, {}, &ObjectInfo::url);
  return objects;
}

// "007" is text, as a number would lose its zeros.
bool IsInteger(const std::string& text) {
  int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return std::to_string(value) == text;
}

// Folders named KEY=VALUE are Hive's partition columns.
void AddPartitions(const std::string& root, Listing& listing) {
  std::map<std::string, bool> is_integer;
  for (ListedFile& file : listing.files) {
    Segments folders = SegmentsBelow(root, file.object.url);
    folders.pop_back();
    for (const std::string_view folder : folders) {
      const size_t equals = folder.find('=');
      if (equals == std::string_view::npos || equals == 0) continue;
      const std::string key = arrow::util::UriUnescape(folder.substr(0, equals));
      const std::string value = arrow::util::UriUnescape(folder.substr(equals + 1));
      const bool is_null = value == "__HIVE_DEFAULT_PARTITION__" || value == "NULL";
      file.partition_values[key] = is_null ? std::nullopt : std::optional(value);
      is_integer.try_emplace(key, true).first->second &= is_null || IsInteger(value);
    }
  }
  for (const auto& [key, integer] : is_integer) {
    listing.partition_columns.push_back(arrow::field(key, integer ? arrow::int64() : arrow::utf8()));
  }
}

// The folder above the first wildcard.
std::optional<std::string> GlobRoot(const std::string& url) {
  const size_t wildcard = url.find_first_of("*?[");
  if (wildcard == std::string::npos) return std::nullopt;
  return url.substr(0, url.rfind('/', wildcard));
}

Listing ListFolderOrGlob(Store& store, const std::string& url, Pool& pool) {
  std::string root = url;
  Segments pattern;
  std::vector<ObjectInfo> objects = store.List(url);
  if (const auto glob_root = GlobRoot(url); glob_root && objects.empty()) {
    root = *glob_root;
    pattern = SegmentsBelow(root, url);
    objects = ListGlob(store, root, url, pool);
  }
  Listing listing;
  bool is_finished = false;
  std::vector<std::string> delta_tables;
  for (const ObjectInfo& object : objects) {
    const Segments path = SegmentsBelow(root, object.url);
    const auto hidden = std::ranges::find_if(path, IsHidden);
    if (hidden == path.end()) {
      if (Matches(pattern, path)) listing.files.push_back({.object = object});
    } else if (*hidden == "_delta_log") {
      delta_tables.emplace_back(object.url.data(), hidden->data());
    } else {
      is_finished |= *hidden == "_SUCCESS" && pattern.empty();
    }
  }
  delta_tables.erase(std::ranges::unique(delta_tables).begin(), delta_tables.end());
  for (const std::string& table : delta_tables) {
    const auto within = [&](const ListedFile& file) { return file.object.url.starts_with(table); };
    if (std::ranges::any_of(listing.files, within)) RefuseFilesOfDelta(url, table);
  }
  if (listing.files.empty() && !is_finished) {
    throw Error(
        ErrorKind::kInput, std::format("found no data files at {}", url),
        objects.empty() || !pattern.empty() ? "check the path" : "names that start with _ or . are left out");
  }
  AddPartitions(root, listing);
  return listing;
}

Listing ListDelta(Store& store, const delta::Table& table, Pool& pool) {
  Listing listing{.delta_version = table.version, .delta_schema = table.schema};
  for (const auto& column : table.schema->fields()) {
    if (std::ranges::count(table.partition_columns, column->name()) > 0) {
      listing.partition_columns.push_back(column);
    }
  }
  listing.files.resize(table.files.size());
  pool.ParallelFor(table.files.size(), [&](size_t i) {
    const delta::File& file = table.files[i];
    const auto object = store.Stat(file.url);
    if (!object || object->size != file.size) {
      throw Error(ErrorKind::kInput,
                  std::format("{}, a file of version {} of its Delta table, {}", file.url, table.version,
                              object ? "has changed in size" : "is missing"),
                  "vacuuming removes the files of old versions");
    }
    listing.files[i] = {*object, file.partition_values, file.deletion_vector};
  });
  return listing;
}

}  // namespace

Listing ListTable(Store& store, const TableSpec& spec, Pool& pool) {
  const std::string& url = spec.url();
  const auto version = spec.has_version() ? std::optional(spec.version()) : std::nullopt;
  const auto file = store.Stat(url);
  if (!file) {
    if (const auto table = delta::ReadTable(store, url, version)) return ListDelta(store, *table, pool);
  }
  Listing listing = file ? Listing{.files = {{.object = *file}}} : ListFolderOrGlob(store, url, pool);
  if (version) {
    throw Error(ErrorKind::kUsage,
                std::format("{} is not a Delta table, so it has no version {}", url, *version),
                "leave the version out");
  }
  return listing;
}

bool WouldTakeIn(const std::string& table_url, const std::string& url) {
  if (url == table_url) return true;
  const auto is_visible_in = [&](const std::string& root) {
    return url != root && IsWithin(url, root) && std::ranges::none_of(SegmentsBelow(root, url), IsHidden);
  };
  const auto root = GlobRoot(table_url);
  return is_visible_in(table_url) || (root && is_visible_in(*root) &&
                                      Matches(SegmentsBelow(*root, table_url), SegmentsBelow(*root, url)));
}

}  // namespace nearjoin::table
