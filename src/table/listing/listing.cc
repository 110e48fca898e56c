#include "table/listing/listing.h"

#include <arrow/util/utf8.h>

#include <algorithm>
#include <format>
#include <map>
#include <mutex>
#include <ranges>
#include <regex>
#include <set>
#include <span>

#include "base/letter_case.h"
#include "base/listing_room.h"
#include "delta/layout.h"
#include "delta/log.h"
#include "store/hidden_names.h"
#include "store/url.h"
#include "table/file/file_errors.h"
#include "table/listing/managed_folders.h"
#include "table/listing/partitions.h"
#include "table/listing/paths.h"
#include "table/listing/saved_datasets.h"
#include "table/listing/streaming_sinks.h"
#include "table/listing/table_format.h"
#include "table/listing/wildcards.h"
#include "table/snapshot.h"

namespace nearjoin::table {
namespace {

// A pattern that matches a folder matches everything in it.
// With `or_leads_on`, a folder in which something may match counts too.
bool Matches(std::span<const std::string_view> pattern, std::span<const std::string_view> path,
             bool or_leads_on = false) {
  // Only the latest ** need ever take more names, since it can take whatever an earlier one could.
  std::optional<std::pair<size_t, size_t>> after_stars;
  for (size_t part = 0, name = 0; part < pattern.size();) {
    if (name == path.size()) return or_leads_on;
    if (pattern[part] == "**") {
      after_stars = {++part, name};
    } else if (MatchesName(pattern[part], path[name])) {
      ++part;
      ++name;
    } else if (after_stars) {
      part = after_stars->first;
      name = ++after_stars->second;
    } else {
      return false;
    }
  }
  return true;
}

std::vector<ObjectInfo> ListGlob(Store& store, Intake& intake, const Segments& pattern, Pool& pool) {
  const std::string& root = intake.root;
  std::vector<std::string> names = intake.names_in_root = store.ListNames(root);
  std::erase_if(names, [&](const std::string& name) {
    return !name.empty() && (IsHiddenFolder(name) || !Matches(std::span(pattern).first(1), Segments{name}));
  });
  std::vector<std::vector<ObjectInfo>> found(names.size());
  ListingRoom room;
  pool.ParallelFor(names.size(), [&](size_t i) {
    const std::string url = root + "/" + names[i];
    const auto file = names[i].empty() ? std::nullopt : store.Stat(url);
    // In a bucket, one name can be both an object's and a folder's.
    if (!file || IsS3(url)) found[i] = store.List(url);
    if (file) found[i].push_back(*file);
    if (found[i].empty()) RequireNoLinkToNothing(url);
    for (const ObjectInfo& object : found[i]) room.Add(object.url);
  });
  intake.listed_in_root.clear();
  for (size_t i = 0; i < names.size(); ++i) {
    if (!found[i].empty() && found[i].front().url != root + "/" + names[i])
      intake.listed_in_root.insert(names[i]);
  }
  std::vector<ObjectInfo> objects;
  for (ObjectInfo& object : found | std::views::join) {
    room.Add({});
    objects.push_back(std::move(object));
  }
  std::ranges::sort(objects, {}, &ObjectInfo::url);
  return objects;
}

// Some tools mark a folder in a bucket with an empty object of its name. `all` are sorted.
bool MarksFolder(const ObjectInfo& object, const std::vector<ObjectInfo>& all) {
  if (object.size > 0) return false;
  const auto next = std::ranges::lower_bound(all, object.url + "/", {}, &ObjectInfo::url);
  return next != all.end() && IsWithin(next->url, object.url);
}

// Nothing if the URL is a folder's.
std::optional<ObjectInfo> FileAt(Store& store, const std::string& url) {
  auto file = store.Stat(url);
  if (!file || !IsS3(url)) return file;
  if (const auto names = NamesUnlessDenied(store, url, /*witness=*/url); !names || names->empty())
    return file;
  if (file->size == 0) return std::nullopt;
  throw Error(ErrorKind::kInput, std::format("{} is both a file and a folder", url),
              "add /* to the path for the folder's files, or rename one of the two");
}

// What one path of a table names.
struct Found : Intake {
  bool TakesIn(const std::string& url) const {
    if (url == root || !IsWithin(url, root)) return false;
    const Segments path = SegmentsBelow(root, url);
    return std::ranges::none_of(path, IsHiddenFolder) && !IsHidden(NameOf(url)) &&
           (kind == kFolder || Matches(SegmentsBelow(root, glob), path));
  }

