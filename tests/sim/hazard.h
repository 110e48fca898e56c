// What a seed may draw besides the storm of crashes, pauses and partitions. Each has a name, to search by.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "sim/dice.h"

namespace nearjoin::sim {

enum class Hazard : uint8_t {
  // A worker that is bad for the whole run. Where a share is not mounted, it sees an empty disk of its own.
  kOutputUnmounted,
  kInputUnmounted,
  kStateUnmounted,
  kOutputReadOnly,
  kWrongKeys,
  kWrongServe,
  kCrashLoop,
  kTooSmall,
  kFailingAllocations,
  kOtherBuild,
  kDamagingWorker,
  // From some call to the store on.
  kStoreHangs,
  kStateLost,
  // Its scratch is bad from the start, or from some call on.
  kScratchFull,
  kScratchDamaged,
  kScratchSlow,
  kScratchGone,
  // A standby that is bad for the whole run.
  kStandbyOutputUnmounted,
  kStandbyInputUnmounted,
  kStandbyStateUnmounted,
  kStandbyStoreHangs,
  // No node is to blame for the rest.
  kDamagingNetwork,
  kStateReadOnly,
  kSlowWriterClock,
  kFastCleanerClock,
  kSubmitDuringRestart,
  kSubmitDuringTakeover,
  kWorkingFileDeleted,
  kWorkingFileDamaged,
  kGracefulStop,
  kWorkersShrink,
  kUnevenWorkers,
  kTightPlan,
  kSlowStore,
  kSlowLinks,
  kRecordsLost,
  kKilledClean,
  // A running coordinator, most often the leader, loses this for a while.
  kCoordinatorLosesState,
  kCoordinatorLosesShares,
  kCoordinatorLosesKeys,
  // Until the storm ends.
  kStoreTimeouts,
  kChurn,
  kTcpBackOff,
  // One more worker that is bad for the whole run.
  kSlowCpu,
  // See revisions.h.
  kFleetHalves,
  kRivalPlanner,
  kOwnerLost,
};

inline bool IsBadWorker(Hazard hazard) {
  return hazard < Hazard::kStandbyOutputUnmounted || hazard == Hazard::kSlowCpu;
}
inline bool IsBadScratch(Hazard hazard) {
  return hazard >= Hazard::kScratchFull && hazard <= Hazard::kScratchGone;
}
inline bool IsBadStandby(Hazard hazard) { return !IsBadWorker(hazard) && hazard < Hazard::kDamagingNetwork; }

const std::map<Hazard, std::string>& HazardNames();

// None, one or two. With `only`, that one alone. A pinned seed draws none that came later.
std::set<Hazard> DrawHazards(Dice& dice, std::optional<Hazard> only, bool is_pinned);

}  // namespace nearjoin::sim
