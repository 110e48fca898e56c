// Finds the files that `verify` checks, and draws its sample.
#pragma once

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"
#include "table/open_snapshot.h"
#include "table/rows.h"
#include "tools/pinned.pb.h"
#include "tools/share.h"

namespace nearjoin::tools {

// Up to `sample_size` queries are picked by `job.seed()`. For more than one part, few files are opened.
Pinned Pin(Store& store, const JobSpec& job, uint64_t sample_size, uint32_t parts, Pool& pool);

table::ListedTable ListedShare(const PinnedInput& input, Share share);

// The table of the sample and a share of the base, with their keys.
struct OpenedTables {
  Snapshot queries;
  Snapshot base;
};
OpenedTables OpenTables(Store& store, const JobSpec& job, const Pinned& pinned, Share share, Pool& pool);

// The row of a sampled query, or none if it is invalid. It comes from `pinned` after KeepSampleRows.
Rows SampleRow(Store& store, const Pinned& pinned, const Snapshot& queries, size_t place);
void KeepSampleRows(Store& store, Pinned& pinned, const Snapshot& queries, Pool& pool);

}  // namespace nearjoin::tools
