// Breaks things at random, then heals a core of the cluster that must be able to finish every job.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "sim/cast.h"
#include "sim/judge.h"
#include "sim/world.h"

namespace nearjoin::sim {

class Nemesis {
 public:
  // Each run has only some kinds of fault, since with all at once the rarer states are never reached.
  Nemesis(World& world, CrashCounter& judge, Cast cast);

  // Leaves up to a quarter of the workers, and up to all but one coordinator, bad or broken for good.
  void HealCore();

 private:
  using Undo = std::function<void()>;
  using Fault = std::function<Undo()>;

  void DrawWeather();
  void DrawFaults();
  void StrikeLater();
  void Inflict(const Fault& fault, double seconds);
  void Ambush(const Address& writer, const std::string& url);
  void BreakForGood(const Address& node, bool is_worker);

  Address AnyNode();
  std::set<Address> Everyone() const;
  Undo Crash(const Address& node);
  Undo Pause(const Address& node);
  Undo Slow(const Address& node);
  Undo CutStore(const Address& node);
  Undo Sever(std::set<Address> from, std::set<Address> to, bool both_ways);
  Undo Split();
  Undo OnAllNodes(Undo (Nemesis::*fault)(const Address&));

  World& world_;
  Dice& dice_;
  CrashCounter& judge_;
  Cast cast_;
  std::vector<Address> nodes_;
  Weather fair_weather_;
  std::vector<Fault> faults_;
  double gap_seconds_;
  double ambush_chance_;
  std::map<uint64_t, Undo> active_;
  uint64_t inflicted_ = 0;
  bool healed_ = false;
};

}  // namespace nearjoin::sim
