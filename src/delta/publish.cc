#include "delta/publish.h"

#include <arrow/type.h>
#include <arrow/util/string.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <regex>
#include <set>

#include "base/arithmetic.h"
#include "delta/checkpoint.h"
#include "delta/deletion_vector.h"
#include "delta/doomed.h"
#include "delta/ownership.h"
#include "delta/protocol.h"
#include "delta/replay.h"
#include "delta/retyping.h"
#include "delta/schema.h"
#include "delta/strays.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

// A checkpoint is due after this many versions, or this much log.
constexpr int64_t kCheckpointVersions = 10;
constexpr uint64_t kCheckpointBytes = 4 * kMiB;
// Twice Delta's default retention, so that a weekly vacuum that reads only the log sees each tombstone
// expire.
constexpr int64_t kTombstoneMs = int64_t{14} * 24 * 3600 * 1000;

// Marks a file that a job's entry adds, and that has none of the job's rows.
constexpr const char* kCopyTag = "nearjoinCopy";

constexpr std::string_view kNotice =
    "This folder is a Delta table that nearjoin writes. Its files hold several versions of the result,\n"
    "so read it with a Delta reader, such as polars.read_delta(path) or deltalake.DeltaTable(path).\n";

// Anyone may have a folder with the data root's name. A job writes there after the notice and its marker, but
// goes on for a moment if the output is deleted. Its run id, which ends in a nonce, then tells whose the
// folder is.
bool HoldsOnlyParts(Store& store, const std::string& url) {
  if (store.Stat(std::format("{}/{}", url, kNoticeName))) return true;
  static const std::regex part(R"((.+-)?[0-9a-f]{16}/.+\.pq)");
  const std::string data = std::format("{}/{}", url, kDataRoot);
  const auto is_part = [&](const ObjectInfo& file) {
    return std::regex_match(file.url.substr(data.size() + 1), part);
  };
  const std::vector<std::string> with_parts = store.ListNames(data);
  if (std::ranges::includes(store.ListNames(std::format("{}/{}", url, kCompanionRoot)), with_parts))
    return true;
  const std::vector<ObjectInfo> files = store.List(data);
  return !files.empty() && std::ranges::all_of(files, is_part);
}

// The name of something in `url` that no unfinished first job would have left there.
std::optional<std::string> FindStranger(Store& store, const std::string& url) {
  for (const std::string& name : store.ListNames(url)) {
    const std::string path = std::format("{}/{}", url, name);
    if (name == kNoticeName || name == kJobMarkerName) continue;
    // A versioned bucket may list a folder whose objects are all deleted.
    if (IsS3(url) && !store.Stat(path) && store.List(path).empty()) continue;
    if (name == kDataRoot && !store.Stat(path) && HoldsOnlyParts(store, url)) continue;
    if ((name != kCompanionRoot && name != kStateFolder && name != kLogFolder) || store.Stat(path))
      return name;
    if (name == kStateFolder) continue;
    // The log has been read, and gave no table. So these are late writes of a dropped one.
    static const std::regex late_entry(R"((?!0{20})\d{20}\.json)");
    for (const std::string& inner : store.ListNames(path)) {
      if (name == kLogFolder && std::regex_match(inner, late_entry)) continue;
      if (IsReadingNote(std::format("/{}/{}", name, inner))) continue;
      if (name == kLogFolder || store.Stat(std::format("{}/{}", path, inner)))
        return std::format("{}/{}", name, inner);
    }
  }
  return std::nullopt;
}

PinnedOutput Describe(const State& state) {
  PinnedOutput output{.version = state.version};
  if (IsBlank(state)) return output;
  output.schema = state.metadata.at("schemaString");
  output.is_index = state.Properties().contains(kCompanionsProperty);
  if (!IsPartitionedLayout(state.Properties()[kLayoutProperty])) return output;
  for (const Json& column : state.metadata.at("partitionColumns"))
    output.partition_key += (output.partition_key.empty() ? "" : ", ") + column.get<std::string>();
  return output;
}

