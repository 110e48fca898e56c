// Sums over the rows of a result. Those of its parts add up to the whole's, and they need little memory.
#pragma once

#include <cstdint>
#include <string>

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"
#include "table/opening/open_snapshot.h"
#include "table/rows.h"
#include "tools/result_reader.h"

namespace nearjoin::tools {

// Sums of one hash for each row, so neither the order of the rows nor their division into files matters.
struct Digest {
  uint64_t rows = 0;
  uint64_t of_ranks = 0;        // Of query_id and rank.
  uint64_t without_scores = 0;  // Of those and base_id.
  uint64_t with_scores = 0;

  // Any thread may call it.
  void Add(const Digest& more);
};

// The batch begins with query_id, rank, base_id and score.
Digest DigestBatch(const arrow::RecordBatch& batch);
Digest DigestResult(const ResultReader& result, Pool& pool);

// The `rows` and `of_ranks` of a result that has the ranks from 1 to k for each of the job's queries, and no
// more. It reads only their ids.
Digest DigestOfFullResult(Store& store, const JobSpec& job, Share share, Pool& pool);
Digest DigestOfFullResult(Store& store, table::ListedTable queries, uint32_t k, Pool& pool);
Digest DigestOfFullResult(const Rows& queries, uint32_t k);
std::string DescribeWrongRanks(uint64_t rows, uint64_t full_rows);

struct Overlap {
  uint64_t exact_rows = 0;  // All of them, in every part.
  uint64_t found_rows = 0;
};

// How many of the pairs of ids in `exact`, which must fit in memory, are in `result` too. It reads only the
// ids.
Overlap CountOverlap(const ResultReader& result, const ResultReader& exact, Pool& pool);

bool IsOfDedup(const ResultReader& result);

}  // namespace nearjoin::tools
