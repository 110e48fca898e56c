#include "cluster/coordinator/shares.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "planner/memory_budget.h"

namespace nearjoin {
namespace {

// A job is short beside one that has this many times its seconds left.
constexpr double kShortRatio = 4;
constexpr double kStartSeconds = 1;  // What any job may take besides its work.
constexpr double kUrgentSlowdown = 2;
constexpr size_t kWorkersPerLoan =
    16;  // Of a large fleet, a short job gets this share even if less would do.

size_t Minus(size_t one, size_t other) { return one - std::min(one, other); }

class Sharing {
 public:
  Sharing(std::span<const Claim> claims, size_t workers)
      : claims_(claims.begin(), claims.end()), workers_(workers), free_(workers) {
    for (Claim& claim : claims_) {
      claim.wanted = std::min(std::max(claim.wanted, claim.fewest) + claim.useless, workers);
      claim.fewest = std::min(claim.fewest + claim.useless, claim.wanted);
      if (claim.held) claim.held = std::min(*claim.held, claim.wanted);
      held_by_later_ += claim.held.value_or(0);
    }
  }

  std::vector<size_t> Run() {
    for (const Claim& claim : claims_) {
      held_by_later_ -= claim.held.value_or(0);
      const size_t share = ShareOf(claim);
      if (share > free_) shares_[*longest_] -= share - free_;
      free_ = Minus(free_, share);
      is_any_waiting_ |= share == 0;
      if (share > 0 && (!longest_ || SecondsOf(claim) > SecondsOf(claims_[*longest_])))
        longest_ = shares_.size();
      shares_.push_back(share);
    }
    return shares_;
  }

 private:
  static double SecondsOf(const Claim& claim) {
    return claim.work.value_or(0) / static_cast<double>(claim.wanted);
  }

  // The fewest workers on which the job takes no longer than that.
  static std::optional<size_t> CrewFor(const Claim& claim, double seconds) {
    if (!claim.work || seconds <= 0 || SecondsOf(claim) > seconds) return std::nullopt;
    return std::clamp(static_cast<size_t>(std::ceil(*claim.work / seconds)), claim.fewest, claim.wanted);
  }

  static size_t MostOf(const Claim& claim, size_t workers) {
    return std::max<size_t>(claim.fewest, Survivors(workers));
  }

  size_t Wish(const Claim& claim) const {
    const auto few = CrewFor(claim, kUrgentSlowdown * SecondsOf(claim) + kStartSeconds);
    if (!few || *few > workers_ / 4) return claim.wanted;
    return std::clamp(std::max(Minus(free_, held_by_later_), claim.held.value_or(0)), *few, claim.wanted);
  }

  size_t Lendable(const Claim& borrower) const {
    if (!longest_ || claims_[*longest_].priority > borrower.priority) return 0;
    const size_t spare = Minus(shares_[*longest_], MostOf(claims_[*longest_], claims_[*longest_].wanted));
    return borrower.useless > kMostUselessLoans ? std::min(spare, Minus(borrower.held.value_or(0), free_))
                                                : spare;
  }

  size_t ShareOf(const Claim& claim) const {
    const size_t wish = Wish(claim);
    const size_t unused = std::min(free_, wish);
    const size_t most = free_ + Lendable(claim);
    // A running job may yet exchange its useless workers.
    if (claim.held && most + claim.useless < claim.fewest) return 0;
    if (claim.held) return std::max(unused, std::min(std::max(*claim.held, claim.fewest), most));
    if (!is_any_waiting_ && free_ >= MostOf(claim, wish)) return unused;
    const auto few = CrewFor(claim, SecondsOf(claims_[*longest_]) / kShortRatio - kStartSeconds);
    if (!few || *few > most) return 0;
    return std::max({*few, unused, std::min({workers_ / kWorkersPerLoan, claim.wanted, most})});
  }

  std::vector<Claim> claims_;
  const size_t workers_;
  size_t free_;
  size_t held_by_later_ = 0;
  std::optional<size_t> longest_;  // Of the jobs that have got workers, as the first always does.
  bool is_any_waiting_ = false;
  std::vector<size_t> shares_;
};

}  // namespace

std::vector<size_t> CountShares(std::span<const Claim> claims, size_t workers) {
  return workers == 0 ? std::vector<size_t>(claims.size()) : Sharing(claims, workers).Run();
}

void FillShares(std::span<const size_t> shares, std::span<Post> posts,
                const std::function<int(size_t claim, size_t worker)>& suits) {
  if (shares.empty()) return;
  std::vector<size_t> lacking(shares.begin(), shares.end());
  lacking.front() += posts.size() - std::reduce(shares.begin(), shares.end());
  std::vector<size_t> by_stake(posts.size());
  std::iota(by_stake.begin(), by_stake.end(), 0);
  std::ranges::stable_sort(by_stake, std::greater(), [&](size_t worker) { return posts[worker].stake; });
  std::vector<size_t> free;
  for (const size_t worker : by_stake) {
    const auto claim = posts[worker].claim;
    if (claim && lacking[*claim] > 0) {
      --lacking[*claim];
    } else {
      free.push_back(worker);
    }
  }
  for (size_t claim = 0; claim < shares.size(); ++claim) {
    if (lacking[claim] > 0) std::ranges::stable_sort(free, {}, std::bind_front(std::cref(suits), claim));
    for (; lacking[claim] > 0; --lacking[claim], free.pop_back()) posts[free.back()].claim = claim;
  }
}

}  // namespace nearjoin