  std::string glob = {};
  std::optional<delta::Table> delta_table = {};
  bool has_stream = false;
};

// A glob takes in all parts that a job writes to an output below its root, or none. Their log may be yet to
// come.
void JudgeOutputs(Found& found, const std::vector<ObjectInfo>& objects) {
  std::set<std::string, std::less<>> outputs;
  for (const ObjectInfo& object : objects) {
    if (NameOf(object.url) == delta::kNoticeName) outputs.insert(FolderOf(object.url));
  }
  if (outputs.empty()) return;
  for (const std::string& output : outputs) found.marks.insert(delta::LogFileUrl(output, 0));
  const std::string data = std::format("/{}/", delta::kDataRoot);
  std::erase_if(found.files, [&](const ObjectInfo& file) {
    if (NameOf(file.url) == delta::kNoticeName)
      return !found.TakesIn(AnyPartOf(FolderOf(file.url), delta::DataFolder("\1")));
    const size_t end = file.url.rfind(data);
    return file.url.ends_with(".pq") && outputs.contains(file.url.substr(0, end)) &&
           !found.TakesIn(AnyPartOf(file.url.substr(0, end), FolderOf(file.url).substr(end + 1)));
  });
}

void DropLaterLinks(Found& found, const std::set<std::string>& earlier) {
  const std::string real_root = FollowLinks(found.root);
  std::erase_if(found.files, [&](const ObjectInfo& file) {
    // An earlier listing may have taken a partition for a checksum.
    return !earlier.contains(file.url) &&
           std::ranges::none_of(SegmentsBelow(found.root, file.url), IsHidden) &&
           FollowLinks(file.url) != real_root + file.url.substr(found.root.size());
  });
}

Found FindInFolderOrGlob(Store& store, const std::string& named, const std::set<std::string>& earlier,
                         Pool& pool, ListingRoom& room) {
  const std::string url = WithoutStreamLog(named);
  Found found{{.kind = Intake::kFolder, .root = url, .follows_stream_logs = url != named}};
  Segments pattern;
  std::vector<std::string>& names_in_root = found.names_in_root;
  const auto list_glob = [&] { return ListGlob(store, found, pattern, pool); };
  std::vector<ObjectInfo> objects = store.List(url);
  const auto glob_root = GlobRoot(url);
  if (objects.empty()) RequireOneMeaning(store, glob_root.value_or(url));
  if (glob_root && objects.empty()) {
    found.root = *glob_root;
    found.kind = Intake::kGlob;
    found.glob = url;
    pattern = SegmentsBelow(found.root, url);
    objects = list_glob();
  }
  found.has_stream =
      ListFilesAfterLogs(objects, [&] { return pattern.empty() ? store.List(url) : list_glob(); });
  if (url != named && !found.has_stream)
    throw Error(ErrorKind::kInput, std::format("found no committed batch at {}", named), "check the path");
  bool is_finished = false;
  for (const ObjectInfo& object : objects) {
    found.NoteIfMark(object.url, room);
    const Segments path = SegmentsBelow(found.root, object.url);
    if (const auto hidden = std::ranges::find_if(path, IsHiddenFolder); hidden != path.end()) {
      is_finished |= *hidden == "_SUCCESS" && pattern.empty();
    } else if (!IsHidden(NameOf(object.url)) && Matches(pattern, path) && !MarksFolder(object, objects)) {
      room.Add(object.url);
      found.files.push_back(object);
    }
  }
  if (!pattern.empty()) JudgeOutputs(found, objects);
  RequireOneMeaning(url, found.files);
  DropFilesBesideSavedDatasets(store, found.files, pool);
  // No listing of objects shows a stream's log while that is empty.
  if (pattern.empty() && !is_finished && !found.files.empty() && IsNamedBySpark(found.files[0].url))
    names_in_root = store.ListNames(url);
  for (const std::string& name : names_in_root)
    found.NoteIfMark(std::format("{}/{}", found.root, name), room);
  if (!earlier.empty()) {
    DropLaterLinks(found, earlier);
    DropLaterBatches(store, objects, found.files, earlier);
  }
  if (found.follows_stream_logs) DropUncommittedFiles(store, objects, found.files, pool);
  if (found.files.empty() && !is_finished) {
    throw Error(
        ErrorKind::kInput, std::format("found no data files at {}", url),
        objects.empty() || !pattern.empty() ? "check the path" : "names that start with _ or . are left out");
  }
  return found;
}

Found Find(Store& store, const std::string& url, std::optional<int64_t> version,
           const std::set<std::string>& earlier, Pool& pool, ListingRoom& room) {
  const auto file = FileAt(store, url);
  if (!file) {
    if (auto table = delta::ReadTable(store, url, version, &room))
      return {{.root = url}, {}, std::move(table)};
  }
  return file ? Found{{.kind = Intake::kFile, .root = FolderOf(url), .files = {*file}}}
              : FindInFolderOrGlob(store, url, earlier, pool, room);
}

[[noreturn]] void RefuseSecondName(std::string_view first, std::string_view second) {
  throw Error(ErrorKind::kUsage,
              first == second ? std::format("{} is in more than one of the table's paths", first)
                              : std::format("{} and {} are one file, by way of a link", first, second),
              first == second ? "name each file once" : "name each file once, with a glob or several paths");
}

Listing ListPlainFiles(const std::vector<std::string>& urls, const std::vector<Found>& found,
                       const std::set<std::string>& earlier, ManagedFolders& managed, Pool& pool,
                       ListingRoom& room) {
  Listing listing;
  std::string common_root = found[0].root;
  std::map<std::string, std::string_view> taken;  // The name under which each real file came.
  for (size_t i = 0; i < urls.size(); ++i) {
    if (found[i].delta_table) {
      throw Error(ErrorKind::kUsage,
                  std::format("{} is a Delta table, which cannot be one of several paths", urls[i]),
                  "name it alone, or append the other rows to it");
    }
    const std::vector<ObjectInfo>& files = found[i].files;
    const std::string real_root = FollowLinks(found[i].root);
    std::vector<std::string> real(files.size());
    std::mutex mutex;
    std::vector<std::string> aliases;  // A chain of links may lead into a table, and out again.
    pool.ParallelFor(files.size(), [&](size_t file) {
      const std::string& url = files[file].url;
      real[file] = FollowLinks(url);
      room.Add(real[file]);
      if (real[file].empty() || real[file] == url) return;
      const bool only_root_is_linked = real[file] == real_root + url.substr(found[i].root.size());
      std::vector<std::string> paths =
          only_root_is_linked ? std::vector<std::string>() : PathsAlongLinks(url);
      paths.push_back(real[file]);
      for (const std::string& path : paths) room.Add(path);
      const std::scoped_lock lock(mutex);
      std::ranges::move(paths, std::back_inserter(aliases));
    });
    // The root counts too, unless it is only where a file with a hidden name lies.
    if (found[i].kind != Intake::kFile || !IsHidden(NameOf(urls[i]))) {
      aliases.insert(aliases.end(), {found[i].root + "/", real_root + "/"});
      if (real_root != found[i].root) {
        for (const std::string& folder : PathsAlongLinks(found[i].root)) aliases.push_back(folder + "/");
      }
    }
    std::optional<Intake> pinned;
    if (!earlier.empty())
      std::erase_if(pinned.emplace(found[i]).files,
                    [&](const auto& file) { return !earlier.contains(file.url); });
    managed.RequirePlain(urls[i], pinned ? *pinned : static_cast<const Intake&>(found[i]), aliases);
    while (!common_root.empty() && !IsWithin(found[i].root, common_root)) {
      common_root = common_root.find('/') == std::string::npos ? "" : FolderOf(common_root);
    }
    for (size_t file = 0; file < files.size(); ++file) {
      const std::string& url = files[file].url;
      room.Add(url);
      if (real[file].empty()) real[file] = url;
      if (const auto [first, is_new] = taken.emplace(std::move(real[file]), url); !is_new)
        RefuseSecondName(first->second, url);
      listing.files.push_back({.object = files[file]});
    }
  }
  AddHivePartitions(common_root, listing, room);
  return listing;
}

std::optional<int64_t> VersionOf(const TableSpec& spec) {
  return spec.has_version() ? std::optional(spec.version()) : std::nullopt;
}

// `files` are sorted.
auto FilesBelow(auto& files, const std::string& folder) {
  const auto from = [&](char next) {
    return std::ranges::lower_bound(files, folder + next, {}, &ObjectInfo::url);
  };
  return std::ranges::subrange(from('/'), from('/' + 1));
}

// One root lies in the other, and these are two paths of it: by way of the first's root, and of the second's.
void TakeCommonFiles(const Found& first, const std::string& by_first, Found& second,
                     const std::string& by_second) {
  const auto own = FilesBelow(second.files, by_second);
  std::vector<ObjectInfo> agreed;
  std::ranges::remove_copy_if(own, std::back_inserter(agreed), [&](const ObjectInfo& file) {
    return first.TakesIn(by_first + file.url.substr(by_second.size()));
  });
  for (ObjectInfo file : FilesBelow(first.files, by_first)) {
    file.url.replace(0, by_first.size(), by_second);
    if (second.TakesIn(file.url)) agreed.push_back(std::move(file));
  }
  std::ranges::sort(agreed, {}, &ObjectInfo::url);
  if (agreed.size() == own.size()) {
    std::ranges::move(agreed, own.begin());
    return;
  }
  second.files.insert(second.files.erase(own.begin(), own.end()), agreed.begin(), agreed.end());
  // It must not pass for an empty table.
  if (second.files.empty())
    throw Error(ErrorKind::kUnavailable, std::format("{} changed while it was listed", second.root));
}

// Lists the tables of one job. Each path is listed once. Where those of two tables overlap, as a folder does
// with a link to it or a glob in it, the earlier table's listing counts.
class Lister {
 public:
  Lister(Store& store, std::span<const TableSpec> specs, const std::set<std::string>& earlier, Pool& pool)
      : store_(store), specs_(specs), earlier_(earlier), pool_(pool), managed_(store, pool) {}

