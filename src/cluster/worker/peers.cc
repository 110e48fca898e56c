#include "cluster/worker/peers.h"

#include <algorithm>
#include <utility>

namespace nearjoin {
namespace {

constexpr double kPingSeconds = 1;
constexpr double kWarmSeconds = 15;
constexpr double kDeclinedSeconds = 1;
// A peer is unreachable after so long without a byte. Large networks are slower to connect.
constexpr double kSilenceSeconds = 3;
constexpr double kSilenceSecondsPerWorker = 0.012;
constexpr double kOwnPauseSeconds = 1;
constexpr int kWitnesses = 3;
// A single damaged message is just sent again. Several in a row are reported, in the next few heartbeats.
constexpr uint32_t kDamagedInARowToReport = 2;
constexpr double kGarbledSeconds = 3;

}  // namespace

void Peers::Send(const Address& to, PeerMessage body) {
  body.set_run_id(run_id_);
  if (to != runtime_.address()) bytes_shipped_ += body.ByteSizeLong();
  Message message;
  *message.mutable_peer() = std::move(body);
  runtime_.Send(to, std::move(message));
}

void Peers::Send(const Address& to, TileKey* (PeerMessage::*kind)(), const TileKey& key) {
  PeerMessage body;
  *(body.*kind)() = key;
  Send(to, std::move(body));
}

void Peers::Ping(const Address& peer, double interval) {
  Contact& contact = contacts_[peer];
  if (runtime_.Now() - contact.pinged_at < interval) return;
  contact.pinged_at = runtime_.Now();
  Message message;
  message.mutable_ping();
  runtime_.Send(peer, std::move(message));
}

void Peers::KeepWarm(const Address& peer) {
  if (peer != runtime_.address()) Ping(peer, kWarmSeconds);
}

bool Peers::HasDeclinedLately(const Address& peer) const {
  const auto contact = contacts_.find(peer);
  return contact != contacts_.end() && runtime_.Now() - contact->second.declined_at < kDeclinedSeconds;
}

void Peers::NoteRows(const Address& peer, bool are_intact) {
  Contact& contact = contacts_[peer];
  contact.damaged_in_a_row = are_intact ? 0 : contact.damaged_in_a_row + 1;
  if (contact.damaged_in_a_row >= kDamagedInARowToReport) contact.garbled_at = runtime_.Now();
}

double Peers::SilenceOf(const Address& peer, const Contact& contact) const {
  return std::min(runtime_.SilentFor(peer), runtime_.Now() - std::max(contact.heard_at, awake_since_));
}

bool Peers::IsUnreachable(const Address& peer, const Contact& contact) const {
  const double patience = kSilenceSeconds + kSilenceSecondsPerWorker * routes_.workers().size();
  return runtime_.Now() - contact.awaited_at < 2 * kPingSeconds &&
         std::min(SilenceOf(peer, contact), runtime_.Now() - contact.unanswered_since) > patience;
}

bool Peers::IsLost(const Address& peer, double since) {
  if (peer == runtime_.address()) return false;
  if (!routes_.TakesPart(peer)) return true;
  if (runtime_.Now() - since < kPingSeconds || !PingIfQuiet(peer)) return false;
  PingWitnesses();
  return IsUnreachable(peer, contacts_[peer]);
}

// One broken link does not show which end is at fault, so a few other workers are pinged too. If they are
// silent as well, the fault is this worker's.
void Peers::PingWitnesses() {
  if (runtime_.Now() - witnesses_pinged_at_ < kPingSeconds / 2) return;
  witnesses_pinged_at_ = runtime_.Now();
  const auto& workers = routes_.workers();
  const auto place = static_cast<int>(std::ranges::find(workers, runtime_.address()) - workers.begin());
  for (int next = 1; next <= kWitnesses && next < workers.size(); ++next)
    PingIfQuiet(workers[(place + next) % workers.size()]);
}

bool Peers::PingIfQuiet(const Address& peer) {
  const double now = runtime_.Now();
  Contact& contact = contacts_[peer];
  if (SilenceOf(peer, contact) < kPingSeconds) return false;
  // A wait that follows soon after another counts as the same silence.
  if (now - contact.awaited_at > 3 * kPingSeconds) contact.unanswered_since = now;
  contact.awaited_at = now;
  Ping(peer, kPingSeconds);
  return true;
}

// A worker that was paused itself has not been listening.
void Peers::Tick() {
  const double now = runtime_.Now();
  if (now - std::exchange(ticked_at_, now) > kOwnPauseSeconds) awake_since_ = now;
}

void Peers::Describe(Heartbeat& heartbeat) const {
  for (const auto& [peer, contact] : contacts_) {
    if (IsUnreachable(peer, contact)) heartbeat.add_unreachable(peer);
    if (runtime_.Now() - contact.garbled_at < kGarbledSeconds) heartbeat.add_garbled(peer);
  }
}

}  // namespace nearjoin
