// Writes the files that describe an index: its lists, centroids and manifest.
#pragma once

#include "partition/broadcasts.h"
#include "partition/task_io.h"

namespace nearjoin {

// Learns the index's lists as Train does, and writes them.
TrainedLists WriteCompanions(const Plan& plan, std::span<const Batch> inputs, const Resources& resources,
                             Receipt& receipt);
// In place of that, if the plan keeps the earlier lists.
void CopyLists(const Plan& plan, const StoredLists& lists, Store& store, Receipt& receipt);

// The few of a chunk's listed rows by which a refresh that keeps its lists tells how well they suit.
Batch SampleOfNewRows(const Plan& plan, const Batch& listed);

// Cuts the lists into runs, each a part of the deal, and writes the manifest. If any chunk was read, `inputs`
// has the counts of its rows, their SumsByFile, and then any SampleOfNewRows.
StoredDeal CutRuns(const Plan& plan, const Broadcasts& broadcasts, std::span<const Batch> inputs,
                   const Resources& resources, Receipt& receipt);

}  // namespace nearjoin
