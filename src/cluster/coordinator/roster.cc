#include "cluster/coordinator/roster.h"

#include <algorithm>
#include <cmath>
#include <format>

#include "plan/build.h"
#include "planner/memory_budget.h"

namespace nearjoin {
namespace {

// Each run counts from 0.
uint64_t PairsBetween(const Heartbeat& earlier, const Heartbeat& later) {
  const uint64_t before = earlier.counters().pairs();
  const uint64_t after = later.counters().pairs();
  return earlier.plan_id() == later.plan_id() && before <= after ? after - before : after;
}

}  // namespace
namespace {

constexpr uint32_t kMostUnansweredPings = 8;
constexpr double kMostPatience = 5;      // In silence limits.
constexpr double kHarmlessCrowding = 4;  // A worker whose cores are more crowded may be silent for longer.

}  // namespace

Roster::News Roster::Hear(const Address& worker, Heartbeat heartbeat) {
  const double now = runtime_.Now();
  if (heartbeat.build_generation() != kBuildGeneration) {
    const bool is_new = !outsiders_.contains(worker);
    outsiders_[worker] = {std::format("it runs another version of nearjoin: generation {}, where the "
                                      "coordinator's is {}",
                                      heartbeat.build_generation(), kBuildGeneration),
                          now};
    return is_new ? News::kOutsider : News::kStale;
  }
  outsiders_.erase(worker);
  Member& member = members_[worker];
  const bool same_process = member.latest.incarnation() == heartbeat.incarnation();
  if (same_process && heartbeat.sequence() <= member.latest.sequence()) return News::kStale;
  if (!same_process) member.unanswered_pings = 0;
  // A silence that only its grace has covered, or that cost the worker its place, was a fault of its own, and
  // says nothing about the others.
  if (same_process && member.alive && IsInTouch(worker, member, member.silent_for))
    patience_.NoteAnswerAfter(member.silent_for, now);
  member.silent_for = 0;
  member.heard_at = now;
  if (now >= member.ping_at) {
    Message message;
    message.mutable_ping()->set_epoch(epoch_);
    runtime_.Send(worker, std::move(message));
    ++member.unanswered_pings;
    member.ping_at = now + HeartbeatSeconds();
  }
  if (!member.alive && !IsInTouch(worker, member, runtime_.SilentFor(worker))) return News::kStale;
  const bool was_alive = std::exchange(member.alive, true);
  if (same_process) pairs_scored_ += PairsBetween(member.latest, heartbeat);
  if (member.latest.memory_bytes() < heartbeat.memory_bytes() ||
      (!was_alive && alive_ < Survivors(expected())))
    grew_at_ = now;
  ExcuseLinks(heartbeat);
  member.latest = std::move(heartbeat);
  if (was_alive) return same_process ? News::kSame : News::kRestarted;
  lately_alive_ = std::max<double>(lately_alive_, ++alive_);
  most_alive_ = std::max(most_alive_, alive_);
  return News::kJoined;
}

// A report outlasts the silence by a ping and a heartbeat.
void Roster::ExcuseLinks(Heartbeat& heartbeat) const {
  const double since = runtime_.Now() - kPingSeconds - 2 * HeartbeatSeconds();
  auto& peers = *heartbeat.mutable_unreachable();
  const auto was_silent = [&](const Address& peer) {
    const auto member = members_.find(peer);
    return member != members_.end() && member->second.suspected_at > since;
  };
  peers.erase(std::ranges::remove_if(peers, was_silent).begin(), peers.end());
}

bool Roster::IsSettled() const {
  return runtime_.Now() - grew_at_ > kGatheringSeconds && alive_ >= Survivors(expected());
}

void Roster::HearPong(const Address& worker) {
  const auto member = members_.find(worker);
  if (member == members_.end()) return;
  member->second.unanswered_pings = 0;
  member->second.ping_at = runtime_.Now() + SilenceLimit();
}

// The transport judges silence, since heartbeats may wait long for a busy loop.
bool Roster::IsInTouch(const Address& worker, const Member& member, double silence, double grace) const {
  const double learned = patience_.Seconds(SilenceLimit(), runtime_.Now()) / SilenceLimit();
  const double patience =
      std::min(kMostPatience, std::max(learned, member.latest.cores().measure() / kHarmlessCrowding));
  const double longest = std::min(kMostPatience * SilenceLimit(), SilenceLimit() + grace);
  return silence <= std::max(longest, patience * SilenceLimit()) &&
         member.unanswered_pings <= patience * kMostUnansweredPings && !outsiders_.contains(worker);
}

// This counts ticks, since a coordinator that was paused itself has not been listening.
std::vector<Address> Roster::Expire(const std::function<double(const Address&)>& grace_for) {
  const double now = runtime_.Now();
  listened_seconds_ += kTickSeconds;
  const double faded = lately_alive_ * std::exp2(-kTickSeconds / kHalfLifeSeconds);
  lately_alive_ = std::max<double>(faded, std::max(alive_, has_listened_ ? 0 : Awaited()));
  has_listened_ |= listened_seconds_ > SilenceLimit();
  std::vector<Address> lost;
  std::vector<Address> forgotten;
  for (auto& [address, member] : members_) {
    const double silence = runtime_.SilentFor(address);
    member.silent_for = std::max(member.silent_for, silence);
    if (!member.alive && now - member.heard_at > kForgetSeconds) forgotten.push_back(address);
    if (silence > SilenceLimit()) member.suspected_at = now;
    if (!member.alive || IsInTouch(address, member, silence) ||
        (grace_for && IsInTouch(address, member, silence, grace_for(address))))
      continue;
    member.alive = false;
    --alive_;
    lost.push_back(address);
  }
  for (const Address& address : forgotten) members_.erase(address);
  std::erase_if(outsiders_,
                [&](const auto& entry) { return now - entry.second.heard_at > kForgetOutsiderSeconds; });
  return lost;
}

std::vector<Machine> Roster::Machines(const std::function<bool(const Address&)>& counts) const {
  std::vector<Machine> machines;
  for (const auto& [address, member] : members_) {
    if (member.alive && (!counts || counts(address)))
      machines.push_back({member.latest.threads(), member.latest.memory_bytes(),
                          member.latest.scratch_bytes(), member.latest.cache()});
  }
  return machines;
}

bool Roster::Any(const std::function<bool(const Heartbeat&)>& holds) const {
  return std::ranges::any_of(
      members_, [&](const auto& each) { return each.second.alive && holds(each.second.latest); });
}

}  // namespace nearjoin
