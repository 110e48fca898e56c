// Finds the rows of rewritten base files that an index already holds. Each new chunk sends the digests of its
// rows, and each run those of its rows whose files are gone. They meet in partitions, whose verdicts go back.
// So a row that only moved is never given a list again, and its stored copy is never read.
#pragma once

#include <cstdint>
#include <span>

#include "exchange/batches.h"
#include "index/index_files.h"
#include "plan/plan.pb.h"
#include "store/store.h"
#include "table/rows.h"

namespace nearjoin {

// The keys of digests are their partitions.
Batch DigestsOfChunk(const Plan& plan, uint32_t chunk, const Rows& rows);
Batch DigestsOfRun(const Plan& plan, uint32_t run, const IndexFiles& files, Store& store, Counters& counters);

struct Verdicts {
  Batch new_rows;    // Those that the index lacks. Their keys are their chunks.
  Batch moved_rows;  // The stored rows that the base still has. Their keys are their runs.
};
enum VerdictColumn { kVerdictRow, kVerdictPosition };  // A uint32 within the chunk or run, and a uint64.

// Pairs the rows of one partition. Equal rows pair up in their order, whatever the order of the batches'
// pieces. `of_chunks` is null if the base has no new file.
Verdicts MatchDigests(const Plan& plan, const Batch& of_runs, const Batch& of_chunks);

// The rows of a chunk that these verdicts name.
Rows NewRows(const Rows& chunk, const arrow::RecordBatch& verdicts);

}  // namespace nearjoin