bool IsPartitioned(const Publication& publication) { return !publication.partition_key.empty(); }

std::string NextSchema(const std::string& url, const State& state, const Publication& publication) {
  const std::string schema = Describe(state).schema;
  if (!IsPartitioned(publication)) return ReplaceColumns(schema, *publication.schema);
  const std::string joined = AddColumns(schema, *publication.schema,
                                        {.has_files = !publication.files.empty(),
                                         .units = publication.units,
                                         .source_columns = publication.source_columns},
                                        url);
  return AddColumns(joined, arrow::Schema({arrow::field(publication.partition_key, arrow::utf8())}), {}, url);
}

Json PartitionValues(const Publication& publication) {
  Json values = Json::object();
  if (IsPartitioned(publication)) values[publication.partition_key] = publication.partition_value;
  return values;
}

bool Replaces(const Publication& publication, const Json& add) {
  return !IsPartitioned(publication) || add.at("partitionValues") == PartitionValues(publication);
}

bool ReplacesRows(const State& state, const Publication& publication) {
  return std::ranges::any_of(state.files | std::views::values, [&](const Json& add) {
    return Replaces(publication, add) && ParseJson(add.value("stats", "{}")).value("numRecords", Json()) != 0;
  });
}

bool HidesRows(const Publication& publication) {
  return std::ranges::any_of(publication.files,
                             [](const NewFile& file) { return !file.deletion_vector.empty(); });
}

Json NextMetadata(const std::string& url, const State& state, const Publication& publication) {
  Json metadata = state.metadata;
  std::map<std::string, std::string> properties = publication.properties;
  properties[kLayoutProperty] = IsPartitioned(publication) ? kPartitionedLayout : kPlainLayout;
  if (state.version < 0) {
    metadata = FirstMetadata(url, publication.job_id, publication.now_ms);
  } else {
    for (const auto& property : state.Properties()) {
      if (!property.first.starts_with("nearjoin.")) properties.insert(property);
    }
  }
  metadata["schemaString"] = NextSchema(url, state, publication);
  metadata["partitionColumns"] = Json::array();
  if (IsPartitioned(publication)) metadata["partitionColumns"].push_back(publication.partition_key);
  metadata["configuration"] = properties;
  return metadata;
}

Json CommitInfo(const State& state, const Publication& publication) {
  Json info = {{"timestamp", publication.now_ms},
               {"operation", "WRITE"},
               {"operationParameters", {{"mode", "Overwrite"}}},
               {"isBlindAppend", false},
               {"engineInfo", "nearjoin"},
               {"nearjoinJobId", publication.job_id}};
  if (state.version >= 0) info["readVersion"] = state.version;
  if (IsPartitioned(publication)) {
    info["operationParameters"]["predicate"] =
        std::format("{} = '{}'", publication.partition_key, publication.partition_value);
  }
  for (const auto& [name, json] : publication.notes) info[name] = Json::parse(json);
  return info;
}

Json AddAction(const NewFile& file, const Publication& publication) {
  Json stats = file.stats.empty() ? Json::object() : Json::parse(file.stats);
  Json add = {{"path", EncodePath(file.path)},
              {"partitionValues", PartitionValues(publication)},
              {"size", file.size},
              {"modificationTime", publication.now_ms},
              {"dataChange", true}};
  stats["numRecords"] = file.rows;
  if (!file.deletion_vector.empty()) {
    add["deletionVector"] = Json::parse(file.deletion_vector);
    stats["numRecords"] = file.rows + Count(add["deletionVector"].at("cardinality"));
    stats["tightBounds"] = false;
  }
  add["stats"] = stats.dump();
  NoteUntyped(add, *publication.schema);
  return add;
}

// The copy has the file's rows in their order, so it keeps any deletion vector. It counts as a change of data
// all the same, since the actions of one entry must agree on that.
std::string ReplacingActions(const Json& add, const NewFile& copy, int64_t now_ms) {
  Json replacement = add;
  replacement.update({{"path", EncodePath(copy.path)},
                      {"size", copy.size},
                      {"modificationTime", now_ms},
                      {"dataChange", true},
                      {"stats", Json{{"numRecords", copy.rows}}.dump()}});
  replacement["tags"][kCopyTag] = "true";
  return FormatAction("remove", RemoveAction(add, now_ms)) + FormatAction("add", replacement);
}

