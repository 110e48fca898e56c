// A short fingerprint of a result, to tell whether two runs gave the same rows.
#pragma once

#include <cstdint>
#include <string>

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"

namespace nearjoin::tools {

// Sums of one hash for each row, so neither the order of the rows nor their division into files matters.
struct Digest {
  uint64_t rows = 0;
  uint64_t without_scores = 0;  // Of query_id, rank and base_id.
  uint64_t with_scores = 0;
};

// A partition with no key stands for the whole result.
Digest DigestResult(Store& store, const std::string& url, const OutputPartition& partition, Pool& pool);

}  // namespace nearjoin::tools
