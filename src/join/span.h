// Consecutive queries of a block that are searched together, and how far their search has come.
// A span is immutable: each step gives a new one, so it may run on any thread, and be repeated.
#pragma once

#include <cmath>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "join/block.h"
#include "join/itinerary.h"
#include "join/stripe.h"

namespace nearjoin {

// What a stripe found for a subset.
struct VisitResult {
  std::shared_ptr<const QuerySubset> subset;
  Candidates candidates;
  std::optional<uint32_t> stripe;  // None for a waypoint's answers.
  uint64_t fingerprint = 0;        // Of what its holder searched.
};

// What the tiles of a visit add up to.
struct VisitSums {
  uint64_t pairs = 0;
  uint64_t meetings = 0;  // See join/meetings.h.
};

// How far a span's search has come.
struct Waypoint {
  std::map<uint64_t, VisitSums> visits;  // By name, for those whose answers are in `best`.
  Candidates best;
};

// The subset's share of some queries and their floors.
TileInput TileOf(const QuerySubset& subset, const Rows& queries, const Floors& floors);
Floors FloorsAt(std::span<const uint32_t> members, const Floors& floors);

// Whether both send each list's probes to the same stripes.
bool RouteAlike(const Plan& plan, const Partition& one, const Partition& other);

class Span {
 public:
  // Takes as many of the block's queries from `first` on as memory allows. The plan outlives the span.
  Span(const Plan& plan, const Step& step, const Broadcasts& broadcasts,
       std::shared_ptr<const Partition> partition, const Block& block, size_t first, Pool& pool);

  size_t size() const { return queries_.size(); }
  const Rows& queries() const { return queries_; }
  const Candidates& found() const { return best_; }
  // Once the search is over.
  Candidates best() const { return is_last_search_ ? Uncapped(best_) : best_; }

  // Throws if a result is from other rows than its stripe should have, or if the queries are crowded.
  Span Merged(const std::vector<VisitResult>& results) const;
  // Returns the next round that has any visit, and the span that has begun it. All earlier visits must be
  // merged first. A round with no visits means that the search is over.
  std::pair<Span, Round> NextRound(Pool& pool) const;
  // The same under the final partition, which must RouteAlike with the one that it began under.
  Span Under(std::shared_ptr<const Partition> partition) const;
  // Once the search is over. Throws if its queries probe, and these are not the meetings of all its rounds.
  void RequireAnswered(const MeetingsByStripe& met) const;
  TileInput TileFor(const QuerySubset& subset) const;
  Floors FloorsFor(std::span<const uint32_t> members) const;
  // The SumOfPositions of the subset's members, but for those at the `doubted` places.
  uint64_t SumOfSettled(const QuerySubset& subset, std::span<const uint32_t> doubted) const;

 private:
  Floors WithSieve(Floors floors, std::span<const uint32_t> members) const;

  const Plan* plan_;
  StripeRange stripes_;
  std::optional<Dues> dues_;
  uint32_t neighbours_;
  std::shared_ptr<const std::vector<double>> thresholds_;
  uint32_t spare_;  // Of the neighbours, those that only tell a cut-off.
  bool is_last_search_;
  double share_of_room_ = INFINITY;  // Of its block's, for matches.
  std::optional<float> margin_;
  Rows queries_;  // With Columns::OfTile.
  uint64_t sum_of_positions_ = 0;
  std::shared_ptr<const Partition> partition_;
  std::shared_ptr<const Itinerary> itinerary_;
  uint32_t rounds_begun_ = 0;
  size_t rest_ = 0;  // Of the last of them.
  Candidates best_;
  Floors floors_;
};

}  // namespace nearjoin
