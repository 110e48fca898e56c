#include "cluster/worker/peers.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "cluster/timeouts.h"

namespace nearjoin {
namespace {

// A single damaged message is just sent again. Several in a row are reported, in the next few heartbeats.
constexpr uint32_t kDamagedInARowToReport = 2;
constexpr int kPeersPerTest = 8;

}  // namespace

void Peers::Send(const Address& to, PeerMessage body) {
  body.set_plan_id(plan_id_);
  if (to != runtime_.address()) bytes_shipped_ += body.ByteSizeLong();
  Message message;
  *message.mutable_peer() = std::move(body);
  runtime_.Send(to, std::move(message));
}

void Peers::Send(const Address& to, TileKeys* (PeerMessage::*kind)(), const TileKeys& tiles) {
  PeerMessage body;
  *(body.*kind)() = tiles;
  Send(to, std::move(body));
}

void Peers::Ping(const Address& peer) {
  Contact& contact = contacts_[peer];
  if (runtime_.Now() - contact.pinged_at < kPingSeconds) return;
  contact.pinged_at = runtime_.Now();
  if (!contact.awaited_since) contact.awaited_since = runtime_.Now();
  Message message;
  message.mutable_ping();
  runtime_.Send(peer, std::move(message));
}

bool Peers::HasDeclinedLately(const Address& peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() && runtime_.Now() - contact->second.declined_at < kPingSeconds;
}

void Peers::NoteRows(const Address& peer, bool are_intact) {
  Contact& contact = contacts_[peer];
  contact.damaged_in_a_row = are_intact ? 0 : contact.damaged_in_a_row + 1;
  if (contact.damaged_in_a_row >= kDamagedInARowToReport) contact.garbled_at = runtime_.Now();
}

double Peers::UnansweredSeconds(const Address& peer) const {
  const auto quiet = quiet_ticks_.find(peer);
  return quiet == quiet_ticks_.end() ? 0 : std::min(quiet->second * kTickSeconds, runtime_.SilentFor(peer));
}

bool Peers::IsSilent(const Address& peer) const { return UnansweredSeconds(peer) >= kQuietSeconds; }

// A link that has never carried anything is not congested.
bool Peers::IsUnreachable(const Address& peer) const {
  const bool has_worked = runtime_.SilentFor(peer) < runtime_.Now() - began_at_;
  return UnansweredSeconds(peer) >
         UnreachableSecondsAmong(has_worked ? static_cast<double>(routes().workers().size()) : 1);
}

bool Peers::IsLost(const Address& peer, double since) {
  if (peer == runtime_.address()) return false;
  if (!routes().TakesPart(peer)) return true;
  if (runtime_.Now() - since < kQuietSeconds || runtime_.SilentFor(peer) < kQuietSeconds) return false;
  Ping(peer);
  if (runtime_.SilentFor(peer) > runtime_.Now() - contacts_[peer].pinged_at) quiet_ticks_.try_emplace(peer);
  return IsUnreachable(peer);
}

void Peers::NotePong(const Address& peer) {
  Contact& contact = contacts_[peer];
  contact.is_reported = false;
  const std::optional<double> since = std::exchange(contact.awaited_since, {});
  if (since)
    patience_.NoteAnswerAfter(std::min(runtime_.Now() - *since, kBrokenLinkSeconds / 3), runtime_.Now());
}

void Peers::TestLinks() {
  const std::vector<Address>& workers = routes().workers();
  for (int left = kPeersPerTest; left > 0 && !workers.empty(); --left) {
    const Address& peer = workers[(Hash(runtime_.address()) / 2 + tested_++) % workers.size()];
    Ping(peer);
    IsLost(peer, kNever);
  }
}

void Peers::Tick() {
  std::erase_if(quiet_ticks_, [&](const auto& quiet) {
    return runtime_.SilentFor(quiet.first) < kQuietSeconds || !routes().TakesPart(quiet.first);
  });
  for (auto& [peer, ticks] : quiet_ticks_) {
    ++ticks;
    Ping(peer);
    contacts_[peer].is_reported |=
        IsUnreachable(peer) && UnansweredSeconds(peer) > patience_.Seconds(0, runtime_.Now());
  }
  for (auto& [peer, contact] : contacts_) {
    if (contact.is_reported && !routes().TakesPart(peer)) contact.is_reported = false;
    if (contact.is_reported) Ping(peer);
  }
}

void Peers::Describe(Heartbeat& heartbeat) const {
  heartbeat.set_routes_name(log_.name());
  heartbeat.set_route_changes(log_.size());
  heartbeat.set_late_peer_seconds(static_cast<float>(patience_.LongestSilence(runtime_.Now())));
  for (const auto& [peer, contact] : contacts_) {
    if (contact.is_reported) heartbeat.add_unreachable(peer);
    if (runtime_.Now() - contact.garbled_at < kReportedSeconds) heartbeat.add_garbled(peer);
  }
}

}  // namespace nearjoin
