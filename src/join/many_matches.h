// Under a threshold most queries have far fewer than k matches, so a plan has room only for the usual few.
//
// A search that fills a query's room is repeated for that query with more. Queries that together have over
// Bounds::span_candidates are crowded (join/crowding.h). One query never is.
#pragma once

#include <functional>

#include "join/stripe.h"

namespace nearjoin {

// How many neighbours a step looks for, and for how many a query's share of the memory is planned.
uint32_t NeighboursIn(const Plan& plan, Step::Kind kind);
uint32_t PlannedNeighbours(const Plan& plan);
// The most queries that the step searches together. Those of a sample are too few to be crowded.
uint32_t SpanRowsIn(const Plan& plan, Step::Kind kind);
// Those of them whose probes fit too. `rule_probes` is the mean of the rule for probing, once there is one.
uint32_t SpanRowsWithProbes(const Plan& plan, Step::Kind kind, std::optional<double> rule_probes = {});

// Gives each of the tile's queries its NeighboursIn the step. It may stop early if they are crowded.
// `best` finds the best k of some of them.
Scored FindMatches(const Plan& plan, Step::Kind kind, const TileInput& tile,
                   const std::function<Scored(const TileInput&, uint32_t k)>& best);

// For the candidates of some queries that may have this share of the room.
bool AreCrowded(const Plan& plan, size_t queries, const Candidates& candidates, double share = 1);
// The candidates are those of these rows of `queries`.
Error CrowdedError(const Rows& queries, std::span<const uint32_t> rows, const Candidates& candidates);

}  // namespace nearjoin
