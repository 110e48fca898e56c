// An output that is an Iceberg table. Only a client reaches its catalog, so to publish a job is to store an
// offer of its parts. From then on they are the client's to commit or delete (python/nearjoin/_iceberg).
#pragma once

#include "delta/clean.h"
#include "job/output.h"

namespace nearjoin {

// Deletes what jobs have left that ended, or were given up, before they could clean up. No offered part goes.
delta::Cleaning CleanIcebergOutput(Store& store, const JobSpec& spec, const delta::CleanOptions& options,
                                   const std::function<bool(const std::string& run_id)>& has_failed,
                                   Pool& store_pool);

}  // namespace nearjoin
