// Says which queries must meet which stripes, in rounds. Each round starts from the floors that the earlier
// rounds left. The order of visits changes only the speed, except that APPROX uses those floors to decide how
// much further to probe.
#pragma once

#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "base/ragged.h"
#include "join/bearings.h"
#include "join/meetings.h"
#include "join/tile.pb.h"
#include "partition/broadcasts.h"
#include "partition/partition.h"
#include "table/rows.h"

namespace nearjoin {

// The queries that make a visit.
struct QuerySubset {
  std::vector<uint32_t> queries;  // Ascending.
  bool all_but = false;           // If set, the subset is every query except those above.
  Ragged<uint32_t> probes;        // The lists that each member probes. If empty, members meet every row.

  size_t SizeAmong(size_t all) const { return all_but ? all - queries.size() : queries.size(); }
  std::vector<uint32_t> Members(size_t all) const;
};

struct Visit {
  uint32_t stripe = 0;
  std::shared_ptr<const QuerySubset> subset;
  bool may_sketch = false;  // The subset has floors from elsewhere, and no reason to expect rows here.
  uint64_t name = 0;        // A hash of the stripe and the subset, which Span sets.
  // A visit away is quicker with the floors that its round's visits at home give.
  enum Place { kAnywhere, kHome, kAway } place = kAnywhere;
  uint64_t excluded_bytes = 0;  // Under --exclude, Span sets it for a subset that probes.
};

struct Round {
  std::vector<Visit> visits;
  // If set, the owner opens only `first_width` visits at first, and more as answers arrive. That pays where
  // each answer may raise the floors for all other visits.
  bool widens = false;
  uint32_t first_width = 1;
  double least_growth = 0;  // If it is above the layout's.
  // If not 0, there was room only for the probes of the queries before this one. The others go next.
  size_t rest = 0;
  // Its subsets were chosen by the floors, and would be others once some of its answers are merged.
  bool rests_on_floors = false;
  Dues dues;  // Only where queries probe.
};

class Itinerary {
 public:
  virtual ~Itinerary() = default;

  virtual uint32_t rounds() const = 0;
  virtual Round RoundAt(uint32_t round, const Floors& floors, Pool& pool) const = 0;
  // Goes on with a round that left a rest.
  virtual Round RestOfRound(size_t /*rest*/, const Floors& /*floors*/, Pool& /*pool*/) const { return {}; }
  // How many of the journey's first queries it takes along.
  virtual size_t TakenOf(size_t all) const { return all; }
  // Of those queries, if they probe.
  virtual std::span<const uint32_t> own_lists() const { return {}; }
};

// All that an itinerary is made from.
struct Journey {
  const Plan& plan;
  const Step& step;
  const Broadcasts& broadcasts;
  std::shared_ptr<const Partition> partition;
  Rows queries;  // With their keys.
  Bearings bearings;
};

// In a plan for APPROX. A query with a small --match-on key, or with no direction, meets every row instead.
std::vector<bool> WhichQueriesProbe(const Plan& plan, const Rows& queries);

// The lists of APPROX's first round, which include each query's own. They end where there is no room for
// more.
ivf::FirstRound FirstLists(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                           std::span<const uint32_t> own_lists, Pool& pool);
// The queries have their keys.
std::vector<uint32_t> OwnListsOf(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                                 Pool& pool);

// Whether the job's options, or an index's old counts, may leave a query with fewer than k allowed rows in
// the lists of --nprobe. It then needs a last round, which a calibrated rule always has.
bool MayRunShort(const Plan& plan);

// A query is short if it has fewer than k rows once its first lists have answered. Its allowed rows could be
// anywhere, so it meets every row in the last round.
inline bool IsShort(bool has_probed, double first_floor) {
  return has_probed && first_floor == -std::numeric_limits<double>::infinity();
}

// The lists of APPROX's last round. A short query has none, nor has any before `from`. They end where there
// is no room for more.
Ragged<uint32_t> FurtherLists(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                              const ivf::FirstRound& first, std::span<const double> first_floors, size_t from,
                              Pool& pool);

// The plan outlives it.
std::shared_ptr<const Itinerary> MakeItinerary(Journey journey, Pool& pool);

}  // namespace nearjoin
