// The workers that a coordinator can talk to. Standbys keep one too, so that they can take over at once.
#pragma once

#include <map>
#include <vector>

#include "cluster/runtime.h"
#include "planner/planner.h"

namespace nearjoin {

class Roster {
 public:
  struct Member {
    Heartbeat latest;
    double heard_at = 0;
    double answered_at = 0;  // A ping.
    bool alive = false;
  };

  enum class News { kStale, kSame, kJoined, kRestarted };

  News Hear(const Address& worker, Heartbeat heartbeat, double now);
  // A worker that answers no pings counts as silent. Otherwise a leader whose orders are all lost would
  // stay in office.
  bool NeedsPing(const Address& worker, double now) const;
  void HearPong(const Address& worker, double now);
  // Returns the workers that have just been silent for too long.
  std::vector<Address> Expire(double now);

  const std::map<Address, Member>& members() const { return members_; }
  // It has listened for long enough that any worker it has not heard is lost.
  bool complete() const { return listened_seconds_ > SilenceLimit(); }
  uint32_t alive() const { return alive_; }
  std::vector<Machine> Machines() const;
  Fleet Summarize() const;

  // Slower in a large cluster, to bound the coordinator's load.
  double HeartbeatSeconds() const;
  double SilenceLimit() const;

 private:
  std::map<Address, Member> members_;
  uint32_t alive_ = 0;
  double checked_at_ = 0;
  double listened_seconds_ = 0;
};

}  // namespace nearjoin
