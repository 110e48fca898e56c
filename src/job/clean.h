// What `nearjoin clean` does. Files go on the proofs of job/ending_rules.h, and only through delta/clean.h if
// they are a table's.
//
// It takes no lock, and may race with any job. A job of which nothing can be proved counts as running, and
// keeps its files. Before a table loses the parts of a job that has no verdict, "abort" is written as that,
// so the job can never commit them. Only an output that takes no writes is excepted.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/clean.h"
#include "store/store.h"

namespace nearjoin {

struct CleanRequest {
  std::string out;        // Either may be empty.
  std::string state_url;  // A cluster's.
  int64_t retention_ms = 0;
  int64_t now_ms = 0;  // It counts only as far as the store's clock agrees.
  bool dry_run = true;
  bool may_write = true;  // As in delta::CleanOptions.
};

// Deletes old versions' files, what ended jobs have left, and old records. Nothing queues a job without a
// cluster again, so one that has written nothing for the retention period is cancelled.
delta::Cleaning Clean(Store& store, const CleanRequest& request, Pool& store_pool);

// Deletes the plan, outcome and ending of each job that ended `age_ms` before the latest job's last write,
// and returns them. They stay while they are the only proof that some files in the job's output are garbage.
std::vector<ObjectInfo> ExpireRecords(Store& store, const std::string& state_url, int64_t age_ms,
                                      bool dry_run);

}  // namespace nearjoin
