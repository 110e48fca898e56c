// Every deletion of a table's files. Whatever a caller believes of a job, a file stays if a retained version
// names it, or if no job would have written it.
//
// - Files are listed before the log is read, so one that is committed meanwhile shows as needed.
// - Clean looks twice, and deletes only what both looks found. doomed.h says what it announces in between.
// - A job's marker goes last, so a clean-up that is cut short leaves files whose owner can be told.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/actions.h"
#include "store/store.h"

namespace nearjoin::delta {

// What may go of one job's files.
struct Fate {
  bool parts_go = false;           // It is in no version, and never will be.
  bool unneeded_parts_go = false;  // It is in the log.
  bool marker_goes = false;
};
// Gets the job's files, and the log as it was after those were listed.
using Judge =
    std::function<Fate(const std::string& job_id, std::span<const ObjectInfo> files, const State& log)>;

struct CleanOptions {
  int64_t retention_ms = 0;  // A version stays readable for this long after it was replaced.
  int64_t now_ms = 0;
  bool dry_run = false;
  bool may_write = true;        // Otherwise it deletes only what is safe without a write, as on a full disk.
  bool jobs_keep_files = true;  // Of the versions that they pinned, as a refresh does.
  // For each job that has a marker, or that the log lacks. By default those count as still running.
  Judge judge = [](const auto&... /*job*/) { return Fate(); };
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

// Deletes those files of one job that its judge lets go, and that no version has. If it is cut short, either
// call takes it up.
void DeleteLeftovers(Store& store, const std::string& url, const std::string& job_id, int64_t pinned_version,
                     const Judge& judge, Pool& pool);

// Whether it is a job's marker, without which the job cannot publish.
bool IsJobMarker(const ObjectInfo& file);
// Whether a job may have written it before it was accepted.
bool IsOfDraft(const ObjectInfo& file);

}  // namespace nearjoin::delta
