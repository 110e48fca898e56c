// The workers that a coordinator can talk to. Standbys keep one too, so that they can take over at once.
#pragma once

#include <algorithm>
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
    double answered_at = 0;  // When it last answered a ping.
    bool alive = false;
  };

  // A worker of another generation of builds. It is never a member.
  struct Outsider {
    std::string cause;
    double heard_at = 0;
  };

  enum class News { kStale, kOutsider, kSame, kJoined, kRestarted };

  News Hear(const Address& worker, Heartbeat heartbeat, double now);
  // A worker that answers no pings counts as silent. Otherwise a leader whose orders are all lost would
  // stay in office.
  bool NeedsPing(const Address& worker, double now) const;
  void HearPong(const Address& worker, double now);
  // Returns the workers that have just been silent for too long.
  std::vector<Address> Expire(double now);

  const std::map<Address, Member>& members() const { return members_; }
  const std::map<Address, Outsider>& outsiders() const { return outsiders_; }
  // Notes that this many workers are expected to connect. 0 means unknown.
  void Expect(uint32_t workers) { expected_ = std::max(expected_, workers); }
  // Whether it has heard from all expected workers, or has listened for so long that any others must be lost.
  bool complete() const { return (expected_ > 0 && alive_ >= expected_) || has_listened_; }
  // How many a successor should expect. 0 if it cannot tell yet.
  uint32_t expected() const { return has_listened_ ? alive_ : expected_; }
  uint32_t alive() const { return alive_; }
  std::vector<Machine> Machines() const;
  Fleet Summarize() const;

  // Slower in a large cluster, to bound the coordinator's load.
  double HeartbeatSeconds() const;
  double SilenceLimit() const;

 private:
  std::map<Address, Member> members_;
  std::map<Address, Outsider> outsiders_;
  uint32_t alive_ = 0;
  uint32_t expected_ = 0;
  // The number of workers from which the heartbeat interval is worked out. It falls slowly, because workers
  // need time to hear of a shorter interval.
  double paced_for_ = 0;
  bool has_listened_ = false;
  double checked_at_ = 0;
  double listened_seconds_ = 0;
};

}  // namespace nearjoin
