// The workers that a coordinator can talk to. Standbys keep one too, so that they can take over at once.
//
// A worker is alive from a heartbeat on. It is lost once its connection closes, or it has long been silent or
// left pings unanswered, and it may come back. A heartbeat has a worker's whole state, so only the latest is
// kept. A new incarnation means that the worker has restarted, and has lost all that it held in memory.
//
// A silent worker is only suspected for as long as its job would rather wait than repeat its work, or such
// silences have lately ended. That its peers do not hear it either says nothing about their links.
//
// A loss is only a guess. The worker may still run and write, so nothing may rest on its having stopped.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "base/patience.h"
#include "cluster/runtime.h"
#include "cluster/timeouts.h"
#include "planner/planner.h"

namespace nearjoin {

class Roster {
 public:
  struct Member {
    Heartbeat latest;
    double heard_at = 0;
    double ping_at = 0;
    uint32_t unanswered_pings = 0;
    double silent_for = 0;  // At most, since its latest heartbeat.
    double suspected_at = -INFINITY;
    bool alive = false;
  };

  // A worker of another generation of builds. It is never a member.
  struct Outsider {
    std::string cause;
    double heard_at = 0;
  };

  enum class News { kStale, kOutsider, kSame, kJoined, kRestarted };

  explicit Roster(Runtime& runtime) : runtime_(runtime) {}

  // It pings the worker now and then. One that answers no pings counts as silent, or a leader whose orders
  // are all lost would stay in office.
  News Hear(const Address& worker, Heartbeat heartbeat);
  void HearPong(const Address& worker);
  // Of this coordinator's lead, for its pings. 0 if it stands by.
  uint64_t epoch() const { return epoch_; }
  void set_epoch(uint64_t epoch) { epoch_ = epoch; }
  // Returns the workers whose connections have just closed, or been silent for too long. `grace_for` says
  // how long past the silence limit a worker is worth waiting for.
  std::vector<Address> Expire(const std::function<double(const Address&)>& grace_for = {});

  const std::map<Address, Member>& members() const { return members_; }
  const std::map<Address, Outsider>& outsiders() const { return outsiders_; }
  // Both note that this many workers are expected to connect. 0 means unknown. An earlier leader's count is
  // passed on, and the operator's is not.
  void Inherit(uint32_t workers) { inherited_ = std::max(inherited_, workers); }
  void BeTold(uint32_t workers) { told_ = workers; }
  // Whether it has heard from all expected workers, or has listened for so long that any others must be lost.
  bool complete() const { return (Awaited() > 0 && alive_ >= Awaited()) || has_listened_; }
  // How many a successor should expect: the most there have been, since a lost worker may come back with it.
  // 0 if it cannot tell yet.
  uint32_t expected() const { return complete() || inherited_ > 0 ? std::max(inherited_, most_alive_) : 0; }
  // No more workers are likely to come: none has for a while, and few are away.
  bool IsSettled() const;
  uint32_t alive() const { return alive_; }
  // Those that were lost fade from this count, by half in kHalfLifeSeconds.
  size_t lately_alive() const { return std::lround(lately_alive_); }
  std::vector<Machine> Machines(const std::function<bool(const Address&)>& counts = {}) const;
  // Whether that holds for the latest heartbeat of any living worker.
  bool Any(const std::function<bool(const Heartbeat&)>& holds) const;

  // Workers need time to hear of a shorter interval.
  double HeartbeatSeconds() const { return HeartbeatSecondsAmong(lately_alive_); }
  double SilenceLimit() const { return SilenceLimitAt(HeartbeatSeconds()); }
  // For how long it has been silent beyond that limit.
  double SuspectedFor(const Address& worker) const { return members_.at(worker).silent_for - SilenceLimit(); }
  bool IsSuspected(const Address& worker) const { return SuspectedFor(worker) > 0; }

  uint64_t pairs_scored() const { return pairs_scored_; }

 private:
  uint32_t Awaited() const { return std::max(inherited_, told_); }
  bool IsInTouch(const Address& worker, const Member& member, double silence, double grace = 0) const;
  void ExcuseLinks(Heartbeat& heartbeat) const;

  Runtime& runtime_;
  std::map<Address, Member> members_;
  std::map<Address, Outsider> outsiders_;
  uint64_t epoch_ = 0;
  uint32_t alive_ = 0;
  uint32_t most_alive_ = 0;
  uint32_t inherited_ = 0;
  uint32_t told_ = 0;
  double lately_alive_ = 0;
  double grew_at_ = 0;
  Patience patience_{kHalfLifeSeconds};
  bool has_listened_ = false;
  double listened_seconds_ = 0;
  uint64_t pairs_scored_ = 0;
};

}  // namespace nearjoin
