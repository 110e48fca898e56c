#include "cluster/coordinator/roster.h"

#include <algorithm>
#include <cmath>
#include <format>

#include "plan/build.h"

namespace nearjoin {
namespace {

constexpr double kHeartbeatsPerSecond = 800;
constexpr double kSilenceSeconds = 1.25;  // Besides three missed heartbeats.
constexpr double kOwnPauseSeconds = 0.5;
constexpr double kForgetSeconds = 3600;
constexpr double kPaceHalfLifeSeconds = 20;
constexpr double kForgetOutsiderSeconds = 30;

}  // namespace

Roster::News Roster::Hear(const Address& worker, Heartbeat heartbeat, double now) {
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
  if (!same_process) member.answered_at = now;
  if (now - member.answered_at > 2 * SilenceLimit()) return News::kStale;
  const bool was_alive = std::exchange(member.alive, true);
  member.latest = std::move(heartbeat);
  member.heard_at = now;
  if (was_alive) return same_process ? News::kSame : News::kRestarted;
  paced_for_ = std::max<double>(paced_for_, ++alive_);
  return News::kJoined;
}

bool Roster::NeedsPing(const Address& worker, double now) const {
  const auto member = members_.find(worker);
  return member != members_.end() && now - member->second.answered_at > SilenceLimit();
}

void Roster::HearPong(const Address& worker, double now) {
  if (const auto member = members_.find(worker); member != members_.end()) member->second.answered_at = now;
}

double Roster::SilenceLimit() const { return kSilenceSeconds + 3 * HeartbeatSeconds(); }

std::vector<Address> Roster::Expire(double now) {
  // A coordinator that was paused itself has not been listening.
  const double gap = now - std::exchange(checked_at_, now);
  listened_seconds_ += std::min(gap, kOwnPauseSeconds);
  const double faded = paced_for_ * std::exp2(-std::min(gap, kOwnPauseSeconds) / kPaceHalfLifeSeconds);
  paced_for_ = std::max<double>(faded, std::max(alive_, expected()));
  const double limit = SilenceLimit();
  has_listened_ |= listened_seconds_ > limit;
  std::vector<Address> lost;
  for (auto& [address, member] : members_) {
    if (gap > kOwnPauseSeconds) {
      member.heard_at = std::min(now, member.heard_at + gap);
      member.answered_at = std::min(now, member.answered_at + gap);
    }
  }
  const auto is_overdue = [&](const auto& entry) {
    return entry.second.alive && now - entry.second.heard_at > limit;
  };
  // Workers that die together were last heard up to a heartbeat apart. Each batch of losses costs new routes
  // for the whole fleet, so those that are nearly overdue go with the first.
  const double longest = std::ranges::any_of(members_, is_overdue) ? limit - HeartbeatSeconds() : limit;
  for (auto& [address, member] : members_) {
    if (!member.alive || now - member.heard_at <= longest) continue;
    member.alive = false;
    --alive_;
    lost.push_back(address);
  }
  std::erase_if(members_, [&](const auto& entry) { return now - entry.second.heard_at > kForgetSeconds; });
  std::erase_if(outsiders_,
                [&](const auto& entry) { return now - entry.second.heard_at > kForgetOutsiderSeconds; });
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

double Roster::HeartbeatSeconds() const { return std::max(0.25, paced_for_ / kHeartbeatsPerSecond); }

}  // namespace nearjoin