// With any deletion vector.
bool IsLive(const State& state, const NewFile& file) {
  const auto found = state.files.lower_bound({file.path, ""});
  return found != state.files.end() && found->first.first == file.path;
}

// The log entry that turns `state` into the publication.
std::string NextEntry(const std::string& url, const State& state, const Json& logged_metadata,
                      const Publication& publication) {
  std::string entry = FormatCommitInfo(state, CommitInfo(state, publication));

  Json protocol = state.version < 0 ? PlainProtocol() : state.protocol;
  if (HasZonelessTimestamp(publication.schema->fields())) protocol = WithFeature(protocol, "timestampNtz");
  if (HidesRows(publication) || publication.properties.contains(kDeletionVectorsProperty))
    protocol = WithFeature(protocol, "deletionVectors");
  protocol = GuardingHiddenRows(std::move(protocol), HidesRows(publication));
  if (protocol != state.protocol) entry += FormatAction("protocol", protocol);
  const Json metadata = NextMetadata(url, state, publication);
  if (metadata != logged_metadata) entry += FormatAction("metaData", metadata);
  const int64_t turn = std::max(publication.submitted_us, publication.raised_us);
  entry += FormatAction(
      "txn", FormatTag({publication.job_id, turn, state.version + 1, publication.partition_value}));

  // A file whose deletion vector is new is removed, and added again.
  std::set<std::string> paths;
  std::set<State::Files::key_type> unchanged;
  std::string adds;
  for (const NewFile& file : publication.files) {
    Require(paths.insert(file.path).second, "each file to be published once");
    if (file.deletion_vector.empty() && state.files.contains({file.path, ""})) {
      unchanged.insert({file.path, ""});
    } else {
      adds += FormatAction("add", AddAction(file, publication));
    }
  }
  for (const auto& [key, add] : state.files) {
    if (!unchanged.contains(key) && Replaces(publication, add))
      entry += FormatAction("remove", RemoveAction(add, publication.now_ms));
  }
  return entry + adds;
}

// Files of the pinned version that the job keeps, and that a version since then has dropped.
std::vector<std::string> RevivedFiles(const State& state, const Publication& publication) {
  std::vector<std::string> revived;
  if (publication.pinned_version < 0 || state.version <= publication.pinned_version) return revived;
  const std::string own_folder = DataFolder(publication.job_id);
  for (const NewFile& file : publication.files) {
    if (!IsWithin(file.path, own_folder) && !IsLive(state, file)) revived.push_back(file.path);
  }
  return revived;
}

// A vacuum that lists the table finds older files without them.
void DropOldTombstones(State& state, int64_t now_ms) {
  if (state.Properties().contains("delta.deletedFileRetentionDuration")) return;
  std::erase_if(state.tombstones, [&](const auto& tombstone) {
    return tombstone.second.value("deletionTimestamp", now_ms) < now_ms - kTombstoneMs;
  });
}

// No vacuum sees a companion, so a tombstone that stands only for a live file's earlier vector is of no use.
void DropTombstonesOfVectors(State& state) {
  std::erase_if(state.tombstones, [&](const auto& tombstone) {
    const Json vector = tombstone.second.value("deletionVector", Json());
    return vector.is_object() && IsWithin(vector.value("pathOrInlineDv", ""), kCompanionRoot) &&
           IsLive(state, {.path = tombstone.first.first});
  });
}

// Another tool's checkpoint may hold statistics in a column's earlier type, on which that tool's next one
// fails.
bool ChangesATypeOf(const State& state, const std::string& schema) {
  if (state.checkpoint_version < 0) return false;
  const auto before = ParseSchema(state.metadata.at("schemaString"));
  const auto after = ParseSchema(schema);
  return std::ranges::any_of(before->fields(), [&](const auto& column) {
    const auto next = after->GetFieldByName(column->name());
    return next && !next->type()->Equals(column->type());
  });
}

