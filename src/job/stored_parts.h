// Whether the store has a job's parts as their tasks wrote them. Those of other tasks must be made again
// before anyone proposes to commit.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

inline constexpr size_t kPartsReadAtOnce = 8;

// The paths of those of the job's own parts that the store does not show at their size.
std::set<std::string> MissingParts(Store& store, const Plan& plan,
                                   const google::protobuf::RepeatedPtrField<Part>& parts);
std::vector<Task> TasksWithMissingParts(Store& store, const Plan& plan, std::span<const Receipt> receipts);
// Reads every byte of the job's own parts, and returns the paths of those that are missing or damaged.
std::set<std::string> DamagedParts(Store& store, const Plan& plan, const Outcome& outcome, Pool& store_pool);
uint64_t BytesOf(const Outcome& outcome);

// All of the job's own parts, in lots that any node can check without the plan.
std::vector<PartLot> LotsOf(const Plan& plan, std::span<const Receipt> receipts);
// Reads every byte. Given a `witness`, a file whose reads keep failing while that one's do not is damaged
// too.
std::vector<Task> TasksWithDamagedParts(Store& store, const PartLot& lot, Pool& store_pool,
                                        const std::string& witness = "");

}  // namespace nearjoin
