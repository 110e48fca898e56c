#include "cluster/coordinator/hold_ups.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>
#include <utility>

#include "cluster/timeouts.h"

namespace nearjoin {
namespace {

// Sound holders differ by so much, and a copy would not mend that.
constexpr double kBearableIdleShare = 0.2;
// A copy takes only a share of what is left once it is loaded.
constexpr double kCostsToRepay = 4;
constexpr double kStandstillSeconds = 2 * kStalledSeconds;

HoldUps::Case CaseOf(const Address& holder, std::vector<StripeWait> waits, double share, double all_queries) {
  HoldUps::Case found{holder, share};
  std::ranges::stable_sort(waits, std::greater(), &StripeWait::queries);
  for (double queries = 0; const StripeWait& wait : waits) {
    found.stripes.push_back(wait.stripe());
    found.most_copies += queries < share * all_queries ? 1 : 0;
    queries += static_cast<double>(wait.queries());
  }
  return found;
}

}  // namespace

std::optional<std::string> HoldUps::NameStandstill(const std::map<Address, const Heartbeat*>& holders,
                                                   double now) {
  decltype(oldest_) oldest;
  for (const auto& [holder, says] : holders) {
    for (const StripeWait& wait : says->waits()) {
      if (!oldest || wait.oldest_block() < std::get<0>(*oldest) ||
          (wait.oldest_block() == std::get<0>(*oldest) &&
           oldest_ == std::tuple(wait.oldest_block(), wait.stripe(), holder)))
        oldest = {wait.oldest_block(), wait.stripe(), holder};
    }
  }
  if (std::exchange(oldest_, oldest) != oldest) name_oldest_at_ = now + kStandstillSeconds;
  if (!oldest || now < name_oldest_at_) return std::nullopt;
  name_oldest_at_ = INFINITY;
  const auto& [block, stripe, holder] = *oldest;
  return std::format("the oldest block, {}, has waited {} s for stripe {} on {}", block, kStandstillSeconds,
                     stripe, holder);
}

void HoldUps::ExcuseAll(double now) {
  looked_at_ = now;
  for (Account& account : accounts_ | std::views::values) account.charge = {};
}

std::vector<HoldUps::Case> HoldUps::Look(const std::map<Address, const Heartbeat*>& holders,
                                         uint32_t last_old_block, double copy_seconds, double now) {
  // Heartbeats say little of a longer time.
  const double seconds = std::min(now - std::exchange(looked_at_, now), kPingSeconds);
  std::erase_if(accounts_, [&](const auto& account) { return !holders.contains(account.first); });
  double all_idle = 0;
  for (const Heartbeat* says : holders | std::views::values) all_idle += says->idle_share();
  std::vector<Case> cases;
  for (const auto& [holder, says] : holders) {
    auto& [idle_share, charge] = accounts_[holder];
    idle_share += (says->idle_share() - idle_share) * (1 - std::exp(-seconds / kSpeedWindowSeconds));
    std::vector<StripeWait> awaited;
    double queries = 0;
    for (const StripeWait& wait : says->waits()) {
      queries += static_cast<double>(wait.queries());
      if (wait.oldest_block() <= last_old_block) awaited.push_back(wait);
    }
    const double gap = all_idle / static_cast<double>(holders.size()) - says->idle_share();
    if (charge.seconds <= 0) charge = {.since = now - seconds};
    charge.seconds += seconds * ((awaited.empty() ? std::min(gap, 0.0) : gap) - kBearableIdleShare);
    if (queries >= charge.most_queries)
      std::tie(charge.most_queries, charge.most_at) = std::pair(queries, now);
    const double cost = kPingSeconds + copy_seconds;  // The shares are about a second old.
    // At the pace at which its queue has shrunk.
    const bool outlasts_a_copy =
        queries * (now - charge.most_at) >= kCostsToRepay * cost * (charge.most_queries - queries);
    if (awaited.empty() || charge.seconds < cost || !outlasts_a_copy) continue;
    const double share = kBearableIdleShare + charge.seconds / (now - charge.since);
    cases.push_back(CaseOf(holder, std::move(awaited), share, queries));
  }
  std::ranges::stable_sort(cases, std::greater(),
                           [&](const Case& each) { return accounts_.at(each.holder).charge.seconds; });
  return cases;
}

}  // namespace nearjoin
