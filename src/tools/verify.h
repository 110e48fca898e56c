// Checks a join's result against its inputs, with a plain brute force that shares no code with the kernel.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "plan/job.pb.h"
#include "store/store.h"

namespace nearjoin {

struct Verdict {
  uint64_t queries = 0;
  uint64_t result_rows = 0;
  uint64_t sampled_queries = 0;
  std::optional<double> recall;  // Of the sample, for an approximate join.

  uint64_t fault_count = 0;
  std::vector<std::string> faults;  // The first few, each a sentence that names its query.

  bool ok() const { return fault_count == 0; }
};

// Checks the shape of every query's rows in `job.out()`, a Delta table or one file, and the answers of up to
// `sample_size` queries, picked by `job.seed()`: bit for bit, or under `job.approx()` their scores.
// A wrong result is a Verdict; only what cannot be read throws.
Verdict Verify(Store& store, const JobSpec& job, uint64_t sample_size, Pool& pool);

}  // namespace nearjoin
