// Queries that one task answers, and the best rows known for them.
#pragma once

#include <optional>
#include <vector>

#include "exchange/product.h"
#include "join/bearings.h"
#include "join/candidates.h"
#include "join/meetings.h"
#include "partition/broadcasts.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

// A deal leaves some blocks so many times larger than the mean.
inline constexpr double kLargestBlock = 1.25;

// A worker with an elevator has many blocks open. Only so many at once make copies of their rows.
inline uint32_t BusyBlocks(const Fleet& fleet) { return std::min(fleet.threads() + 1, 4U); }

struct Block {
  Rows queries;  // They have their keys, and the same order in every attempt and pass.
  Candidates best;
  Bearings bearings;
  // Set if the block is narrowed: which of its queries these are. See Role.
  std::optional<std::vector<uint32_t>> members;
  Meetings meetings;  // Empty if its queries probe.
};

// The order of a block's queries.
Batch InKeyOrder(const Batch& queries);

// The passes that hold the lists in which a block's own queries lie.
struct HomePasses {
  uint32_t first = 0;
  uint32_t end = 0;

  bool Has(uint32_t pass) const { return first <= pass && pass < end; }
};

// How much of a block takes part in a step, and what it takes from earlier ones.
struct Role {
  enum Share {
    kNone,
    // Only the queries that probe away from home, or further. The others' answers wait in the last whole
    // carry.
    kNarrowed,
    kWhole,
  };
  Share share = kWhole;
  HomePasses home;
  // An earlier step of the sweep has narrowed the block, and its carry has those queries.
  bool is_narrowed_already = false;
  std::vector<uint32_t> carries;  // The steps whose carries it takes, in order.
};

// `queries` selects the block's queries.
Role RoleOf(const Plan& plan, const Task& task, const Broadcasts& broadcasts, const Selection& queries);

// `inputs` ends with the role's carries. Unless the block is narrowed already, it begins with the block's
// queries, in any order, and their exclusions if the step TakesExclusions.
Block OpenBlock(const Plan& plan, const Step& step, const Role& role, const Broadcasts& broadcasts,
                const std::vector<Batch>& inputs, Pool& pool);
// The block once its spans have found `best` in this step. Throws if the stripes do not add up to the base,
// or if the step writes the result and a query that does not probe has missed one.
Block Searched(const Plan& plan, const Step& step, const Broadcasts& broadcasts, const Partition& partition,
               Block block, std::span<const Candidates> best, const MeetingsByStripe& met);
// What a block hands on to its next pass.
Product SavedAnswersOf(const Block& block, const Role& role);
// The whole carry that has the answers of all those that a block inherits. `rows` has those of each.
Batch JoinCarries(const Plan& plan, const Receipt& inherited, const std::vector<Batch>& rows);

// How many probes one search, or one block, may hold.
size_t MostProbes(const Plan& plan);

}  // namespace nearjoin
