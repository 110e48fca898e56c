// The steps whose tasks are blocks. An owner runs them, and calls these functions between its waits.
#pragma once

#include "join/result.h"
#include "join/span.h"
#include "work/steps/family.h"

namespace nearjoin {

// An owner can keep only so many holders busy.
inline constexpr uint32_t kHoldersPerOwner = 16;

StepKind BlockKind(Step::Kind kind, const char* activity);
// Adds a step for each pass, in which every block meets the stripes of that pass.
void AddSweep(Plan& plan, Step::Kind kind, uint32_t blocks, std::initializer_list<StepNumber> after = {});
Need ExcludedPairs(const Plan& plan, Step::Kind source, Selection selection, uint64_t most_bytes);

Role RoleOf(const Work& work, const Task& task, const Broadcasts& broadcasts);

// It is the same for these queries under every revision whose stripes have the same rows.
std::string WaypointUrl(const Plan& plan, const Step& step, const Partition& partition, const Rows& queries);
void SaveWaypoint(const Work& work, const std::string& url, const Waypoint& waypoint);
// Empty if it is missing or damaged.
std::optional<Waypoint> ReadWaypoint(const Work& work, const std::string& url);
// Any that stay go at the job's end.
void DeleteWaypoints(const Work& work, const std::vector<std::string>& urls);

WrittenPart WriteSlice(const Work& work, const Task& task, const Block& block, const ResultSlice& slice,
                       const std::vector<Batch>& carried, uint64_t attempt);
// For all of a block or a set of its queries, once they have met every stripe of the step and any slices are
// written.
Yield CloseBlock(const Work& work, const Task& task, const Block& block, const Broadcasts& broadcasts);
// Ends a block's task with what CloseBlock gave for each set, and keeps its product.
Yield JoinSets(const Work& work, const Task& task, std::vector<Yield> sets, const Broadcasts& broadcasts);

}  // namespace nearjoin
