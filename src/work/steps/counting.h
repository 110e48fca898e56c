// Adds up the readers' counts of the lists, for a deal of either table.
#pragma once

#include "work/steps/family.h"

namespace nearjoin {

// Adds a broadcast of that kind, which gets the counts of the `rows` that the step `reading` sorts into
// lists. If it is early, it has only those of the first tasks.
void AddDeal(Plan& plan, Step::Kind kind, uint32_t reading, uint64_t rows, bool is_early = false);
// The needs of that broadcast.
std::vector<Need> CountsFor(const TaskInPlan& task);
// Selects from every chunk of the base that the job reads.
Need BaseRows(const TaskInPlan& task, Selection selection);

// The product of a reader.
Product WithCounts(const Batch& listed);

}  // namespace nearjoin