// The commit stands whatever happens here, and the next one tries again.
void CheckpointIfDue(Store& store, const std::string& url, State& state, const std::string& entry,
                     int64_t now_ms, bool is_wanted) {
  const bool is_due =
      is_wanted ||
      state.version + 1 - std::max<int64_t>(state.checkpoint_version, 0) >= kCheckpointVersions ||
      state.bytes_since_checkpoint + entry.size() >= kCheckpointBytes;
  if (!is_due) return;
  try {
    Parsing(url, [&] {
      Advance(state, entry);
      DropOldTombstones(state, now_ms);
      DropTombstonesOfVectors(state);
      if (CanCheckpoint(state)) WriteCheckpoint(store, url, state);
    });
  } catch (const Error& error) {
    spdlog::warn("no checkpoint was written for {}: {}", url, error.what());
  }
}

// An entry's writer may have died before it was durable, or whole on every drive. A refused put-if-absent of
// the same bytes ensures both.
void SecureEntry(Store& store, const std::string& url, const State& state, int64_t version) {
  if (version <= state.checkpoint_version) return;
  if (const auto entry = GetListedEntry(store, url, version))
    store.PutIfAbsent(LogFileUrl(url, version), *entry);
}

// The next version must not rest on half an entry. A job that has ended has no marker left.
void SecureLastEntry(Store& store, const std::string& url, const State& state) {
  const std::vector<JobTag> tags = JobTags(state);
  if (tags.empty() || tags.back().version != state.version) return;
  if (HasMarker(store, url, tags.back().job_id)) SecureEntry(store, url, state, state.version);
}

// Once a checkpoint has let others remove an entry, its name is free again, but no reader looks there. And
// only a first entry makes strays of those that were there before it.
bool NeedsSecondLook(Store& store, const std::string& url, int64_t version) {
  return std::ranges::any_of(
      store.ListNames(std::format("{}/{}", url, kLogFolder)), [&](const std::string& name) {
        if (version == 0 && name.ends_with(".json") && name >= std::format("{:020}", 1)) return true;
        return name.find(".checkpoint.") != std::string::npos && name >= std::format("{:020}", version);
      });
}

// Keys for FOLDER/* may not look at the key FOLDER. In a bucket, no table could harm an object of that name.
bool IsKnownAsFile(Store& store, const std::string& url) {
  try {
    return store.Stat(url).has_value();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput || !IsS3(url)) throw;
    return false;
  }
}

}  // namespace

void RequireNoRestore(Store& store, const std::string& url) {
  if (const std::string mark = std::format("{}/{}", url, kRestoreMark); store.Stat(mark)) {
    throw Error(ErrorKind::kUsage, std::format("{} is being restored", url),
                std::format("finish the restore, whose last step deletes {}", mark));
  }
}

PinnedOutput PinOutput(Store& store, const std::string& url, Pool* pool) {
  // Before the log is read, which is whole once the mark has gone.
  RequireNoRestore(store, url);
  return Parsing(url, [&] {
    auto state = Replay(store, url, Detail::kMetadata, {}, pool);
    if (!state) {
      if (IsKnownAsFile(store, url)) {
        throw Error(ErrorKind::kUsage, std::format("{} is a file, but the output is a Delta table", url),
                    "name a new or empty folder");
      }
      const auto stranger = FindStranger(store, url);
      if (!stranger) return PinnedOutput();
      // A first commit since the look at the log is no stranger.
      state = Replay(store, url, Detail::kMetadata, {}, pool);
      if (!state) {
        throw Error(ErrorKind::kUsage,
                    std::format("{} holds '{}', which nearjoin did not write", url, *stranger),
                    "name a new or empty folder, or the output of an earlier job");
      }
    }
    TakeFilesOfStrays(store, *state);
    RequireOurs(*state, url);
    PinnedOutput output = Describe(*state);
    for (const JobTag& tag : JobTags(*state)) {
      output.submitted_us[tag.partition_value] = tag.submitted_us;
      output.versions[tag.partition_value] = tag.version;
    }
    return output;
  });
}

