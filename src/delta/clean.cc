#include "delta/clean.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <regex>
#include <set>

#include "delta/deletion_vector.h"
#include "delta/doomed.h"
#include "delta/needs.h"
#include "delta/ownership.h"
#include "delta/publish.h"
#include "delta/replay.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

using Files = std::vector<ObjectInfo>;

enum class Kind { kData, kVector, kCompanion, kMarker, kForeign };

std::string NameOf(const ObjectInfo& file) { return file.url.substr(file.url.rfind('/') + 1); }

// These are all the names that any release has written in a job's folders.
Kind KindOf(const ObjectInfo& file) {
  static const std::regex data(R"((lists|\d+)[-0-9a-z]*\.pq)");
  static const std::regex companion(
      R"(_manifest\.json|_lists\.bin|_(centroids|(moves|changes)-run-[-0-9a-z]+)\.parquet)");
  static const std::regex earlier_note(R"(_withdrawn|_writes_version_\d+(-\d+)?)");
  const std::string name = NameOf(file);
  if (std::regex_match(name, data)) return Kind::kData;
  if (name.starts_with(kDeletionVectorPrefix) && name.ends_with(".bin")) return Kind::kVector;
  if (std::regex_match(name, companion)) return Kind::kCompanion;
  if (IsOfDraft(file) || name == kRevivalMarker || name == kOrphanMarker || name == kReserveName ||
      std::regex_match(name, earlier_note))
    return Kind::kMarker;
  return Kind::kForeign;
}

Files ListOwn(Store& store, const std::string& url, const std::string& folder) {
  Files files = store.List(std::format("{}/{}", url, folder));
  // A job's files lie in its own folders, or in their one for a partition.
  static const std::regex place(R"([^/]+/[^/]+/([^/]+=[^/]+/)?[^/]+)");
  std::erase_if(files, [&](const ObjectInfo& file) {
    return KindOf(file) == Kind::kForeign || !std::regex_match(file.url.substr(url.size() + 1), place);
  });
  return files;
}

// A shallow copy links to the original's folders, and its log cannot speak for them.
bool IsBorrowed(Store& store, const std::string& url, const std::string& folder) {
  const std::string real = FollowLinks(std::format("{}/{}", url, folder));
  const std::string owner = real.substr(0, real.rfind('/', real.rfind('/') - 1));
  return owner != FollowLinks(url) && !store.ListNames(std::format("{}/{}", owner, kLogFolder)).empty();
}

// The files in each job's folders, by job id.
std::map<std::string, Files> ListJobs(Store& store, const std::string& url) {
  std::map<std::string, Files> jobs;
  // A job writes its marker before any part, so in this order the marker is there for each part of a running
  // job.
  for (const char* root : {kDataRoot, kCompanionRoot}) {
    const size_t start = std::format("{}/{}/", url, root).size();
    for (ObjectInfo& file : ListOwn(store, url, root)) {
      const size_t slash = file.url.find('/', start);
      Files& files = jobs[file.url.substr(start, slash - start)];
      files.push_back(std::move(file));
    }
  }
  std::erase_if(jobs, [&](const auto& job) {
    return IsBorrowed(store, url, DataFolder(job.first)) ||
           IsBorrowed(store, url, CompanionFolder(job.first));
  });
  return jobs;
}

// The log's word on files that were listed before it was read. It allows for a log that lacks its end.
class Log {
 public:
  Log(Store& store, const std::string& url)
      : store_(store), state_(ReplayWhatIsThere(store, url, Detail::kFiles).value_or(State{.url = url})) {
    for (const JobTag& tag : JobTags(state_)) versions_.try_emplace(tag.job_id, tag.version);
  }

  const State& state() const { return state_; }
  int64_t version() const { return state_.version; }
  std::optional<int64_t> VersionOf(const std::string& job_id) const {
    const auto found = versions_.find(job_id);
    return found == versions_.end() ? std::nullopt : std::optional(found->second);
  }

