// The hazards that are events or conditions of a run, rather than defects of a node.
#pragma once

#include <set>

#include "sim/auditor.h"
#include "sim/cast.h"
#include "sim/refused_writes.h"

namespace nearjoin::sim {

inline constexpr double kSlowLinkFactor = 1000;  // Payloads count so many times on slow links.

class Mishaps {
 public:
  struct Timing {
    double storm_seconds;         // No mishap begins later.
    double first_submit_seconds;  // Of any job.
    bool is_calm;                 // There is no storm, so nothing is delayed for long.
  };

  // The cast must be complete, but for its clients.
  Mishaps(World& world, Auditor& auditor, const Cast& cast, const std::set<Hazard>& hazards, Timing timing);

 private:
  void Arrange(Hazard hazard);
  void ReplaceWorkersInTurn();
  void MakeStandbyLead();
  void MakeStateReadOnly();
  void TakeFromCoordinator(Hazard hazard);
  void SlowWritersClocks();
  void RestartCoordinatorsBeforeSubmit();
  void SpoilWorkingFiles(bool deletes);
  void ShrinkWorkers();
  void LoseQuarter(std::vector<Address> workers);  // The first, for good.
  void MakeWorkersUneven();
  void HaveRowsReadTwice();
  void LoseRecords();
  void KillJanitorAtWrites();
  void StopGracefully(const Address& node);
  void RestartAfter(const Address& node, double seconds);
  // Often during the first job.
  double AnyMoment();

  World& world_;
  Dice& dice_;
  Auditor& auditor_;
  const Cast& cast_;
  Timing timing_;
  std::optional<RefusedWrites> refused_writes_;
};

}  // namespace nearjoin::sim
