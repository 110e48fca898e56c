// The hazards that give a job new plans while it scores.
#pragma once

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
  void LoseHalf();
  void ReviseAsRival(const std::string& job_id);
  void UpsetLeader();
  void TakeAway(const Address& node, double seconds, bool is_paused);

  World& world_;
  Dice& dice_;
  const Cast& cast_;
  Mishaps::Timing timing_;
  std::set<std::string> kept_;
};

}  // namespace nearjoin::sim
