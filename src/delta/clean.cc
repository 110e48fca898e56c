#include "delta/clean.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <regex>
#include <set>

#include "delta/attempts.h"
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

// It outlasts a job's marker, and lets the job publish nothing.
constexpr const char* kWithdrawalMarker = "_withdrawn";

enum class Kind { kData, kVector, kCompanion, kMarker, kForeign };

std::string NameOf(const ObjectInfo& file) { return file.url.substr(file.url.rfind('/') + 1); }

// These are all the names that any release has written in a job's folders.
Kind KindOf(const ObjectInfo& file) {
  static const std::regex data(R"((lists|\d+)[-0-9a-z]*\.pq)");
  static const std::regex companion(
      R"(_manifest\.json|_lists\.bin|_(centroids|(moves|changes)-run-[-0-9a-z]+)\.parquet)");
  static const std::regex attempt(std::format(R"({}\d+(-\d+)?)", kAttemptPrefix));
  const std::string name = NameOf(file);
  if (std::regex_match(name, data)) return Kind::kData;
  if (name.starts_with(kDeletionVectorPrefix) && name.ends_with(".bin")) return Kind::kVector;
  if (std::regex_match(name, companion)) return Kind::kCompanion;
  if (name == kJobMarkerName || name == kRevivalMarker || name == kWithdrawalMarker ||
      name == kOrphanMarker || std::regex_match(name, attempt))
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
class Judge {
 public:
  Judge(Store& store, const std::string& url)
      : store_(store), state_(ReplayWhatIsThere(store, url, Detail::kFiles).value_or(State{.url = url})) {
    for (const JobTag& tag : JobTags(state_)) versions_.try_emplace(tag.job_id, tag.version);
  }

  int64_t version() const { return state_.version; }
  std::optional<int64_t> VersionOf(const std::string& job_id) const {
    const auto found = versions_.find(job_id);
    return found == versions_.end() ? std::nullopt : std::optional(found->second);
  }
  bool EntryMayLand(const std::string& job_id, const Files& files) const {
    return !VersionOf(job_id) && LatestAttempt(files) > version();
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

void Delete(Store& store, const Files& files, Pool& pool) {
  pool.ParallelFor(files.size(), [&](size_t file) { store.Delete(files[file].url); });
}

void DeleteEmptyFolders(Store& store, const std::string& url, const std::string& job_id) {
  for (const std::string& folder : {DataFolder(job_id), CompanionFolder(job_id)})
    store.DeleteEmptyFolders(std::format("{}/{}", url, folder));
}

void NoteWithdrawal(Store& store, const std::string& url, const std::string& job_id) {
  if (store.ListNames(std::format("{}/{}", url, DataFolder(job_id))).empty()) return;
  try {
    store.Put(std::format("{}/{}/{}", url, CompanionFolder(job_id), kWithdrawalMarker), "");
  } catch (const Error&) {
    return;  // A full disk needs the deletion all the more.
  }
}

// A running job may keep files of the version that it pinned, all of which are older than its own.
int64_t NewestFileItMayKeep(const Files& own_files) {
  const auto revives = [](const ObjectInfo& file) { return NameOf(file) == kRevivalMarker; };
  if (std::ranges::any_of(own_files, revives)) return std::numeric_limits<int64_t>::max();
  if (std::ranges::none_of(own_files, IsJobMarker) && LatestAttempt(own_files) < 0)
    return std::numeric_limits<int64_t>::min();
  return std::ranges::min(own_files, {}, &ObjectInfo::modified_ms).modified_ms;
}

class Cleaner {
 public:
  Cleaner(Store& store, const std::string& url, const CleanOptions& options, Pool& pool)
      : store_(store), url_(url), options_(options), pool_(pool) {}

  Cleaning Run() {
    // In this order, whatever a job did before it ended is in the log by the time that is read.
    const auto jobs = ListJobs(store_, url_);
    for (const auto& [job_id, files] : jobs) {
      if (const auto version = options_.has_ended ? options_.has_ended(job_id, files) : std::nullopt)
        ended_[job_id] = {*version, std::ranges::any_of(files, ShowsLeftovers)};
    }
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
  struct Ended {
    int64_t version = 0;
    bool had_probe = false;
  };

  static bool Has(const Files& sorted, const ObjectInfo& file) {
    return std::ranges::binary_search(sorted, file.url, {}, &ObjectInfo::url);
  }

  // A publisher either finds its marker gone and its kept files doomed, or shows in the second look.
  Cleaning DeleteIfStillGarbage(const Files& announced) {
    // The log's times are the store's, and this machine's clock may be ahead of that.
    const int64_t now_ms =
        std::min(options_.now_ms, options_.may_write
                                      ? AnnounceDoomed(store_, url_, announced).value_or(options_.now_ms)
                                      : TimeOfLastEntry());
    Files job_markers;
    std::ranges::copy_if(announced, std::back_inserter(job_markers), IsJobMarker);
    Delete(store_, job_markers, pool_);
    const auto jobs = ListJobs(store_, url_);
    for (const auto& [job_id, files] : jobs) {
      if (std::ranges::any_of(files, IsJobMarker)) ended_.erase(job_id);
    }
    Cleaning cleaning = FindGarbage(jobs, now_ms);
    std::erase_if(cleaning.deleted, [&](const ObjectInfo& file) { return !Has(announced, file); });
    Delete(store_, cleaning.deleted, pool_);
    std::ranges::copy(job_markers, std::back_inserter(cleaning.deleted));
    std::ranges::sort(cleaning.deleted, {}, &ObjectInfo::url);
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
    Judge judge(store_, url_);
    judge.Retain(OldestRetained(judge.version(), cutoff_ms));
    for (const int64_t version : options_.versions_in_use()) judge.RetainToo(version);

    Cleaning garbage;
    int64_t keepable_until_ms = std::numeric_limits<int64_t>::min();
    for (const auto& [job_id, files] : jobs) {
      const auto ended = ended_.find(job_id);
      if (judge.VersionOf(job_id) || (ended != ended_.end() && ended->second.version <= judge.version() &&
                                      !judge.EntryMayLand(job_id, files)))
        continue;
      garbage.unfinished_jobs.push_back(job_id);
      if (!options_.jobs_keep_files) continue;
      // With no announcement, nothing stops it from bringing any file back.
      keepable_until_ms = options_.may_write ? std::max(keepable_until_ms, NewestFileItMayKeep(files))
                                             : std::numeric_limits<int64_t>::max();
    }
    for (const auto& [job_id, files] : jobs) {
      if (std::ranges::binary_search(garbage.unfinished_jobs, job_id)) continue;
      // Only a marker shows that the job was never published. Other new files may be those of a restore.
      const bool was_never_published = !judge.VersionOf(job_id) && ended_.at(job_id).had_probe;
      for (const ObjectInfo& file : files) {
        const bool is_old = file.modified_ms <= cutoff_ms && file.modified_ms > keepable_until_ms;
        if ((was_never_published || is_old) && !judge.IsNeeded(job_id, file)) garbage.deleted.push_back(file);
      }
    }
    std::ranges::sort(garbage.deleted, {}, &ObjectInfo::url);
    return garbage;
  }

  Store& store_;
  const std::string& url_;
  const CleanOptions& options_;
  Pool& pool_;
  std::map<std::string, Ended> ended_;
};

}  // namespace

bool IsJobMarker(const ObjectInfo& file) { return NameOf(file) == kJobMarkerName; }

bool ShowsLeftovers(const ObjectInfo& file) { return IsJobMarker(file) || NameOf(file) == kWithdrawalMarker; }

Cleaning Clean(Store& store, const std::string& url, const CleanOptions& options, Pool& pool) {
  PinOutput(store, url);
  return Parsing(url, [&] { return Cleaner(store, url, options, pool).Run(); });
}

void DeleteLeftovers(Store& store, const std::string& url, const std::string& job_id, int64_t pinned_version,
                     Pool& pool, bool is_committed) {
  Files job_markers = ListOwn(store, url, CompanionFolder(job_id));
  const bool has_leftovers = std::ranges::any_of(job_markers, ShowsLeftovers);
  const int64_t attempt = LatestAttempt(job_markers);
  std::erase_if(job_markers, std::not_fn(IsJobMarker));
  if (!job_markers.empty() && attempt < 0) NoteWithdrawal(store, url, job_id);
  Delete(store, job_markers, pool);
  Files files = ListOwn(store, url, DataFolder(job_id));
  std::ranges::move(ListOwn(store, url, CompanionFolder(job_id)), std::back_inserter(files));
  const bool may_delete =
      files.empty() || Parsing(url, [&] {
        Judge judge(store, url);
        const auto version = judge.VersionOf(job_id);
        // Without its marker, the job may have been published in a log that is not all here.
        if ((!version && !has_leftovers) || judge.EntryMayLand(job_id, files)) return false;
        // A share that is away for a moment may hide both the later list of notes and the log.
        if (!version && (is_committed || attempt > judge.version())) return false;
        judge.Retain(version.value_or(pinned_version + 1));
        std::erase_if(files, [&](const ObjectInfo& file) { return judge.IsNeeded(job_id, file); });
        return true;
      });
  if (!may_delete) return;
  // While any part is left, the markers say that its job is unfinished.
  const auto markers = std::ranges::stable_partition(
      files, [](const ObjectInfo& file) { return KindOf(file) != Kind::kMarker; });
  Delete(store, {files.begin(), markers.begin()}, pool);
  Delete(store, {markers.begin(), markers.end()}, pool);
  DeleteEmptyFolders(store, url, job_id);
}

}  // namespace nearjoin::delta