void RequireFits(const PinnedOutput& output, const std::string& url, const Publication& publication) {
  const std::string& key = publication.partition_key;
  for (const auto& field : publication.schema->fields()) {
    if (!arrow::internal::AsciiEqualsCaseInsensitive(field->name(), key)) continue;
    throw Error(ErrorKind::kUsage, std::format("the result already has a column named '{}'", field->name()),
                "give --partition another key");
  }
  if (output.schema.empty()) return;
  if (output.partition_key.empty() && IsPartitioned(publication)) {
    throw Error(ErrorKind::kUsage, std::format("{} has no partitions", url),
                "name a new folder as --out, or leave out --partition to replace all of its rows");
  }
  if (output.partition_key != key) {
    throw Error(
        ErrorKind::kUsage, std::format("{} is partitioned by {}", url, output.partition_key),
        std::format("give --partition {}=VALUE, or name a new folder as --out", output.partition_key));
  }
  RequireNoRules(output.schema, url);
  if (IsPartitioned(publication))
    AddColumns(output.schema, *publication.schema, {.units = publication.units}, url);
}

void PutNotice(Store& store, const std::string& url) {
  store.Put(std::format("{}/{}", url, kNoticeName), kNotice);
}

bool WouldReplaceRows(Store& store, const std::string& url, const Publication& publication) {
  return Parsing(url, [&] {
    return ReplacesRows(Replay(store, url, Detail::kEverything).value_or(State()), publication);
  });
}

std::optional<int64_t> FindPublished(Store& store, const std::string& url, const Publication& publication) {
  return Parsing(url, [&] {
    const State state = Replay(store, url, Detail::kMetadata).value_or(State());
    const auto version = StandingOf(state, publication).version;
    if (version) SecureEntry(store, url, state, *version);
    return version;
  });
}

Standing StandingOf(const State& state, const Publication& job) {
  Standing standing{.is_voided = state.transactions.contains(UndoingOf(job.job_id)),
                    .is_behind = state.version < job.pinned_version};
  for (const JobTag& tag : JobTags(state)) {
    // Early releases gave each use of an id the same name.
    if (tag.job_id == job.job_id &&
        (tag.version > job.pinned_version || tag.submitted_us == job.submitted_us))
      return {.version = tag.version};
    if (tag.partition_value != job.partition_value) continue;
    // Up to the pinned version only the last tag counts, which has passed any turns of a wrong clock.
    if (tag.version <= job.pinned_version) standing.is_superseded = false;
    standing.is_superseded |=
        tag.submitted_us > job.submitted_us && tag.version > job.turn_version.value_or(job.pinned_version);
  }
  return standing;
}

Publisher::Publisher(Store& store, std::string url, Publication job, Pool* pool)
    : store_(store), url_(std::move(url)), job_(std::move(job)), pool_(pool) {}

Publisher::~Publisher() = default;

Standing Publisher::Read() {
  return Parsing(url_, [&] {
    for (entry_.clear();;) {
      state_ = Replay(store_, url_, Detail::kEverything, {}, pool_).value_or(State());
      if (state_.version < taken_) {
        throw Error(ErrorKind::kUnavailable,
                    std::format("the log of {} does not show version {} yet", url_, taken_), "try again");
      }
      const Standing standing = StandingOf(state_, job_);
      if (standing.is_voided)
        SecureEntry(store_, url_, state_,
                    Count(state_.transactions.at(UndoingOf(job_.job_id)).at("version")));
      if (standing.version) SecureEntry(store_, url_, state_, *standing.version);
      // Other readers cannot open the table until its log has gone past any stray.
      if (!standing.version || !state_.stray_version || !CanCheckpoint(state_)) return standing;
      taken_ = StepPastStray(store_, state_, job_.now_ms);
    }
  });
}