  std::vector<Listing> List() {
    if (std::vector<Listing> listings = ListOnce(); !managed_.has_found_log_late()) return listings;
    return ListOnce();
  }

 private:
  struct Path {
    std::string url;
    std::optional<int64_t> version;
    size_t table;  // The first that names it.
    int uses = 0;
    Found found = {};
    std::string real_root = {};
  };

  std::vector<Listing> ListOnce() {
    std::vector<Path> paths;
    std::vector<std::vector<size_t>> paths_of(specs_.size());
    std::map<std::pair<std::string, std::optional<int64_t>>, size_t> numbers;
    for (size_t table = 0; table < specs_.size(); ++table) {
      if (specs_[table].has_scan()) continue;
      for (const std::string& url : UrlsOf(specs_[table])) {
        const auto [known, is_new] = numbers.try_emplace({url, VersionOf(specs_[table])}, paths.size());
        if (is_new) paths.push_back({url, VersionOf(specs_[table]), table});
        paths_of[table].push_back(known->second);
        ++paths[known->second].uses;
      }
    }
    ListingRoom room;
    pool_.ParallelFor(paths.size(), [&](size_t i) {
      paths[i].found = Find(store_, paths[i].url, paths[i].version, earlier_, pool_, room);
      if (specs_.size() > 1) paths[i].real_root = FollowLinks(paths[i].found.root);
    });
    AgreeOnOverlaps(paths, room);

    std::vector<Listing> listings;
    for (size_t table = 0; table < specs_.size(); ++table) {
      std::vector<Found> found;
      for (const size_t number : paths_of[table]) {
        Path& path = paths[number];
        found.push_back(--path.uses == 0 ? std::move(path.found) : CopyOf(path.found, room));
      }
      listings.push_back(ListingOf(specs_[table], std::move(found), room));
    }
    return listings;
  }