  void Retain(int64_t oldest) {
    if (version() >= 0) needs_ = ReadNeeds(store_, state_, std::max<int64_t>(oldest, 0));
  }
  void RetainToo(int64_t version) {
    if (version >= state_.version) return;
    std::optional<State> then;
    try {
      then = Replay(store_, state_.url, Detail::kFiles, version);
    } catch (const Error& error) {
      // If the log no longer has that version, the later entries name what they can of it.
      if (error.kind() == ErrorKind::kUnavailable) throw;
    }
    Needs more = ReadNeeds(store_, then ? *then : state_, version);
    needs_.files.merge(more.files);
    needs_.vectors.merge(more.vectors);
    needs_.folders.merge(more.folders);
  }
  bool IsNeeded(const std::string& job_id, const ObjectInfo& file) const {
    const Kind kind = KindOf(file);
    return needs_.files.contains(file.url.substr(state_.url.size() + 1)) ||
           (kind == Kind::kVector && needs_.vectors.contains(NameOf(file))) ||
           (kind == Kind::kCompanion && needs_.folders.contains(CompanionFolder(job_id)));
  }

 private:
  Store& store_;
  State state_;
  std::map<std::string, int64_t> versions_;
  Needs needs_;
};

// While any other file of a job is left, its marker shows whose that is.
void Delete(Store& store, Files files, Pool& pool) {
  const size_t others = files.size() - std::ranges::stable_partition(files, std::not_fn(IsJobMarker)).size();
  pool.ParallelFor(others, [&](size_t file) { store.Delete(files[file].url); });
  pool.ParallelFor(files.size() - others, [&](size_t file) { store.Delete(files[others + file].url); });
}

void DeleteEmptyFolders(Store& store, const std::string& url, const std::string& job_id) {
  for (const std::string& folder : {DataFolder(job_id), CompanionFolder(job_id)})
    store.DeleteEmptyFolders(std::format("{}/{}", url, folder));
}

// A running job may keep files of the version that it pinned, all of which are older than its own.
int64_t NewestFileItMayKeep(const Files& own_files) {
  const auto revives = [](const ObjectInfo& file) { return NameOf(file) == kRevivalMarker; };
  if (std::ranges::any_of(own_files, revives)) return std::numeric_limits<int64_t>::max();
  if (std::ranges::none_of(own_files, IsJobMarker)) return std::numeric_limits<int64_t>::min();
  return std::ranges::min(own_files, {}, &ObjectInfo::modified_ms).modified_ms;
}

class Cleaner {
 public:
  Cleaner(Store& store, const std::string& url, const CleanOptions& options, Pool& pool)
      : store_(store), url_(url), options_(options), pool_(pool) {}

  Cleaning Run() {
    const auto jobs = ListJobs(store_, url_);
    Cleaning found = FindGarbage(jobs, options_.now_ms);
    if (options_.dry_run) return found;
    if (!found.deleted.empty()) {
      found = DeleteIfStillGarbage(found.deleted);
      for (const auto& [job_id, files] : jobs) {
        const auto is_gone = [&](const ObjectInfo& file) { return Has(found.deleted, file); };
        if (std::ranges::any_of(files, is_gone)) DeleteEmptyFolders(store_, url_, job_id);
      }
    }
    ForgetDoomed(store_, url_);
    return found;
  }

 private:
  static bool Has(const Files& sorted, const ObjectInfo& file) {
    return std::ranges::binary_search(sorted, file.url, {}, &ObjectInfo::url);
  }

  // A publisher either finds its kept files doomed, or shows in the second look.
  Cleaning DeleteIfStillGarbage(const Files& announced) {
    // The log's times are the store's, and this machine's clock may be ahead of that.
    const int64_t now_ms =
        std::min(options_.now_ms, options_.may_write
                                      ? AnnounceDoomed(store_, url_, announced).value_or(options_.now_ms)
                                      : TimeOfLastEntry());
    Cleaning cleaning = FindGarbage(ListJobs(store_, url_), now_ms);
    std::erase_if(cleaning.deleted, [&](const ObjectInfo& file) { return !Has(announced, file); });
    Delete(store_, cleaning.deleted, pool_);
    return cleaning;
  }