bool Publisher::StepsPastStray(int64_t now_ms) {
  if (state_.version >= 0) RequireOurs(state_, url_);
  if (!state_.stray_version) return false;
  SecureLastEntry(store_, url_, state_);
  taken_ = StepPastStray(store_, state_, now_ms);
  return true;
}

bool Publisher::Stage(const Publication& publication) {
  if (!retyping_) retyping_ = std::make_unique<Retyping>(store_, url_, job_ = publication);
  return Parsing(url_, [&] { return (!entry_.empty() || Build()) && retyping_->StillHasCopies(); });
}

bool Publisher::Build() {
  const Json logged_metadata = state_.metadata;
  const State::Files foreign = state_.stray_version ? State::Files() : TakeFilesOfStrays(store_, state_);
  if (job_.before_replacing) job_.before_replacing(Describe(state_));
  if (StepsPastStray(job_.now_ms)) return false;
  if (job_.refusal_to_replace && ReplacesRows(state_, job_)) throw Error(*job_.refusal_to_replace);
  const Publication fitted = retyping_->Fitted(Describe(state_));
  SecureRevival(store_, url_, job_.job_id, RevivedFiles(state_, job_));
  std::string entry = NextEntry(url_, state_, logged_metadata, fitted);
  for (const Json& add : foreign | std::views::values)
    entry += FormatAction("remove", RemoveAction(add, job_.now_ms));
  const std::string schema = NextSchema(url_, state_, fitted);
  // New deletion vectors make an entry several times as large as a checkpoint.
  wants_checkpoint_ = ChangesATypeOf(state_, schema) || HidesRows(job_);
  try {
    for (const auto& [key, copy] : retyping_->WithoutStandIns(state_, schema))
      entry += ReplacingActions(state_.files.at(key), copy, job_.now_ms);
  } catch (const Error& error) {
    // A later version may have dropped the file to copy, which a clean-up may then delete.
    if (error.kind() != ErrorKind::kInput || !store_.Stat(LogFileUrl(url_, state_.version + 1))) throw;
    taken_ = state_.version + 1;
    return false;
  }
  PutNotice(store_, url_);
  entry_ = std::move(entry);
  return true;
}

void Publisher::RequireWritableLog() const {
  if (state_.version < 0) return store_.StartUpload(LogFileUrl(url_, 0))->Check();
  if (const auto entry = GetListedEntry(store_, url_, state_.version))
    store_.PutIfAbsent(LogFileUrl(url_, state_.version), *entry);
}

std::optional<int64_t> Publisher::Publish() {
  Require(!entry_.empty(), "an entry to be staged");
  Parsing(url_, [&] { SecureLastEntry(store_, url_, state_); });
  taken_ = state_.version + 1;
  const std::string entry = std::exchange(entry_, {});
  if (!store_.PutIfAbsent(LogFileUrl(url_, taken_), SealEntry(entry)) ||
      NeedsSecondLook(store_, url_, taken_))
    return std::nullopt;
  CheckpointIfDue(store_, url_, state_, entry, job_.now_ms, wants_checkpoint_);
  return taken_;
}

void Publisher::Void(int64_t now_ms) {
  Parsing(url_, [&] {
    if (StepsPastStray(now_ms)) return;
    SecureLastEntry(store_, url_, state_);
    taken_ = state_.version + 1;
    std::string entry = FormatCommitInfo(state_, {{"timestamp", now_ms},
                                                  {"operation", "WITHDRAW"},
                                                  {"operationParameters", {{"job", job_.job_id}}},
                                                  {"engineInfo", "nearjoin"}});
    if (taken_ == 0) {
      entry += FormatAction("protocol", PlainProtocol()) +
               FormatAction("metaData", FirstMetadata(url_, job_.job_id, now_ms));
    }
    entry += FormatAction("txn", LastingTransaction(UndoingOf(job_.job_id), taken_));
    store_.PutIfAbsent(LogFileUrl(url_, taken_), SealEntry(entry));
  });
}

}  // namespace nearjoin::delta
