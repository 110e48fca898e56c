// An output that is an Iceberg table. Only a client reaches its catalog, so to publish a job is to store an
// offer of its parts. They are the client's alone to commit or delete (python/nearjoin/_iceberg).
#pragma once

#include "delta/clean.h"
#include "job/output.h"

namespace nearjoin {

// Closes the jobs that ended, or were given up, before they could clean up. No part goes.
delta::Cleaning CleanIcebergOutput(Store& store, const JobSpec& spec, const delta::CleanOptions& options,
                                   Pool& store_pool);

}  // namespace nearjoin
