#include "delta/replay.h"

#include <charconv>
#include <deque>
#include <ranges>
#include <set>

#include "delta/checkpoint.h"
#include "delta/layout.h"
#include "delta/ownership.h"
#include "delta/strays.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

constexpr size_t kVersionDigits = 20;
constexpr size_t kPartDigits = 10;

// Takes exactly `digits` digits from the front of `text`, and the dot after them.
std::optional<int64_t> TakeNumber(std::string_view& text, size_t digits) {
  int64_t number = 0;
  if (text.size() <= digits || text[digits] != '.' || text[0] == '-') return std::nullopt;
  const std::string_view front = text.substr(0, digits);
  const auto [end, error] = std::from_chars(front.data(), front.data() + front.size(), number);
  if (error != std::errc() || end != front.data() + front.size()) return std::nullopt;
  text.remove_prefix(digits + 1);
  return number;
}

// What the names in a log folder tell. _last_checkpoint is only a hint, which a full listing makes needless.
class LogFiles {
 public:
  explicit LogFiles(const std::vector<std::string>& names) {
    for (const std::string& name : names) Add(name);
  }

  int64_t latest() const {
    return std::max(entries.empty() ? -1 : *entries.rbegin(),
                    checkpoints.empty() ? -1 : checkpoints.rbegin()->first);
  }

  std::set<int64_t> entries;
  std::map<int64_t, std::vector<std::string>> checkpoints;  // The files of one whole checkpoint a version.

 private:
  void Add(const std::string& name) {
    constexpr std::string_view kCheckpoint = "checkpoint.";
    constexpr size_t kUuidLength = 36;
    std::string_view rest = name;
    const auto version = TakeNumber(rest, kVersionDigits);
    if (!version) return;
    if (rest == "json") entries.insert(*version);
    if (!rest.starts_with(kCheckpoint)) return;
    rest.remove_prefix(kCheckpoint.size());

    const std::string_view after_uuid = rest.substr(std::min(rest.size(), kUuidLength));
    if (rest == "parquet" || after_uuid == ".json" || after_uuid == ".parquet")
      checkpoints[*version] = {name};

    const auto part = TakeNumber(rest, kPartDigits);
    const auto parts = TakeNumber(rest, kPartDigits);
    if (!part || !parts || rest != "parquet" || *part < 1 || *part > *parts) return;
    std::vector<std::string>& found = partial_[{*version, *parts}];
    found.push_back(name);
    if (std::ssize(found) == *parts) checkpoints[*version] = found;
  }

  // A writer may die between parts, and another may then write a different number of them.
  std::map<std::pair<int64_t, int64_t>, std::vector<std::string>> partial_;
};

Error CleanedMeanwhileError(const std::string& file) {
  return {ErrorKind::kUnavailable, std::format("{} was removed while the log was being read", file),
          "try again"};
}

void LoadCheckpoint(Store& store, const std::string& log, const std::vector<std::string>& names,
                    State& state) {
  const auto read = [&](const std::string& url, const ActionSink& sink) {
    const auto object = store.Stat(url);
    if (object) ReadCheckpoint(store, *object, state.detail, sink);
    return object.has_value();
  };
  std::vector<std::string> sidecars;
  const ActionSink apply = [&](const std::string& kind, Json fields) {
    state.Apply(kind, std::move(fields));
  };
  const ActionSink apply_or_follow = [&](const std::string& kind, Json fields) {
    if (kind == "sidecar") sidecars.push_back(ResolvePath(log + "/_sidecars", fields.at("path")));
    apply(kind, std::move(fields));
  };
  for (const std::string& name : names) {
    const std::string url = std::format("{}/{}", log, name);
    if (!read(url, apply_or_follow)) throw CleanedMeanwhileError(url);
  }
  if (state.detail == Detail::kMetadata) return;
  for (const std::string& url : sidecars) {
    if (!read(url, apply)) throw std::domain_error(std::format("{} is missing", url));
  }
}

