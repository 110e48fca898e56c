// Deletes the data files of a nearjoin table that nothing needs any more.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "store/store.h"

namespace nearjoin::delta {

struct CleanOptions {
  int64_t retention_ms = 0;  // A version stays readable for this long after it was replaced.
  int64_t now_ms = 0;
  bool dry_run = false;
  // True only if the job with this DataFolder will never publish, or has. Without it,
  // every job that is not in the log counts as still running.
  std::function<bool(const std::string& job_id)> has_ended;
};

struct Cleaning {
  std::vector<ObjectInfo> deleted;  // In a dry run, those that would be.
  // These may still commit, so their files stay, and so do those of versions from before they began.
  std::vector<std::string> unfinished_jobs;
};

// Safe to repeat, and to race with publishers and other clean-ups. It leaves the log and other tools'
// files alone. Throws kUsage where PinOutput does.
Cleaning Clean(Store& store, const std::string& url, const CleanOptions& options);

}  // namespace nearjoin::delta
