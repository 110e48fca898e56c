// The order in which workers are offered tasks. It matters where a step has fewer tasks than there are
// workers: in a fixed order, a slow worker at the front would get every such step, and hold up all the
// others.
#pragma once

#include <algorithm>
#include <limits>
#include <set>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/hash.h"
#include "cluster/runtime.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class Lineup {
 public:
  explicit Lineup(uint64_t seed) : seed_(seed) {}

  void NoteGrant(const Address& worker, double now) { granted_at_[worker] = now; }
  // One of the worker's tasks is finished, by itself or by another.
  void NoteEnd(const Address& worker, double now) {
    const auto granted = granted_at_.find(worker);
    if (granted != granted_at_.end()) longest_[worker] = std::max(longest_[worker], now - granted->second);
  }
  // It was lost, or sits out. If it returns, it comes last.
  void NoteLeft(const Address& worker) { longest_[worker] = std::numeric_limits<double>::infinity(); }

  // By their longest tasks. One that has had none comes after those whose tasks were too short to be late.
  // Equals are shuffled, or a task would run ahead of a rolling restart, and seem to kill each worker.
  std::vector<Address> QuickestFirst(const std::set<Address>& workers) const {
    std::vector<std::tuple<double, uint64_t, const Address*>> ranks;
    for (const Address& worker : workers) {
      const auto longest = longest_.find(worker);
      ranks.emplace_back(longest == longest_.end() ? kLateTaskSeconds : longest->second, Hash(worker, seed_),
                         &worker);
    }
    std::ranges::sort(ranks);
    std::vector<Address> ordered;
    ordered.reserve(ranks.size());
    for (const auto& [seconds, hash, worker] : ranks) ordered.push_back(*worker);
    return ordered;
  }

 private:
  uint64_t seed_;
  std::unordered_map<Address, double> granted_at_;  // Its latest task.
  std::unordered_map<Address, double> longest_;
};

}  // namespace nearjoin
