#include "cluster/coordinator/roster.h"

#include <algorithm>

namespace nearjoin {
namespace {

constexpr double kHeartbeatsPerSecond = 800;
constexpr double kSilenceSeconds = 1.25;  // Besides three missed heartbeats.
constexpr double kOwnPauseSeconds = 0.5;
constexpr double kForgetSeconds = 3600;

}  // namespace

Roster::News Roster::Hear(const Address& worker, Heartbeat heartbeat, double now) {
  Member& member = members_[worker];
  const bool same_process = member.latest.incarnation() == heartbeat.incarnation();
  if (same_process && heartbeat.sequence() <= member.latest.sequence()) return News::kStale;
  if (!same_process) member.answered_at = now;
  if (now - member.answered_at > 2 * SilenceLimit()) return News::kStale;
  const bool was_alive = std::exchange(member.alive, true);
  member.latest = std::move(heartbeat);
  member.heard_at = now;
  if (was_alive) return same_process ? News::kSame : News::kRestarted;
  ++alive_;
  return News::kJoined;
}

bool Roster::NeedsPing(const Address& worker, double now) const {
  return now - members_.at(worker).answered_at > SilenceLimit();
}

void Roster::HearPong(const Address& worker, double now) {
  if (const auto member = members_.find(worker); member != members_.end()) member->second.answered_at = now;
}

double Roster::SilenceLimit() const { return kSilenceSeconds + 3 * HeartbeatSeconds(); }

std::vector<Address> Roster::Expire(double now) {
  // A coordinator that was paused itself has not been listening.
  const double gap = now - std::exchange(checked_at_, now);
  listened_seconds_ += std::min(gap, kOwnPauseSeconds);
  const double limit = SilenceLimit();
  std::vector<Address> lost;
  for (auto& [address, member] : members_) {
    if (gap > kOwnPauseSeconds) {
      member.heard_at = std::min(now, member.heard_at + gap);
      member.answered_at = std::min(now, member.answered_at + gap);
    }
    if (!member.alive || now - member.heard_at <= limit) continue;
    member.alive = false;
    --alive_;
    lost.push_back(address);
  }
  std::erase_if(members_, [&](const auto& entry) { return now - entry.second.heard_at > kForgetSeconds; });
  return lost;
}

std::vector<Machine> Roster::Machines() const {
  std::vector<Machine> machines;
  for (const auto& [address, member] : members_) {
    if (member.alive) machines.push_back({member.latest.threads(), member.latest.memory_bytes()});
  }
  return machines;
}

Fleet Roster::Summarize() const {
  Fleet fleet;
  std::vector<uint32_t> threads;
  for (const auto& [address, member] : members_) {
    if (!member.alive) continue;
    const uint64_t memory = member.latest.memory_bytes();
    fleet.set_memory_bytes(threads.empty() ? memory : std::min(fleet.memory_bytes(), memory));
    threads.push_back(member.latest.threads());
  }
  std::ranges::sort(threads);
  fleet.set_workers(threads.size());
  fleet.set_threads(threads.empty() ? 0 : threads[threads.size() / 2]);
  return fleet;
}

double Roster::HeartbeatSeconds() const {
  return std::max(0.25, static_cast<double>(members_.size()) / kHeartbeatsPerSecond);
}

}  // namespace nearjoin
