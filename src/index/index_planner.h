// Decides what an index build can keep of an earlier index, and cuts the rest of its work into tasks.
//
// An index is a Delta table, and a build is a job that commits as any other. It trains new lists, or keeps
// the lists and writes all runs afresh, or also keeps the runs and reads only the base's new files.
//
// - A build changes no file, and one version brings its data, lists and manifest. So joins see it whole.
// - It keeps runs only of an index that IsIntact, and their rows only for base files that are the same, or
//   where their digests match rows of new files (index/row_matching.h).
// - All attempts go on with the first lists and manifest to be stored, so all runs fit those.
// - It commits only if the rows of all runs, kept or new, add up to the base's (index/row_sums.h).
#pragma once

#include <vector>

#include "base/pool.h"
#include "base/reading_room.h"
#include "index/index_format.h"
#include "partition/broadcasts.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// The plan has its base and its pinned output. Writes nothing.
IndexPlan PlanIndex(Store& store, const Plan& plan, const std::optional<StoredIndex>& earlier,
                    Pool& store_pool);
// The same as if there were no earlier index.
IndexPlan PlanFirstIndex(const Plan& plan);

// The memory of one of the base's rows, while it waits for its run.
uint64_t IndexRowBytes(const Snapshot& base);
uint32_t RunsOf(const Plan& plan);
// A refresh keeps its runs, however many new rows fall into one. A task takes no more of them than this, and
// spare tasks write the rest as further files of that run.
uint64_t MostRowsToGather(const Plan& plan);
uint32_t WritersForNewRows(const Plan& plan);
// Long rows are often similar ones. A task takes no more bytes than this, and spare tasks write the rest: as
// runs of their own or, if the runs are kept, as further files.
uint64_t MostBytesToGather(const Plan& plan);
uint32_t WritersForLongRows(const Plan& plan);
// The peak memory of a task that writes a run, or matches digests.
uint64_t BytesToWriteRun(const Plan& plan);
// In how many partitions a refresh matches rows by their digests. It is 0 if no stored row can have moved.
uint32_t MatchPartitions(const Plan& plan);
// How many of the base's rows the job may have to read.
uint64_t RowsToTake(const Plan& plan);
// The memory of all that waits between the steps.
uint64_t BytesThatWait(const Plan& plan);
// How often a read holds its rows at its peak.
uint64_t CopiesOfChunk(const Plan& plan, bool on_scratch);
// What each of a build's reads may take beyond its usual size, while the others run too.
ReadingRoom RoomForBuildReads(const Plan& plan);
// Cuts those rows into chunks. No chunk mixes new files with files that the earlier index has.
std::vector<RowRange> CutIndexChunks(const Plan& plan);
bool IsNewChunk(const Plan& plan, uint32_t chunk);

// Whether the earlier index's runs are brought up to date, instead of all being written afresh. For a
// refresh, this and the next two need broadcasts that include the trained lists.
bool KeepsRuns(const Plan& plan, const Broadcasts& broadcasts);
bool MatchesRows(const Plan& plan, const Broadcasts& broadcasts);
bool IndexNeedsChunk(const Plan& plan, const Broadcasts& broadcasts, uint32_t chunk);

}  // namespace nearjoin
