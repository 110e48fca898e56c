// A worker's view of the other workers in one run: where things are, and who is silent or sends damaged rows.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/patience.h"
#include "cluster/route_log.h"

namespace nearjoin {

class Peers {
 public:
  Peers(Runtime& runtime, std::string plan_id) : runtime_(runtime), plan_id_(std::move(plan_id)) {}

  const std::string& plan_id() const { return plan_id_; }
  const RouteTable& routes() const { return log_.table(); }
  RouteLog& route_log() { return log_; }
  uint64_t bytes_shipped() const { return bytes_shipped_; }

  void Send(const Address& to, PeerMessage body);
  // Sends a message whose whole body is some tiles' keys, such as `&PeerMessage::mutable_offer`.
  void Send(const Address& to, TileKeys* (PeerMessage::*kind)(), const TileKeys& tiles);
  // Pings the next few peers, and reports those that stay silent. That also opens the connections, whose
  // first packets can take seconds.
  void TestLinks();
  bool has_tested_all() const { return tested_ >= routes().workers().size(); }

  void NoteDeclined(const Address& peer) { contacts_[peer].declined_at = runtime_.Now(); }
  bool HasDeclinedLately(const Address& peer) const;
  // Rows from the peer have passed their checksum, or failed it.
  void NoteRows(const Address& peer, bool are_intact);
  // Call this repeatedly for a peer whose answer has been awaited from `since` on. It pings a quiet peer, and
  // returns true if the peer has left the job or stays silent.
  bool IsLost(const Address& peer, double since);
  // The peer was awaited, and has sent nothing for a second or more, in spite of a ping. Others are the
  // better choice until it answers one.
  bool IsSilent(const Address& peer) const;
  void NotePong(const Address& peer);

  void Tick();
  void Describe(Heartbeat& heartbeat) const;

 private:
  static constexpr double kNever = -1e18;
  struct Contact {
    double declined_at = kNever;
    double pinged_at = kNever;
    std::optional<double> awaited_since;  // Its first ping since the last pong.
    bool is_reported = false;  // As unreachable. Only a pong ends that, since a link may be cut one way.
    uint32_t damaged_in_a_row = 0;
    double garbled_at = kNever;
  };

  void Ping(const Address& peer);
  // Since the first ping that the peer has left unanswered. 0 if there is none.
  double UnansweredSeconds(const Address& peer) const;
  bool IsUnreachable(const Address& peer) const;

  Runtime& runtime_;
  std::string plan_id_;
  const double began_at_ = runtime_.Now();
  RouteLog log_{runtime_};
  std::map<Address, Contact> contacts_;
  std::map<Address, int> quiet_ticks_;  // Ticks leave out the worker's own pauses.
  size_t tested_ = 0;
  Patience patience_{kHalfLifeSeconds};
  uint64_t bytes_shipped_ = 0;
};

}  // namespace nearjoin
