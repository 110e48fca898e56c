// Proves that a block's queries have met all that they must.
//
// Where a stripe answers a query, or clears it by its sketch, that counts as the hash of the query's position
// times the stripe's fingerprint. So a sum is wrong if any meeting is lost, repeated, or with other rows.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "partition/partition.h"
#include "table/rows.h"

namespace nearjoin {

using MeetingsByStripe = std::map<uint32_t, uint64_t>;

class Meetings {
 public:
  Meetings() = default;
  // Finds its column among any others.
  explicit Meetings(const arrow::RecordBatch& carry);

  // The step's meetings replace any that its sweep has had with those stripes, as under an earlier revision.
  Meetings After(const Step& step, const MeetingsByStripe& met) const;
  // Throws unless each query has met every stripe, or every stripe of its --match-on key. They have their
  // keys.
  void RequireAll(const Plan& plan, const Partition& partition, const Rows& queries) const;

  Batch AddTo(const Batch& carry) const;

 private:
  std::vector<uint64_t> sums_;  // By stripe, and then by sweep.
};

}  // namespace nearjoin
