#include "delta/strays.h"

#include <algorithm>
#include <ranges>

#include "delta/checkpoint.h"
#include "delta/layout.h"
#include "delta/ownership.h"
#include "delta/protocol.h"
#include "delta/replay.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

constexpr const char* kTableNote = "nearjoinTable";

// Null until a job has committed.
Json TableOf(const State& state) {
  const std::vector<JobTag> tags = JobTags(state);
  if (tags.empty() || !state.metadata.is_object()) return nullptr;
  return {{"id", state.metadata.value("id", "")}, {"firstJob", tags.front().job_id}};
}

// The table that an entry says it is for, or null.
Json TableNamedBy(std::string_view entry) {
  const std::string_view first_line = entry.substr(0, entry.find('\n'));
  if (first_line.find(kTableNote) == std::string_view::npos) return nullptr;
  return ParseJson(first_line).value(Json::json_pointer("/commitInfo") / kTableNote, Json());
}

bool HasJob(const State& state, const std::string& job_id) {
  return std::ranges::count(JobTags(state), job_id, &JobTag::job_id) > 0;
}

bool IsAnother(const Json& table, const State& state) {
  if (!table.is_object() || table.at("id") == state.metadata.value("id", "")) return false;
  // Another tool may have changed the id in an entry that is lost, but not the jobs that came before it.
  return !JobTags(state).empty() && !HasJob(state, table.at("firstJob"));
}

// Whether another tool gave the table its id, in an entry of this log. The first job's tag may have expired
// since.
bool WasReplaced(Store& store, const State& state) {
  bool is_found = false;
  for (int64_t version = state.version; version > 0 && !is_found; --version) {
    const std::string entry = GetEntry(store, state.url, version).value_or("");
    if (entry.find(kTableNote) != std::string::npos) continue;
    ParseActions(entry, [&](const std::string& kind, const Json& fields) {
      is_found |= kind == "metaData" && fields.value("id", "") == state.metadata.value("id", "");
    });
  }
  return is_found;
}

// The table that the log's first result is for. Entries that withdrew jobs may come before it. Null if the
// entries up to `state` do not tell.
Json FirstTable(Store& store, const State& state) {
  State first{.detail = Detail::kMetadata};
  while (first.version < state.version) {
    const auto entry = store.Get(LogFileUrl(state.url, ++first.version));
    if (!entry || IsDamagedEntry(*entry)) break;
    try {
      const auto table = Parsing(state.url, [&]() -> std::optional<Json> {
        // A job's entry ends with its files.
        ParseActions(entry->substr(0, entry->find("\n{\"add\"")),
                     [&](const std::string& kind, Json fields) { first.Apply(kind, std::move(fields)); });
        return IsBlank(first) ? std::nullopt : std::optional(TableOf(first));
      });
      if (table) return *table;
    } catch (const Error&) {
      break;  // The checkpoint stands in for a damaged entry.
    }
  }
  return nullptr;
}

// Whether `state` names a file that exists, or one that does not. One outside the table counts as existing.
bool HasFile(Store& store, const State& state, bool exists) {
  std::map<std::string, std::vector<std::string>> names;  // By folder.
  return std::ranges::any_of(state.files | std::views::keys, [&](const State::Files::key_type& key) {
    if (HasScheme(key.first) || key.first.starts_with('/')) return exists;
    const std::string url = std::format("{}/{}", state.url, key.first);
    const size_t slash = url.rfind('/');
    const auto [folder, is_new] = names.try_emplace(url.substr(0, slash));
    if (is_new) folder->second = store.ListNames(folder->first);
    return std::ranges::binary_search(folder->second, url.substr(slash + 1)) == exists;
  });
}

bool HasParts(Store& store, const State& state, const std::string& job_id) {
  return !store.List(std::format("{}/{}", state.url, DataFolder(job_id))).empty();
}

bool IsOlderThanFirstEntry(Store& store, const State& state, const std::string& url) {
  const auto entry = store.Stat(LogFileUrl(state.url, 0));
  const auto file = store.Stat(url);
  return entry && file && file->modified_ms < entry->modified_ms;
}

// Whether entry 1 may rest on entry 0, which is of another table than `state`.
bool MayFollowFirstEntry(Store& store, const State& state) {
  const std::string url = LogFileUrl(state.url, 1);
  const auto entry = store.Get(url);
  if (!entry) return false;
  return TableNamedBy(*entry).is_null() ? !IsOlderThanFirstEntry(store, state, url) : IsStray(state, *entry);
}

