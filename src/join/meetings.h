// Proves that a block's queries have met all that they must.
//
// Where a stripe answers a query, or clears it by its sketch, that counts as the hash of the query's position
// times the stripe's fingerprint. So a sum is wrong if any meeting is lost, repeated, or with other rows.
// A query that probes has a meeting for each of its lists on each stripe that has a part of it.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "partition/partition.h"
#include "table/rows.h"

namespace nearjoin {

using MeetingsByStripe = std::map<uint32_t, uint64_t>;

struct StripeRange {
  uint32_t first;
  uint32_t count;
};

// One query's meetings with those stripes. Without a deal, each has a part of every list.
uint64_t SumOfProbes(uint64_t position, std::span<const uint32_t> lists, const Deal* deal,
                     StripeRange stripes);

// What some rounds of a join that probes must get answered.
struct Dues {
  // Throws unless that is just what those stripes have answered.
  void RequireMet(const MeetingsByStripe& met, const Partition& partition, StripeRange stripes) const;

  uint64_t probes = 0;
  uint64_t everywhere = 0;  // The SumOfPositions of the queries that meet every row.
};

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
