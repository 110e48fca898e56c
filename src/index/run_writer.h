// Writes one run of an index's lists, or brings the earlier index's run up to date.
#pragma once

#include <span>

#include "index/index_files.h"
#include "partition/broadcasts.h"
#include "store/store.h"

namespace nearjoin {

// `inputs` has the verdicts on the run's stored rows if the job MatchesRows. Then come the run's new rows,
// with their keys, if any chunk was read. `attempt` is unique, and names the files. The receipt gets all of
// the run's files, old and new. A task beyond the runs is one of the SpareWriters, and has only new rows.
// A huge row makes it throw NoRoom, unless the task `is_alone` on its worker, and that has the memory free.
void WriteRun(const Plan& plan, uint32_t task, const Broadcasts& broadcasts, std::span<const Batch> inputs,
              uint64_t attempt, const IndexFiles& files, Store& store, Receipt& receipt, bool is_alone);

}  // namespace nearjoin
