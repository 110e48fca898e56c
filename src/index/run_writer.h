// Writes one run of an index's lists, or brings the earlier index's run up to date.
#pragma once

#include "partition/findings.h"
#include "store/store.h"

namespace nearjoin {

// `gathered` has the run's rows from the chunks that were read, with their keys, or is null if none was.
// `attempt` is unique, and names the file. The receipt gets all of the run's files, old and new.
void WriteRun(const Plan& plan, uint32_t run, const Findings& findings, const Batch& gathered,
              uint64_t attempt, Store& store, Receipt& receipt);

}  // namespace nearjoin
