#include "cluster/coordinator/store_budget.h"

#include <algorithm>
#include <ranges>

#include "cluster/timeouts.h"

namespace nearjoin {
namespace {

constexpr double kLeastBound = 4;
constexpr double kShrink = 0.7;
// Growth is slow just after the store has said "slow down", and quickens for as long as it does not.
constexpr double kLeastGrowth = 0.05;
constexpr double kMostGrowth = 0.5;
constexpr double kQuickening = 1.3;
// Any large store refuses a request now and then.
constexpr uint64_t kCallsPerTolerableOverload = 50;
// If fewer of the workers meet that, one of its servers is at fault, and the others should take their reads.
constexpr uint64_t kWorkersPerTolerableOverload = 8;
// Once the store's bandwidth is used up, more calls only make each one slower. These say when a call counts
// as quick or as slow.
constexpr double kQuickSeconds = 1.5;
constexpr double kQuickBytesPerSecond = 10e6;  // A call's time includes the work on its rows.
constexpr double kQuickFactor = 1.5;           // Of the best so far.
constexpr double kSlowFactor = 2.5;            // Of what is quick.

}  // namespace

StoreBudget::StoreBudget(const Layout& layout, double now, uint64_t read_bytes)
    : most_per_worker_(layout.reads_per_worker()),
      quick_seconds_(std::max(kQuickSeconds, static_cast<double>(read_bytes) / kQuickBytesPerSecond)),
      first_bound_(layout.reads_per_fleet()),
      bound_(first_bound_),
      growth_(kMostGrowth),
      period_began_at_(now) {}

void StoreBudget::Add(const Address& worker, const StoreUse& use) { accounts_[worker].use = use; }

void StoreBudget::Remove(const Address& worker) {
  extras_ -= accounts_.at(worker).extra;
  if (accounts_.at(worker).demand > 0) --callers_;
  accounts_.erase(worker);
  std::erase(waiting_, worker);
}

void StoreBudget::NoteUse(const Address& worker, const StoreUse& use, double now) {
  const StoreUse before = std::exchange(accounts_.at(worker).use, use);
  // The sums start again when a worker does.
  if (use.calls() < before.calls() || use.overloads() < before.overloads()) return;
  if (use.calls() > before.calls()) answered_at_ = now;
  if (use.overloads() > before.overloads()) overloaded_.insert(worker);
  period_.set_calls(period_.calls() + use.calls() - before.calls());
  period_.set_seconds(period_.seconds() + use.seconds() - before.seconds());
  period_.set_overloads(period_.overloads() + use.overloads() - before.overloads());
}

uint32_t StoreBudget::Share() const {
  return std::min<size_t>(most_per_worker_, bound() / std::max<size_t>(accounts_.size(), 1));
}

int64_t StoreBudget::Free() const { return bound() - Share() * std::ssize(accounts_) - extras_; }

uint32_t StoreBudget::ExtraWanted(const Account& account) const {
  return std::clamp(account.demand, Share(), most_per_worker_) - Share();
}

void StoreBudget::SetDemand(const Address& worker, uint32_t permits) {
  Account& account = accounts_.at(worker);
  if (std::exchange(account.demand, permits) > 0) --callers_;
  if (permits > 0) ++callers_;
  const int64_t gain = waiting_.empty() ? Free() : std::min<int64_t>(Free(), 0);
  const uint32_t extra = std::clamp<int64_t>(account.extra + gain, 0, ExtraWanted(account));
  extras_ += int64_t{extra} - std::exchange(account.extra, extra);
  if (extra < ExtraWanted(account) && !std::exchange(account.is_waiting, true)) waiting_.push_back(worker);
}

bool StoreBudget::CanHave(const Address& worker, uint32_t permits) const {
  return permits <= PermitsOf(worker) ||
         (permits <= most_per_worker_ && waiting_.empty() && permits - PermitsOf(worker) <= Free());
}

uint32_t StoreBudget::PermitsOf(const Address& worker) const {
  return std::min(most_per_worker_, Share() + accounts_.at(worker).extra);
}

std::vector<Address> StoreBudget::HandOut() {
  std::vector<Address> served;
  while (!waiting_.empty()) {
    Account& account = accounts_.at(waiting_.front());
    if (account.extra < ExtraWanted(account)) {
      if (Free() <= 0) break;
      ++account.extra;
      ++extras_;
      served.push_back(waiting_.front());
    }
    account.is_waiting = false;
    waiting_.pop_front();
  }
  return served;
}

void StoreBudget::Adjust(double now) {
  // A change shows only in the calls that start after it.
  if (now - period_began_at_ < std::max(kBudgetPeriodSeconds, latency_)) return;
  if (period_.calls() == 0 && period_.overloads() == 0) return;
  const StoreUse period = std::exchange(period_, {});
  period_began_at_ = now;
  if (period.calls() > 0) latency_ = period.seconds() / static_cast<double>(period.calls());

  double demand = 0;
  for (const Account& account : accounts_ | std::views::values)
    demand += std::min(account.demand, most_per_worker_);
  const bool is_widespread = std::exchange(overloaded_, {}).size() * kWorkersPerTolerableOverload >=
                             std::min<size_t>(accounts_.size(), bound());
  if (is_widespread && period.overloads() * kCallsPerTolerableOverload > period.calls()) {
    bound_ = std::max(kLeastBound, kShrink * std::clamp(demand, bound_ / 2, bound_));
    busy_until_ = now + kTroubleSeconds + latency_;
    growth_ = kLeastGrowth;
    return;
  }
  best_latency_ = std::min(best_latency_.value_or(latency_), latency_);
  const double quick = std::max(quick_seconds_, kQuickFactor * *best_latency_);
  if (latency_ > kSlowFactor * quick) {
    bound_ = std::max(std::min(bound_, first_bound_), kShrink * bound_);
  } else if (demand >= kShrink * bound_ && (latency_ < quick || bound_ < first_bound_)) {
    bound_ = std::min(bound_ * (1 + growth_) + 1,
                      std::max(first_bound_, static_cast<double>(accounts_.size()) * most_per_worker_));
    growth_ = std::min(kMostGrowth, kQuickening * growth_);
  }
}

bool StoreBudget::HasAnsweredLately(double now) const {
  return answered_at_ && now - *answered_at_ < kLongestRetrySeconds;
}

}  // namespace nearjoin
