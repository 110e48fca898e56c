#include "table/listing/managed_folders.h"

#include <arrow/util/key_value_metadata.h>
#include <fnmatch.h>

#include <algorithm>
#include <format>
#include <regex>

#include "store/url.h"
#include "table/file/file_errors.h"
#include "table/listing/folder_marks.h"
#include "table/listing/paths.h"
#include "table/parquet/parquet_file.h"

namespace nearjoin::table {
namespace {

// It meets every listed name, and most differ from a pattern in their first letters.
bool Fits(std::string_view pattern, std::string_view name) {
  return pattern == "*" || (name.starts_with(pattern.substr(0, pattern.find_first_of("*?["))) &&
                            fnmatch(std::string(pattern).c_str(), std::string(name).c_str(), 0) == 0);
}

std::string_view Above(std::string_view url) { return url.substr(0, url.rfind('/')); }

bool IsPartition(std::string_view folder) { return NameOf(folder).find('=') != std::string_view::npos; }

std::string_view AbovePartitions(std::string_view folder) {
  while (IsPartition(folder) && Above(folder) != folder) folder = Above(folder);
  return folder;
}

bool HasOwnFolder(const Mark& mark) { return !mark.folder.empty(); }

// Where to ask for it: its own folder, or else the first letter of its name, to spare a listing of the data.
std::string PlaceOf(const Mark& mark, std::string_view folder) {
  return std::format("{}/{}", folder, HasOwnFolder(mark) ? mark.folder : mark.name.substr(0, 1));
}

// The folder that `url` marks as managed, if it is that mark.
std::optional<std::string_view> MarkedBy(const Mark& mark, std::string_view url) {
  if (mark.place == Mark::kOwnName || mark.place == Mark::kFooterKey) return std::nullopt;
  if ((HasOwnFolder(mark) && NameOf(Above(url)) != mark.folder) || !Fits(mark.name, NameOf(url)))
    return std::nullopt;
  return HasOwnFolder(mark) ? Above(Above(url)) : Above(url);
}

bool IsMark(std::string_view url) {
  return std::ranges::any_of(kMarks, [&](const Mark& mark) { return MarkedBy(mark, url).has_value(); });
}

// Table formats leave hidden names alone, so anything may be kept there. These two are the exceptions.
bool MayHoldTableData(std::string_view name) {
  return !IsHiddenFolder(name) || name == delta::kCompanionRoot || name == "_change_data";
}

// The folders that would have this mark if any of the paths were a data file of its format.
std::set<std::string_view> FoldersToSuspect(const Mark& mark, std::span<const std::string_view> paths) {
  std::set<std::string_view> folders;
  if (mark.place == Mark::kOwnName || mark.place == Mark::kFooterKey) return folders;
  for (const std::string_view path : paths) {
    std::string_view folder = Above(path);
    if (!Fits(mark.files, NameOf(path)) || !Fits(mark.files_in, NameOf(folder))) continue;
    const auto leads_up = [&] {
      return mark.place == Mark::kAbove ? MayHoldTableData(NameOf(folder))
                                        : mark.place == Mark::kThroughPartitions && IsPartition(folder);
    };
    const size_t top = IsS3(path) ? kS3Scheme.size() : 1;
    while (folder.size() > top && folders.insert(folder).second && leads_up()) folder = Above(folder);
  }
  return folders;
}

// Whether the path's own listing went through the whole folder.
bool TakesAllOf(const Intake& intake, std::string_view folder) {
  if (intake.kind == Intake::kFile || !IsWithin(folder, intake.root)) return false;
  if (intake.kind == Intake::kFolder || folder == intake.root) return intake.kind == Intake::kFolder;
  const std::string_view below = folder.substr(intake.root.size() + 1);
  return intake.listed_in_root.contains(below.substr(0, below.find('/')));
}

// Whether the path's own listing has shown that mark of the folder, if it is there.
bool WouldHaveShown(const Intake& intake, std::string_view folder, const Mark& mark) {
  const bool has_names = intake.kind == Intake::kGlob && folder == intake.root;
  if (!HasOwnFolder(mark)) return has_names || TakesAllOf(intake, folder);
  if (mark.format->read_log != nullptr) {
    return TakesAllOf(intake, folder) ||
           (has_names && !intake.marks.contains(std::format("{}/{}", folder, mark.folder)));
  }
  // On a file system, a listing does not show metadata behind a link that it cannot follow.
  return IsS3(folder) && TakesAllOf(intake, folder);
}

// Keys may read more than they may list. A Delta log has its first entry until it has a checkpoint.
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

[[noreturn]] void Refuse(const std::string& input, const ManagedFormat& format, std::string_view table) {
  throw Error(ErrorKind::kInput,
              input == table
                  ? std::format("{} is a table in the {} format, which cannot be read from its path", input,
                                format.name)
                  : std::format("{} takes in files of the {} table {}, which can hold old and "
                                "deleted rows",
                                input, format.name, table),
              format.hint);
}

// The names in `place` among which that mark would be. Nothing if the keys may not list them.
std::optional<std::vector<std::string>> NamesAt(Store& store, const std::string& place, const Mark& mark,
                                                const std::string& witness) {
  const std::string start(HasOwnFolder(mark) ? "" : mark.name.substr(0, 1));
  if (IsS3(place)) return NamesUnlessDenied(store, place, witness, start);
  try {
    RequireNoLinkToNothing(place);
    return store.ListNamesAnywhere(place, start);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
    // The way to the input is open, so the folder is there. One with a common name counts only beside `data`,
    // as Iceberg has it.
    const std::string table = FolderOf(place);
    if (!HasOwnFolder(mark) || (!IsHidden(mark.folder) && !SpellThrough(table + "/data", witness)))
      return std::nullopt;
    throw Error(error.kind(),
                std::format("{}, so {} may be a {} table, whose files can hold old and deleted rows",
                            error.what(), table, mark.format->name),
                error.hint());
  }
}

// The marks that were found of one folder and format.
struct Managed {
  std::string_view folder;
  const Mark* mark;
  std::vector<std::string> urls = {};
};

std::vector<Managed> ByFolder(const std::set<std::string>& marks) {
  std::map<std::pair<std::string_view, std::string_view>, Managed> found;
  for (const std::string& url : marks) {
    for (const Mark& mark : kMarks) {
      if (const auto folder = MarkedBy(mark, url)) {
        found.try_emplace({*folder, mark.format->name}, *folder, &mark).first->second.urls.push_back(url);
        break;
      }
    }
  }
  std::vector<Managed> folders;
  folders.reserve(found.size());
  for (auto& [key, managed] : found) folders.push_back(std::move(managed));
  return folders;
}

// `paths` are sorted.
void RequireCommitted(const std::string& input, const Intake& intake, const Managed& managed,
                      std::span<const std::string_view> paths, IsCommitted& is_committed, Store& store,
                      Pool& pool) {
  const ManagedFormat& format = *managed.mark->format;
  const std::string prefix = std::format("{}/", managed.folder);
  for (auto path = std::ranges::lower_bound(paths, prefix); path != paths.end() && path->starts_with(prefix);
       ++path) {
    if (format.read_log == nullptr) Refuse(input, format, managed.folder);
    if (managed.mark->place == Mark::kBeside && Above(*path) != managed.folder) continue;
    // A file of another writer is in doubt only if nobody has picked it out.
    const std::string_view name = NameOf(*path);
    if (name.empty() || !(TakesAllOf(intake, managed.folder) || Fits(managed.mark->files, name))) continue;
    if (!is_committed) is_committed = format.read_log(store, managed.urls, pool);
    if (is_committed(name)) continue;
    throw Error(
        ErrorKind::kInput,
        std::format("the log of the {} in {} does not name {} as committed, so its rows may not count",
                    format.name, managed.folder, *path),
        format.hint);
  }
}

// The table in which such a file would lie. Empty if its folders do not fit.
std::string_view TableAbove(const Telltale& telltale, std::string_view url) {
  std::string_view folder = Above(url);
  if (telltale.below.empty()) return AbovePartitions(folder);
  for (; folder.find('/') != std::string_view::npos; folder = Above(folder)) {
    if (Fits(telltale.below, NameOf(folder))) return AbovePartitions(Above(folder));
  }
  return {};
}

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

}  // namespace

void Intake::NoteIfMark(const std::string& url, ListingRoom& room) {
  if (IsMark(url) && marks.insert(url).second) room.Add(url);
}

void ManagedFolders::RequirePlain(const std::string& input, const Intake& intake,
                                  std::span<const std::string> aliases) {
  std::vector<std::string_view> paths(aliases.begin(), aliases.end());
  for (const ObjectInfo& file : intake.files) paths.push_back(file.url);
  // A file with a hidden name is no table's data, wherever it lies.
  std::erase_if(paths, [](std::string_view path) { return IsHidden(NameOf(path)); });
  std::ranges::sort(paths);
  for (const Mark& mark : kMarks) {
    if (mark.place != Mark::kOwnName) continue;
    for (const std::string_view path : paths) {
      if (Fits(mark.name, NameOf(path))) Refuse(input, *mark.format, AbovePartitions(Above(path)));
    }
  }
  std::set<std::string> marks = intake.marks;
  // In this order, since the names in a folder often show that it has no other marks.
  for (const bool in_own_folders : {false, true})
    AskForMarks(intake, paths, intake.files.empty() ? input : intake.files[0].url, in_own_folders, marks);
  const std::vector<Managed> folders = ByFolder(marks);
  for (const Managed& managed : folders) logs_.try_emplace(managed.urls);
  pool_.ParallelFor(folders.size(), [&](size_t i) {
    if (folders[i].mark->format != &kSparkStream || !intake.follows_stream_logs)
      RequireCommitted(input, intake, folders[i], paths, logs_.at(folders[i].urls), store_, pool_);
  });
  RequireNoDeniedMetadata(input, intake);
}

void ManagedFolders::AskForMarks(const Intake& intake, std::span<const std::string_view> paths,
                                 const std::string& witness, bool in_own_folders,
                                 std::set<std::string>& marks) {
  using Answer = decltype(answers_)::value_type;
  std::vector<const Answer*> needed;
  std::vector<std::pair<Answer*, const Mark*>> open;
  for (const Mark& mark : kMarks) {
    if (HasOwnFolder(mark) != in_own_folders || (mark.format == &kSparkStream && intake.follows_stream_logs))
      continue;
    for (const std::string_view folder : FoldersToSuspect(mark, paths)) {
      if (WouldHaveShown(intake, folder, mark) ||
          (in_own_folders && Holds(intake, folder, mark.folder) == false))
        continue;
      const auto [answer, is_new] = answers_.try_emplace(PlaceOf(mark, folder));
      needed.push_back(&*answer);
      if (is_new) open.emplace_back(&*answer, &mark);
    }
  }
  pool_.ParallelFor(open.size(), [&](size_t i) {
    const Mark& mark = *open[i].second;
    const std::string place = in_own_folders ? open[i].first->first : FolderOf(open[i].first->first);
    auto& found = open[i].first->second = NamesAt(store_, place, mark, witness);
    if (found) {
      for (std::string& name : *found) name = std::format("{}/{}", place, name);
      std::erase_if(*found, [](const std::string& url) {
        return !IsMark(url) && std::ranges::count(kMarks, NameOf(url), &Mark::folder) == 0;
      });
      found->shrink_to_fit();
    } else if (mark.format == &kDelta && (Holds(intake, Above(place), mark.folder) == true ||
                                          MayReadFromLog(store_, FolderOf(place)))) {
      found = std::vector{delta::LogFileUrl(FolderOf(place), 0)};
    }
  });
  for (const auto& [answer, mark] : open) {
    was_denied_ |= !answer->second;
    has_found_log_late_ |=
        mark->format == &kSparkStream && in_own_folders && answer->second && !answer->second->empty();
  }
  for (const Answer* answer : needed) {
    if (answer->second) marks.insert(answer->second->begin(), answer->second->end());
  }
}

std::optional<bool> ManagedFolders::Holds(const Intake& intake, std::string_view folder,
                                          std::string_view name) const {
  if (!IsS3(folder)) return std::nullopt;
  if (intake.kind == Intake::kGlob && folder == intake.root)
    return std::ranges::binary_search(intake.names_in_root, name);
  const auto answer = answers_.find(std::format("{}/{}", folder, name.front()));
  if (answer == answers_.end() || !answer->second) return std::nullopt;
  return std::ranges::count(*answer->second, name, NameOf) > 0;
}

// Keys for some files of a table are denied its metadata, just as keys for plain files are. Each file is
// judged by itself, so it is no matter how the paths divide them.
void ManagedFolders::RequireNoDeniedMetadata(const std::string& input, const Intake& intake) {
  if (!was_denied_) return;
  static const std::vector<std::regex> kNames = [] {
    std::vector<std::regex> names;
    for (const Telltale& telltale : kTelltales)
      names.emplace_back(telltale.files.begin(), telltale.files.end());
    return names;
  }();
  std::vector<std::pair<const ObjectInfo*, const Telltale*>> suspects;
  const auto metadata_of = [](const ObjectInfo& file, const Telltale& telltale) {
    return std::format("{}/{}", TableAbove(telltale, file.url), telltale.folder);
  };
  for (size_t number = 0; const Telltale& telltale : kTelltales) {
    const std::regex& names = kNames[number++];
    for (const ObjectInfo& file : intake.files) {
      const auto answer = answers_.find(metadata_of(file, telltale));
      const std::string name(NameOf(file.url));
      std::smatch parts;
      if (answer == answers_.end() || answer->second || !std::regex_match(name, parts, names)) continue;
      if (telltale.format != &kDelta || judged_writes_.insert(parts.str(1)).second)
        suspects.emplace_back(&file, &telltale);
    }
  }
  pool_.ParallelFor(suspects.size(), [&](size_t i) {
    const auto [file, telltale] = suspects[i];
    if (telltale->format == &kDelta && !HasWriterOfDeltalake(store_, *file)) return;
    throw Error(
        ErrorKind::kInput,
        std::format("{} seems to take in files of the {} table {}, which can hold old and deleted rows: {} "
                    "looks like one, and the keys may not list {}",
                    input, telltale->format->name, TableAbove(*telltale, file->url), file->url,
                    metadata_of(*file, *telltale)),
        std::format("{}; if it is no such table, let the keys list that folder", telltale->format->hint));
  });
}

void RequireUnmarkedFooter(const DataFile& file, const arrow::Schema& schema) {
  if (file.format() != DataFile::PARQUET || !schema.metadata()) return;
  for (const Mark& mark : kMarks) {
    if (mark.place != Mark::kFooterKey || !schema.metadata()->Contains(mark.name)) continue;
    throw Error(
        ErrorKind::kInput,
        std::format("{} has the footer key {}, so it is of an {} table, and can hold old and deleted rows",
                    file.url(), mark.name, mark.format->name),
        mark.format->hint);
  }
}

std::optional<std::vector<std::string>> NamesUnlessDenied(Store& store, const std::string& folder,
                                                          const std::string& witness,
                                                          const std::string& start) {
  constexpr int kDenials = 5;
  for (int denials = 0; denials < kDenials; ++denials) {
    try {
      // A policy may allow the folder's own prefix, and no longer one.
      return store.ListNamesAnywhere(folder, denials % 2 == 0 ? start : "");
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kInput) throw;
    }
    store.Stat(witness);
  }
  return std::nullopt;
}

}  // namespace nearjoin::table
