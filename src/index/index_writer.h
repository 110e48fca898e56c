// Builds or refreshes an index. Each segment is read, sorted by list and written on its own.
#pragma once

#include "partition/findings.h"
#include "partition/task_io.h"

namespace nearjoin {

// Learns the index's lists from `sample`, and writes the files that describe it.
TrainedLists WriteCompanions(const Plan& plan, const Batch& sample, const Resources& resources,
                             Receipt& receipt);

// `attempt` is unique, and names the files.
void WriteSegment(const Plan& plan, uint32_t number, const Findings& findings, uint64_t attempt,
                  const Resources& resources, Receipt& receipt);

}  // namespace nearjoin