// The jobs of the strays that have become versions since the table's own last job, latest first.
std::vector<JobTag> BuriedStrays(Store& store, const State& state) {
  std::vector<JobTag> strays;
  const std::vector<JobTag> tags = JobTags(state);
  for (const JobTag& tag : tags | std::views::drop(1) | std::views::reverse) {
    if (tag.version == state.version && tag.version != state.checkpoint_version) break;
    const std::string entry = store.Get(LogFileUrl(state.url, tag.version)).value_or("");
    if (!Json::accept(entry.substr(0, entry.find('\n')))) break;  // A checkpoint stands in for it.
    const Json table = TableNamedBy(entry);
    if (table.is_null() || HasJob(state, table.at("firstJob"))) break;
    // A stray may have given the table its id. So may another tool, long before the first job's tag expired.
    if (!IsAnother(table, state)) {
      const Json first = FirstTable(store, state);
      if (first.is_null() || first.at("id") == table.at("id") || !HasJob(state, first.at("firstJob"))) break;
    }
    strays.push_back(tag);
  }
  return strays;
}

// Gives the table back the columns and layout that it had before the stray, unless another tool has set
// others.
void UndoMetadata(Store& store, State& state, int64_t stray_version) {
  Json theirs;
  ParseActions(GetEntry(store, state.url, stray_version).value_or(""),
               [&](const std::string& kind, Json fields) {
                 if (kind == "metaData") theirs = std::move(fields);
               });
  const auto shape_of = [](const Json& metadata) {
    return std::pair(ParseJson(metadata.at("schemaString").get<std::string>()),
                     metadata.at("partitionColumns"));
  };
  if (theirs.is_null() || shape_of(theirs) != shape_of(state.metadata)) return;
  std::optional<State> before;
  try {
    before = ReplayWhatIsThere(store, state.url, Detail::kMetadata, stray_version - 1);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable || !state.is_trimmed) throw;
  }
  if (!before) return;
  for (const char* name : {"schemaString", "partitionColumns"})
    state.metadata[name] = before->metadata.at(name);
  auto properties = before->Properties();
  for (const auto& [name, value] : state.Properties()) {
    if (theirs.at("configuration").value(name, Json()) != value) properties[name] = value;
  }
  state.metadata["configuration"] = properties;
}

// Its files may have been replaced and cleaned up since it was read.
void RequireStillLatest(Store& store, const State& state) {
  const std::string next = LogFileUrl(state.url, state.version + 1);
  if (state.stray_version != state.version + 1 && store.Stat(next)) throw WrittenMeanwhileError(next);
}

Error DroppedTablesError(const std::string& file) {
  return {ErrorKind::kInput, std::format("{} is of a table that was dropped from that folder", file),
          "while no job runs, move that file out of the log, and _last_checkpoint too"};
}

}  // namespace

std::string FormatCommitInfo(const State& state, Json info) {
  if (const Json table = TableOf(state); table.is_object()) info[kTableNote] = table;
  return FormatAction("commitInfo", info);
}

bool IsStray(const State& state, std::string_view entry) {
  return state.metadata.is_object() && IsAnother(TableNamedBy(entry), state);
}

State::Files TakeFilesOfStrays(Store& store, State& state) {
  State::Files taken;
  for (const JobTag& stray : BuriedStrays(store, state)) {
    UndoMetadata(store, state, stray.version);
    const auto is_its = [&](const auto& file) {
      return IsWithin(file.first.first, DataFolder(stray.job_id));
    };
    std::ranges::copy_if(state.files, std::inserter(taken, taken.end()), is_its);
    std::erase_if(state.files, is_its);
  }
  return taken;
}

