// Every deletion of a table's files. The log is the judge: whatever a caller believes of a job, a file stays
// if a retained version names it, if it may still be published, or if no job would have written it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/pool.h"
#include "store/store.h"

namespace nearjoin::delta {

struct CleanOptions {
  int64_t retention_ms = 0;  // A version stays readable for this long after it was replaced.
  int64_t now_ms = 0;
  bool dry_run = false;
  bool may_write = true;        // Otherwise it deletes only what is safe without a write, as on a full disk.
  bool jobs_keep_files = true;  // Of the versions that they pinned, as a refresh does.
  // If the job with these files has ended, a version that the log must have reached in order to show whether
  // it was published. Without it, every job that is not in the log counts as still running.
  std::function<std::optional<int64_t>(const std::string& job_id, std::span<const ObjectInfo> files)>
      has_ended;
  // The oldest version that some unfinished job reads.
  std::function<std::optional<int64_t>()> oldest_in_use;
  // Further versions to keep, without those between them.
  std::function<std::set<int64_t>()> versions_in_use = [] { return std::set<int64_t>(); };
};

struct Cleaning {
  std::vector<ObjectInfo> deleted;  // In a dry run, those that would be.
  // These may still commit, so their files stay, and so do those of versions from before they began.
  std::vector<std::string> unfinished_jobs;
};

// Safe to repeat, and to race with publishers and other clean-ups. It leaves the log and other tools'
// files alone. Throws kUsage where PinOutput does.
Cleaning Clean(Store& store, const std::string& url, const CleanOptions& options, Pool& pool);

// Keeps a job that began at `pinned_version` from writing any new log entry, and deletes those of its files
// that no version has or can get. Any that are in doubt are left to Clean. If it is cut short, either takes
// it up. If the job `is_committed`, a log that lacks it proves nothing.
void DeleteLeftovers(Store& store, const std::string& url, const std::string& job_id, int64_t pinned_version,
                     Pool& pool, bool is_committed = false);

// Whether it is a job's marker, without which the job cannot publish.
bool IsJobMarker(const ObjectInfo& file);
// Whether it shows that its job's leftovers have yet to be deleted.
bool ShowsLeftovers(const ObjectInfo& file);

}  // namespace nearjoin::delta