  static Found CopyOf(const Found& found, ListingRoom& room) {
    for (const ObjectInfo& file : found.files) room.Add(file.url);
    if (found.delta_table) {
      for (const delta::File& file : found.delta_table->files) room.Add(file.url);
    }
    return found;
  }

  void AgreeOnOverlaps(std::vector<Path>& paths, ListingRoom& room) {
    const auto is_lone = [&](const Path& path) { return specs_[path.table].more_urls().empty(); };
    std::multimap<std::string, const Path*, std::less<>> by_root;  // With a final slash.
    std::vector<const Path*> lone;
    for (size_t table = 0; table < specs_.size(); ++table) {
      // A version or a file is the same at any time.
      auto open = paths | std::views::filter([&](const Path& path) {
                    return path.table == table && !path.version && path.found.kind != Intake::kFile;
                  });
      for (Path& path : open) {
        // Two mounts of one folder share no path. That takes the file system to tell, so only lone paths are
        // tried.
        std::set<const Path*> others;
        if (is_lone(path)) others.insert(lone.begin(), lone.end());
        const std::string root = path.real_root + "/";
        for (size_t end = root.find('/'); end != std::string::npos; end = root.find('/', end + 1)) {
          for (auto [above, last] = by_root.equal_range(root.substr(0, end + 1)); above != last; ++above)
            others.insert(above->second);
        }
        for (auto below = by_root.upper_bound(root); below != by_root.end() && below->first.starts_with(root);
             ++below)
          others.insert(below->second);
        for (const Path* first : others) Agree(*first, path, room);
      }
      for (const Path& path : open) {
        by_root.emplace(path.real_root + "/", &path);
        if (is_lone(path)) lone.push_back(&path);
      }
    }
  }