void RequireOwnCheckpoint(Store& store, const State& state, const UnprovenCheckpoint& checkpoint) {
  if (!TableOf(state).is_object()) return;
  const Json table = FirstTable(store, state);
  if (!IsAnother(table, state) || WasReplaced(store, state)) return;
  const std::string first_job = table.at("firstJob").get<std::string>();
  const bool may_be_trimmed = checkpoint.has_its_entry && !MayFollowFirstEntry(store, state);
  if (may_be_trimmed && !HasParts(store, state, first_job)) return;
  // That job may have been paused before its entry, which is then the later file.
  const State latest = checkpoint.latest();
  if (HasJob(latest, first_job)) return;
  // A restore changes those times. But that job has not ended, and a dropped table would lack its files.
  const bool has_files = HasFile(store, latest, /*exists=*/true);
  // Nor do they matter if the log has gone on from the checkpoint.
  const bool has_gone_on =
      checkpoint.url != checkpoint.oldest_url || JobTags(latest).size() > JobTags(state).size();
  if (may_be_trimmed && (has_gone_on || IsOlderThanFirstEntry(store, state, checkpoint.oldest_url)) &&
      HasMarker(store, state.url, first_job) && has_files && !HasFile(store, latest, /*exists=*/false))
    return;
  RequireStillLatest(store, latest);
  if (!has_files) throw DroppedTablesError(checkpoint.url);
  throw Error(
      ErrorKind::kInput,
      std::format("either {} is of a table that was dropped from that folder, or {} came after the log "
                  "was trimmed",
                  checkpoint.url, LogFileUrl(state.url, 0)),
      std::format("both have rows, so choose while no job runs. To keep the table that job {} began, move "
                  "the second file out of the log. To keep that of job {}, move the first, and "
                  "_last_checkpoint too",
                  JobTags(state).front().job_id, first_job));
}

bool MayBeOnlyLateWrites(Store& store, const State& state) {
  return state.is_trimmed && TableOf(state).is_object() &&
         (state.detail != Detail::kMetadata || !HasParts(store, state, JobTags(state).back().job_id));
}

void RequireSomeFiles(Store& store, const State& state) {
  if (state.files.empty() || HasFile(store, state, /*exists=*/true)) return;
  RequireStillLatest(store, state);
  throw Error(ErrorKind::kInput,
              std::format("{} has a checkpoint, but none of the files that it names", state.url),
              "restore the files. If the table was dropped, or they are lost for good, delete _delta_log");
}

bool AreOnlyLateEntries(Store& store, const std::string& url, const std::set<int64_t>& entries) {
  const State none{.url = url};
  const auto is_late = [&](int64_t version) {
    const std::string entry = GetEntry(store, url, version).value_or("");
    const Json table = TableNamedBy(entry);
    if (!table.is_object() || HasParts(store, none, table.at("firstJob"))) return false;
    State named{.detail = Detail::kFiles, .url = url};
    Advance(named, entry);
    return !HasFile(store, named, /*exists=*/true);
  };
  static const std::set<std::string_view> of_a_first_job = {kLogFolder,   kDataRoot,   kCompanionRoot,
                                                            kStateFolder, kNoticeName, kJobMarkerName};
  return !entries.contains(0) && std::ranges::all_of(entries, is_late) &&
         std::ranges::includes(of_a_first_job, store.ListNames(url)) && !HasUnloggedJob(store, none);
}

bool HasUnloggedJob(Store& store, const State& state) {
  const std::vector<JobTag> tags = JobTags(state);
  const auto is_unlogged = [&](const std::string& job_id) {
    return std::ranges::count(tags, job_id, &JobTag::job_id) == 0 && !HasMarker(store, state.url, job_id) &&
           HasParts(store, state, job_id);
  };
  return std::ranges::any_of(store.ListNames(std::format("{}/{}", state.url, kDataRoot)), is_unlogged);
}

int64_t StepPastStray(Store& store, State state, int64_t now_ms) {
  const int64_t stray = state.stray_version.value();
  if (!CanCheckpoint(state)) throw DroppedTablesError(LogFileUrl(state.url, stray));
  if (stray == state.version + 1) {
    state.version = stray;
    WriteCheckpoint(store, state.url, state);
    return stray;
  }
  // A real entry may still take one of these versions, and the checkpoint must have it.
  const std::string filler = FormatCommitInfo(state, {{"timestamp", now_ms},
                                                      {"operation", "SKIP"},
                                                      {"operationParameters", Json::object()},
                                                      {"engineInfo", "nearjoin"}});
  for (int64_t version = state.version + 1; version < stray; ++version) {
    const std::string url = LogFileUrl(state.url, version);
    // So may another stray, which no entry must follow before its own checkpoint.
    if (!store.PutIfAbsent(url, SealEntry(filler)) &&
        IsStray(state, GetEntry(store, state.url, version).value_or("")))
      return version - 1;
  }
  return stray - 1;
}

}  // namespace nearjoin::delta
