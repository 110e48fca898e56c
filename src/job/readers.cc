#include "job/readers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <functional>
#include <regex>

#include "delta/layout.h"
#include "job/opening.h"
#include "plan/folders.h"
#include "plan/steps.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// The notes have no folder of their own, which its maker could close to the table's owner.
std::string FolderOfNotes(const std::string& table_url) { return table_url + "/" + delta::kCompanionRoot; }

// All that their names tell.
std::vector<ReadingNote> NameNotes(Store& store, const std::string& table_url) {
  static const std::regex kName(R"(\.version-(\d{1,18})-read-by-(.+))");
  std::vector<ReadingNote> notes;
  for (const std::string& name : store.ListNames(FolderOfNotes(table_url))) {
    if (std::smatch words; std::regex_match(name, words, kName))
      notes.push_back({{.url = FolderOfNotes(table_url) + "/" + name}, std::stoll(words[1]), words[2], {}});
  }
  return notes;
}

// Throws a passing fault if it may do so later: once its share is mounted, or its owner has made the folder.
bool TakesNotes(Store& store, const std::string& table_url) {
  const std::vector<std::string> names = store.ListNames(table_url);
  const auto has = [&](const char* name) { return std::ranges::count(names, name) > 0; };
  if (has(delta::kCompanionRoot)) return true;
  const bool is_ours = has(delta::kNoticeName) || has(delta::kStateFolder);
  if (names.empty() || (is_ours && !IsS3(table_url)))
    throw Error(ErrorKind::kUnavailable, std::format("{} is not there", FolderOfNotes(table_url)));
  return is_ours;
}

void TryForEach(const Plan& plan, const std::vector<VersionRead>& tables,
                const std::function<void(const VersionRead&)>& change) {
  std::optional<Error> fault;
  for (const VersionRead& table : tables) {
    try {
      change(table);
    } catch (const Error& error) {
      spdlog::debug("cannot change the note of job {} in {}: {}", plan.job_id(), table.table_url,
                    error.what());
      if (error.kind() == ErrorKind::kUnavailable) fault = error;
    }
  }
  if (fault) throw Error(*fault);
}

}  // namespace

std::vector<VersionRead> VersionsRead(const Plan& plan) {
  std::vector<VersionRead> versions;
  for (const Snapshot* table : {&plan.queries(), &plan.base(), &plan.exclusions()}) {
    if (table->has_table_version() && table->table_format() == DELTA)
      versions.push_back({table->spec().url(), table->table_version(), !table->spec().has_version()});
  }
  if (const IndexInput* index = IndexWithLists(plan))
    versions.push_back({plan.spec().index(), index->table().table_version(), true});
  if (const auto version = IndexVersionToOpen(plan))
    versions.push_back({plan.spec().index(), *version, true});
  if (plan.spec().kind() == JobSpec::INDEX && plan.pinned_version() >= 0)
    versions.push_back({plan.spec().out(), plan.pinned_version()});
  return versions;
}

bool MayLeaveNotes(const Plan& plan) {
  return plan.state_url() != LocalStateUrl(plan.spec()) &&
         (!plan.spec().index().empty() || !VersionsRead(plan).empty());
}

bool WriteReadingNotes(Store& store, const Plan& plan) {
  bool are_in_time = true;
  TryForEach(plan, VersionsRead(plan), [&](const VersionRead& read) {
    if (!TakesNotes(store, read.table_url)) return;
    store.Put(
        std::format("{}/.version-{}-read-by-{}", FolderOfNotes(read.table_url), read.version, JobRunOf(plan)),
        RecordsName::Read(store, plan.state_url()).ToString());
    // A clean-up reads the log before the notes.
    if (read.was_latest && store.Stat(delta::LogFileUrl(read.table_url, read.version + 1)))
      are_in_time = false;
  });
  return are_in_time;
}

void DeleteReadingNotes(Store& store, const Plan& plan) {
  std::vector<VersionRead> tables = VersionsRead(plan);
  // A later plan may have found no use for the index.
  if (!plan.spec().index().empty() &&
      std::ranges::count(tables, plan.spec().index(), &VersionRead::table_url) == 0)
    tables.push_back({plan.spec().index()});
  TryForEach(plan, tables, [&](const VersionRead& read) {
    for (const ReadingNote& note : NameNotes(store, read.table_url)) {
      if (note.run_id == JobRunOf(plan)) store.Delete(note.file.url);
    }
  });
}

std::vector<ReadingNote> ListReadingNotes(Store& store, const std::string& table_url) {
  std::vector<ReadingNote> notes;
  for (ReadingNote& note : NameNotes(store, table_url)) {
    try {
      const auto file = store.Stat(note.file.url);
      if (!file) continue;
      note.file = *file;
      note.records = RecordsName::Parse(store.Get(file->url).value_or(""));
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
    }
    notes.push_back(std::move(note));
  }
  return notes;
}

}  // namespace nearjoin
