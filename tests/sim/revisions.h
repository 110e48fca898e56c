// The hazards after which a job goes on from work that it has saved: new plans, and lost owners.
#pragma once

#include <map>
#include <set>

#include "sim/mishaps.h"

namespace nearjoin::sim {

class Revisions {
 public:
  Revisions(World& world, const Cast& cast, const std::set<Hazard>& hazards, Mishaps::Timing timing);

  // What the stored revisions have inherited, so that a search can show that it got that far.
  const std::set<std::string>& kept() const { return kept_; }

 private:
  bool MayStrike() const { return timing_.is_calm || world_.timeline.now() < timing_.storm_seconds; }
  void OnRevision(const std::string& url);
  void LosePartOf(const Plan& plan);
  void LoseOwnersAtWaypoints();
  void LoseHalf();
  void ReviseAsRival(const std::string& job_id);
  void UpsetLeader();
  void TakeAway(const Address& node, double seconds, bool is_paused);

  World& world_;
  Dice& dice_;
  const Cast& cast_;
  Mishaps::Timing timing_;
  std::set<std::string> kept_;
  std::map<std::string, std::string> doomed_parts_;  // By run.
};

}  // namespace nearjoin::sim
