// An output that is an Iceberg table. Only a client reaches its catalog, so a job's verdict is a proposal of
// its parts. They are the client's alone to commit or delete (python/nearjoin/_iceberg).
#pragma once

#include "delta/clean.h"
#include "job/output.h"

namespace nearjoin {

using EndingOf = std::function<ending::Told(const std::string& run_id, std::span<const ObjectInfo> files)>;

// Closes the jobs that ended, or were given up, before they could clean up. No part goes.
delta::Cleaning CleanIcebergOutput(Store& store, const JobSpec& spec, const EndingOf& ending_of, bool dry_run,
                                   Pool& store_pool);

}  // namespace nearjoin