  void Agree(const Path& first, Path& second, ListingRoom& room) {
    const Found& one = first.found;
    Found& other = second.found;
    if (one.delta_table || other.delta_table) {
      if (one.delta_table && other.delta_table && one.delta_table->version != other.delta_table->version &&
          SpellThrough(one.root, other.root) == one.root)
        other = Find(store_, second.url, one.delta_table->version, earlier_, pool_, room);
      return;
    }
    if (one.follows_stream_logs != other.follows_stream_logs) return;
    if (const auto inner = SpellThrough(one.root, other.root)) {
      TakeCommonFiles(one, *inner, other, other.root);
    } else if (const auto outer = SpellThrough(other.root, one.root)) {
      TakeCommonFiles(one, one.root, other, *outer);
    }
  }

  Listing ListingOf(const TableSpec& spec, std::vector<Found> found, ListingRoom& room) {
    if (spec.has_scan()) return ListScan(store_, spec, pool_);
    if (found.size() == 1 && found[0].delta_table) return ListDelta(std::move(*found[0].delta_table));
    Listing listing = ListPlainFiles(UrlsOf(spec), found, earlier_, managed_, pool_, room);
    listing.has_stream = std::ranges::any_of(found, &Found::has_stream);
    if (spec.has_version()) {
      throw Error(ErrorKind::kUsage,
                  std::format("{} is not a Delta table, so it has no version {}", spec.url(), spec.version()),
                  "leave the version out");
    }
    return listing;
  }

