#include "sim/hazard.h"

namespace nearjoin::sim {

const std::map<Hazard, std::string>& HazardNames() {
  using enum Hazard;
  static const std::map<Hazard, std::string> kNames = {{kOutputUnmounted, "output-unmounted"},
                                                       {kInputUnmounted, "input-unmounted"},
                                                       {kStateUnmounted, "state-unmounted"},
                                                       {kOutputReadOnly, "output-read-only"},
                                                       {kWrongKeys, "wrong-keys"},
                                                       {kWrongServe, "wrong-serve"},
                                                       {kCrashLoop, "crash-loop"},
                                                       {kTooSmall, "too-small"},
                                                       {kFailingAllocations, "failing-allocations"},
                                                       {kOtherBuild, "other-build"},
                                                       {kDamagingWorker, "damaging-worker"},
                                                       {kStoreHangs, "store-hangs"},
                                                       {kStateLost, "state-lost"},
                                                       {kScratchFull, "scratch-full"},
                                                       {kScratchDamaged, "scratch-damaged"},
                                                       {kScratchSlow, "scratch-slow"},
                                                       {kScratchGone, "scratch-gone"},
                                                       {kStandbyOutputUnmounted, "standby-output-unmounted"},
                                                       {kStandbyInputUnmounted, "standby-input-unmounted"},
                                                       {kStandbyStateUnmounted, "standby-state-unmounted"},
                                                       {kStandbyStoreHangs, "standby-store-hangs"},
                                                       {kDamagingNetwork, "damaging-network"},
                                                       {kStateReadOnly, "state-read-only"},
                                                       {kSlowWriterClock, "slow-writer-clock"},
                                                       {kFastCleanerClock, "fast-cleaner-clock"},
                                                       {kSubmitDuringRestart, "submit-during-restart"},
                                                       {kSubmitDuringTakeover, "submit-during-takeover"},
                                                       {kWorkingFileDeleted, "working-file-deleted"},
                                                       {kWorkingFileDamaged, "working-file-damaged"},
                                                       {kGracefulStop, "graceful-stop"},
                                                       {kWorkersShrink, "workers-shrink"},
                                                       {kUnevenWorkers, "uneven-workers"},
                                                       {kTightPlan, "tight-plan"},
                                                       {kSlowStore, "slow-store"},
                                                       {kSlowLinks, "slow-links"},
                                                       {kRecordsLost, "records-lost"},
                                                       {kKilledClean, "killed-clean"},
                                                       {kCoordinatorLosesState, "coordinator-loses-state"},
                                                       {kCoordinatorLosesShares, "coordinator-loses-shares"},
                                                       {kCoordinatorLosesKeys, "coordinator-loses-keys"},
                                                       {kStoreTimeouts, "store-timeouts"},
                                                       {kChurn, "churn"},
                                                       {kTcpBackOff, "tcp-back-off"},
                                                       {kSlowCpu, "slow-cpu"},
                                                       {kFleetHalves, "fleet-halves"},
                                                       {kRivalPlanner, "rival-planner"},
                                                       {kOwnerLost, "owner-lost"}};
  return kNames;
}

std::set<Hazard> DrawHazards(Dice& dice, std::optional<Hazard> only, bool is_pinned) {
  std::set<Hazard> hazards;
  for (int left = dice.Pick({0, 0, 1, 1, 2}); left > 0; --left) {
    // All are equally likely, yet a hazard that is added changes few of the seeds that tests name.
    constexpr uint64_t kFirstHazards = 40;
    const uint64_t draw = dice.Next();
    constexpr uint64_t kPinnedHazards = 44;
    const uint64_t any = draw / kFirstHazards % (is_pinned ? kPinnedHazards : HazardNames().size());
    hazards.insert(static_cast<Hazard>(any < kFirstHazards ? draw % kFirstHazards : any));
  }
  return only ? std::set{*only} : hazards;
}

}  // namespace nearjoin::sim
