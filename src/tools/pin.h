// Finds the files that `verify` checks, and draws its sample.
#pragma once

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"
#include "table/opening/open_snapshot.h"
#include "table/rows.h"
#include "tools/pinned.pb.h"
#include "tools/share.h"

namespace nearjoin::tools {

// Up to `sample_size` queries are picked by `job.seed()`. For more than one part, few files are opened,
// unless the job has keys or skips invalid rows.
Pinned Pin(Store& store, const JobSpec& job, uint64_t sample_size, uint32_t parts, Pool& pool);

table::ListedTable ListedShare(const PinnedInput& input, Share share);
Snapshot OpenQueries(Store& store, const JobSpec& job, const Pinned& pinned, Share share, Pool& pool);

// The table of the sample and a share of the base, with their keys.
struct OpenedTables {
  Snapshot queries;
  Snapshot base;
};
OpenedTables OpenTables(Store& store, const JobSpec& job, const Pinned& pinned, Share share, Pool& pool);

// Calls visit(place in the sample, its row) on the pool's threads. An invalid query has no row. They come
// from `pinned` after KeepSampleRows.
void ForEachSampleRow(Store& store, const Pinned& pinned, const Snapshot& queries, Pool& pool,
                      const std::function<void(size_t, const Rows&)>& visit);
void KeepSampleRows(Store& store, Pinned& pinned, const Snapshot& queries, Pool& pool);

}  // namespace nearjoin::tools