  Store& store_;
  std::span<const TableSpec> specs_;
  const std::set<std::string>& earlier_;
  Pool& pool_;
  ManagedFolders managed_;
};

}  // namespace

std::vector<Listing> ListTables(Store& store, std::span<const TableSpec> specs, Pool& pool) {
  return Lister(store, specs, {}, pool).List();
}

Listing ListTable(Store& store, const TableSpec& spec, Pool& pool, const std::set<std::string>& earlier) {
  return std::move(Lister(store, {&spec, 1}, earlier, pool).List().front());
}

std::vector<std::string> TwinColumns(const arrow::Schema& schema) {
  std::vector<std::string> names = schema.field_names();
  std::map<std::string, int> spellings;
  for (const std::string& name : names) ++spellings[WithoutCase(name)];
  std::erase_if(names, [&](const std::string& name) { return spellings[WithoutCase(name)] == 1; });
  return names;
}

PartitionValues NoValuesOf(const arrow::FieldVector& partition_columns) {
  return PartitionValues(
      InAnyLetterCase{.tells_cases_apart = !TwinColumns(arrow::Schema(partition_columns)).empty()});
}

DataFile Describe(const ListedFile& listed) {
  DataFile file;
  file.set_url(RequireUtf8(listed.object.url, "its table"));
  file.set_size(listed.object.size);
  file.set_version(listed.object.version);
  if (!IsS3(file.url())) file.set_changed_ms(listed.object.modified_ms);
  file.set_deletion_vector(listed.deletion_vector);
  return file;
}

std::string RequireUtf8(const std::string& name, const std::string& url) {
  arrow::util::InitializeUTF8();
  if (arrow::util::ValidateUTF8(name)) return name;
  throw Error(ErrorKind::kInput, std::format("the name {} in {} is not UTF-8", Quote(name), url),
              "rename it");
}

bool FindsAnythingAt(Store& store, const std::string& url) {
  const auto counts = [](const std::string& name) {
    return name != delta::kCompanionRoot && name != delta::kNoticeName;
  };
  return store.Stat(url) || std::ranges::any_of(store.ListNames(GlobRoot(url).value_or(url)), counts);
}

std::vector<std::string> FoldersWithoutFiles(Store& store, const std::string& table_url,
                                             const std::set<std::string>& known) {
  if (IsS3(table_url)) return {};
  const std::string root = GlobRoot(table_url).value_or(table_url);
  std::vector<std::string> to_list{root};
  std::ranges::copy_if(known, std::back_inserter(to_list),
                       [&](const std::string& url) { return url != root && IsWithin(url, root); });
  std::vector<std::string> found;
  std::set<std::string> listed;  // Links may form a circle.
  while (!to_list.empty()) {
    const std::string folder = std::move(to_list.back());
    to_list.pop_back();
    if (!listed.insert(FollowLinks(folder)).second) continue;
    for (const std::string& name : store.ListNames(folder)) {
      const std::string url = std::format("{}/{}", folder, name);
      const bool is_read =
          IsWithin(url, table_url) || Matches(SegmentsBelow(root, table_url), SegmentsBelow(root, url), true);
      if (known.contains(url) || IsHiddenFolder(name) || !is_read || store.Stat(url)) continue;
      found.push_back(url);
      to_list.push_back(url);
    }
  }
  return found;
}

std::string AnyPartOf(std::string_view output, const std::string& folder) {
  static const std::regex kNonce("^([^/]*/[^/]*)[0-9a-f]{16}");
  return std::format("{}/{}/\1.pq", output, std::regex_replace(folder, kNonce, "$1\1"));
}

bool WouldTakeIn(const std::string& table_url, const std::string& url) {
  if (const std::string sink = WithoutStreamLog(table_url); sink != table_url) return WouldTakeIn(sink, url);
  if (url == table_url) return true;
  const auto is_visible_in = [&](const std::string& root) {
    return url != root && IsWithin(url, root) &&
           std::ranges::none_of(SegmentsBelow(root, url), IsHiddenFolder);
  };
  const auto root = GlobRoot(table_url);
  return is_visible_in(table_url) || (root && is_visible_in(*root) &&
                                      Matches(SegmentsBelow(*root, table_url), SegmentsBelow(*root, url)));
}

}  // namespace nearjoin::table