  int64_t TimeOfLastEntry() const {
    const auto entries = ListEntries(store_, url_);
    return entries.empty() ? 0 : entries.rbegin()->second.modified_ms;
  }

  // A version was replaced when the next entry was written.
  int64_t OldestRetained(int64_t latest, int64_t cutoff_ms) const {
    int64_t oldest = options_.oldest_in_use ? options_.oldest_in_use().value_or(latest) : latest;
    for (const auto& [version, entry] : ListEntries(store_, url_)) {
      if (entry.modified_ms > cutoff_ms) oldest = std::min(oldest, version - 1);
    }
    return std::min(oldest, latest);
  }

  Cleaning FindGarbage(const std::map<std::string, Files>& jobs, int64_t now_ms) const {
    const int64_t cutoff_ms = now_ms - options_.retention_ms;
    Log log(store_, url_);
    Cleaning garbage;
    std::map<std::string, Fate> fates;
    int64_t keepable_until_ms = std::numeric_limits<int64_t>::min();
    for (const auto& [job_id, files] : jobs) {
      const bool is_in_log = log.VersionOf(job_id).has_value();
      Fate& fate = fates[job_id];
      if (!is_in_log || std::ranges::any_of(files, IsJobMarker))
        fate = options_.judge(job_id, files, log.state());
      if (is_in_log) fate = {.unneeded_parts_go = true, .marker_goes = fate.marker_goes};
      fate.parts_go |= fate.marker_goes && std::ranges::all_of(files, IsOfDraft);
      if (is_in_log || fate.parts_go) continue;
      garbage.unfinished_jobs.push_back(job_id);
      if (!options_.jobs_keep_files) continue;
      // With no announcement, nothing stops it from bringing any file back.
      keepable_until_ms = options_.may_write ? std::max(keepable_until_ms, NewestFileItMayKeep(files))
                                             : std::numeric_limits<int64_t>::max();
    }
    log.Retain(OldestRetained(log.version(), cutoff_ms));
    for (const int64_t version : options_.versions_in_use()) log.RetainToo(version);
    for (const auto& [job_id, files] : jobs) {
      const Fate& fate = fates.at(job_id);
      for (const ObjectInfo& file : files) {
        const bool is_old = file.modified_ms <= cutoff_ms && file.modified_ms > keepable_until_ms;
        const bool goes =
            IsJobMarker(file) ? fate.marker_goes : fate.parts_go || (fate.unneeded_parts_go && is_old);
        if (goes && !log.IsNeeded(job_id, file)) garbage.deleted.push_back(file);
      }
    }
    std::ranges::sort(garbage.deleted, {}, &ObjectInfo::url);
    return garbage;
  }

  Store& store_;
  const std::string& url_;
  const CleanOptions& options_;
  Pool& pool_;
};

}  // namespace

bool IsJobMarker(const ObjectInfo& file) { return NameOf(file) == kJobMarkerName; }

bool IsOfDraft(const ObjectInfo& file) { return IsJobMarker(file) || NameOf(file) == kProbeName; }

Cleaning Clean(Store& store, const std::string& url, const CleanOptions& options, Pool& pool) {
  PinOutput(store, url);
  return Parsing(url, [&] { return Cleaner(store, url, options, pool).Run(); });
}

void DeleteLeftovers(Store& store, const std::string& url, const std::string& job_id, int64_t pinned_version,
                     const Judge& judge, Pool& pool) {
  Files files = ListOwn(store, url, DataFolder(job_id));
  std::ranges::move(ListOwn(store, url, CompanionFolder(job_id)), std::back_inserter(files));
  Parsing(url, [&] {
    if (files.empty()) return;
    Log log(store, url);
    const Fate fate = judge(job_id, files, log.state());
    log.Retain(log.VersionOf(job_id).value_or(pinned_version + 1));
    std::erase_if(files, [&](const ObjectInfo& file) {
      const bool goes = IsJobMarker(file) ? fate.marker_goes : fate.parts_go || fate.unneeded_parts_go;
      return !goes || log.IsNeeded(job_id, file);
    });
  });
  Delete(store, files, pool);
  DeleteEmptyFolders(store, url, job_id);
}

}  // namespace nearjoin::delta
