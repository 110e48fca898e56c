// A share of the base, in memory and ready to score tiles on any thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "join/candidates.h"
#include "join/ids.h"
#include "kernel/shard.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

// How the rows of a stripe will be probed, if not by --match-on keys.
struct Listing {
  uint32_t lists = 0;         // If any, the last column of each chunk is the row's list, as uint32.
  double expected_share = 1;  // Of the rows that one query meets.
};

struct Scored {
  Candidates candidates;
  uint64_t pairs = 0;
};

class Stripe {
 public:
  // The plan outlives the stripe.
  Stripe(const Plan& plan, std::vector<Rows> chunks, const Listing& listing, Pool& pool);

  // The best k of this stripe for each query, without those below its floor.
  Scored Score(const Rows& queries, Probes probes, const Floors& floors, Pool& pool) const;

 private:
  // Returns the share of the rows that a query meets, if queries have the keys that rows have.
  double GroupByKeys(Pool& pool);

  const JobSpec& spec_;
  std::vector<Rows> chunks_;  // They own the vectors.
  Batch attributes_;          // The columns of Candidates, but for the merit.
  Ids ids_;
  std::vector<uint32_t> list_of_row_;
  absl::flat_hash_map<std::string, uint32_t> list_of_key_;
  std::unique_ptr<Shard> shard_;
};

}  // namespace nearjoin