// The entries from `first` on, as many as the pool can fetch at once, but none past `last`.
std::deque<std::optional<std::string>> FetchEntries(Store& store, const std::string& url, int64_t first,
                                                    int64_t last, Pool* pool) {
  if (pool == nullptr) return {GetEntry(store, url, first)};
  std::deque<std::optional<std::string>> entries(std::min<size_t>(pool->width(), last - first + 1));
  pool->ParallelFor(entries.size(), [&](size_t i) { entries[i] = GetEntry(store, url, first + i); });
  return entries;
}

// The first of the entries after `state`, if they are all strays. Any other may rest on one, or on a lost
// entry.
std::optional<int64_t> FirstStray(Store& store, const State& state, const LogFiles& listing) {
  const std::ranges::subrange later(listing.entries.upper_bound(state.version), listing.entries.end());
  const auto is_stray = [&](int64_t version) {
    return IsStray(state, GetEntry(store, state.url, version).value_or(""));
  };
  return !later.empty() && std::ranges::all_of(later, is_stray) ? std::optional(later.front()) : std::nullopt;
}

// A job that replaces all rows mends a table without its files. So does a refresh, which first reads the
// index.
bool NeedsItsFiles(const State& state) {
  auto properties = state.Properties();
  return IsPartitionedLayout(properties[kLayoutProperty]) ||
         (state.detail == Detail::kFiles && !properties.contains(kCompanionsProperty));
}

Error MissingVersionError(const std::string& url, int64_t version, const LogFiles& listing) {
  const bool from_start = listing.entries.contains(0) || listing.checkpoints.empty();
  return {ErrorKind::kInput, std::format("the Delta table {} has no version {}", url, version),
          std::format("its log holds versions {} to {}", from_start ? 0 : listing.checkpoints.begin()->first,
                      listing.latest())};
}

std::optional<State> ReplayLog(Store& store, const std::string& url, Detail detail,
                               std::optional<int64_t> version, Pool* pool, bool proves_checkpoint,
                               ListingRoom* room = nullptr) {
  const std::string log = std::format("{}/{}", url, kLogFolder);
  const LogFiles listing(store.ListNames(log));
  if (listing.latest() < 0) return std::nullopt;
  if (!version && listing.checkpoints.empty() && AreOnlyLateEntries(store, url, listing.entries))
    return std::nullopt;
  const int64_t target = version.value_or(listing.latest());
  if (target < 0 || target > listing.latest()) throw MissingVersionError(url, target, listing);

  State state{.detail = detail, .url = url, .room = room};
  if (auto checkpoint = listing.checkpoints.upper_bound(target); checkpoint != listing.checkpoints.begin()) {
    --checkpoint;
    LoadCheckpoint(store, log, checkpoint->second, state);
    state.version = state.checkpoint_version = checkpoint->first;
    state.is_trimmed =
        std::distance(listing.entries.begin(), listing.entries.upper_bound(state.version)) <= state.version;
    const auto latest = [&] {
      return ReplayLog(store, url, Detail::kFiles, {}, pool, /*proves_checkpoint=*/false).value_or(State());
    };
    if (proves_checkpoint && listing.entries.contains(0)) {
      RequireOwnCheckpoint(store, state,
                           {.url = log + "/" + checkpoint->second.front(),
                            .has_its_entry = listing.entries.contains(state.version),
                            .oldest_url = log + "/" + listing.checkpoints.begin()->second.front(),
                            .latest = latest});
    }
  }
  // Entries are fetched by name, as a listing made during two commits can show the second alone.
  for (std::deque<std::optional<std::string>> fetched; state.version < target; fetched.pop_front()) {
    if (fetched.empty()) fetched = FetchEntries(store, url, state.version + 1, target, pool);
    const std::string entry_url = LogFileUrl(url, state.version + 1);
    if (!fetched.front() && listing.entries.contains(state.version + 1))
      fetched.front() = GetListedEntry(store, url, state.version + 1);
    const std::optional<std::string>& entry = fetched.front();
    if (!version && (!entry || IsStray(state, *entry)))
      state.stray_version = FirstStray(store, state, listing);
    if (state.stray_version) break;
    if (entry) {
      Advance(state, *entry);
    } else if (listing.entries.contains(state.version + 1) && !listing.checkpoints.empty()) {
      throw CleanedMeanwhileError(entry_url);
    } else if (target < listing.latest()) {
      throw MissingVersionError(url, target, listing);
    } else {
      throw DamagedError(url, std::format("{} is missing", entry_url));
    }
  }
  if (!state.protocol.is_object() || !state.metadata.is_object()) {
    throw DamagedError(url, "its log has no protocol or no metadata");
  }
  return state;
}

}  // namespace

std::map<int64_t, ObjectInfo> ListEntries(Store& store, const std::string& url) {
  const std::string log = std::format("{}/{}", url, kLogFolder);
  std::map<int64_t, ObjectInfo> entries;
  for (const ObjectInfo& file : store.List(log)) {
    std::string_view name = std::string_view(file.url).substr(log.size() + 1);
    if (const auto version = TakeNumber(name, kVersionDigits); version && name == "json")
      entries[*version] = file;
  }
  return entries;
}

// A put that was cut short can leave MinIO with an object on one drive of two. It is listed, and blocks other
// puts, but only a read that hears from that drive first finds it.
std::optional<std::string> GetListedEntry(Store& store, const std::string& url, int64_t version) {
  constexpr int kMostReads = 500;
  for (int read = 0; read < kMostReads; ++read) {
    if (auto entry = GetEntry(store, url, version)) return entry;
    if (read == 0 &&
        !LogFiles(store.ListNames(std::format("{}/{}", url, kLogFolder))).entries.contains(version))
      return std::nullopt;
  }
  if (!IsS3(url)) return std::nullopt;
  throw Error(ErrorKind::kUnavailable,
              std::format("the store lists {}, but does not deliver it", LogFileUrl(url, version)),
              "try again, or have the store repair that object");
}

void Advance(State& state, std::string_view entry) {
  ++state.version;
  state.bytes_since_checkpoint += entry.size();
  bool is_empty = true;
  ParseActions(entry, [&](const std::string& kind, Json fields) {
    is_empty = false;
    state.Apply(kind, std::move(fields));
  });
  // This is what a power cut leaves of an entry that its writer did not sync.
  if (is_empty) throw std::domain_error(std::format("the log entry of version {} is empty", state.version));
}

std::optional<State> ReplayWhatIsThere(Store& store, const std::string& url, Detail detail,
                                       std::optional<int64_t> version, Pool* pool, ListingRoom* room) {
  return ReplayLog(store, url, detail, version, pool, /*proves_checkpoint=*/true, room);
}

std::optional<State> Replay(Store& store, const std::string& url, Detail detail,
                            std::optional<int64_t> version, Pool* pool, ListingRoom* room) {
  auto state = ReplayWhatIsThere(store, url, detail, version, pool, room);
  if (state && !version && NeedsItsFiles(*state) && MayBeOnlyLateWrites(store, *state)) {
    RequireSomeFiles(store, detail == Detail::kMetadata
                                ? ReplayWhatIsThere(store, url, Detail::kFiles, {}, pool).value_or(State())
                                : *state);
  }
  const bool ends_in_gap = state && state->stray_version > state->version + 1;
  if (!ends_in_gap || !HasUnloggedJob(store, *state)) return state;
  const std::string next = LogFileUrl(url, state->version + 1);
  if (!store.Stat(next)) throw DamagedError(url, std::format("{} is missing", next));
  throw WrittenMeanwhileError(next);
}

}  // namespace nearjoin::delta
