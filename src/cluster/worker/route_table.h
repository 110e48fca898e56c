// The leader's Routes, by address.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "cluster/relay_tree.h"
#include "cluster/runtime.h"

namespace nearjoin {

class RouteTable {
 public:
  void Update(Routes routes) {
    if (!routes.workers().empty()) {
      routes_ = std::move(routes);
      members_ = {routes_.workers().begin(), routes_.workers().end()};
    } else if (routes.holders_version() == holders_version()) {
      routes_.set_version(routes.version());
      *routes_.mutable_steps() = std::move(*routes.mutable_steps());
    }
  }

  uint64_t version() const { return routes_.version(); }
  uint64_t holders_version() const { return routes_.holders_version(); }
  // In the same order on every worker.
  const auto& workers() const { return routes_.workers(); }
  bool TakesPart(const Address& worker) const { return members_.contains(worker); }

  // In the relay tree. Null for a root, and for a worker that takes no part.
  const Address* ParentOf(const Address& worker) const {
    const auto place = static_cast<int>(std::ranges::find(workers(), worker) - workers().begin());
    const auto parent = RelayParentOf(place);
    return parent && place < workers().size() ? &routes_.workers(*parent) : nullptr;
  }

  // In the same order on every worker. Empty for a stripe of another pass.
  std::vector<Address> HoldersOf(uint32_t stripe) const {
    std::vector<Address> holders;
    const uint32_t index = stripe - routes_.first_stripe();
    if (index >= static_cast<uint32_t>(routes_.stripes_size())) return holders;
    for (const uint32_t worker : routes_.stripes(static_cast<int>(index)).workers()) {
      holders.push_back(routes_.workers(static_cast<int>(worker)));
    }
    return holders;
  }

  bool Holds(const Address& worker, uint32_t stripe) const {
    return std::ranges::count(HoldersOf(stripe), worker) > 0;
  }

  // The worker that has the task's product in memory, or null.
  const Address* KeeperOf(uint32_t step, uint32_t task) const {
    if (step >= static_cast<uint32_t>(routes_.steps_size())) return nullptr;
    const auto& keepers = routes_.steps(static_cast<int>(step)).worker_of_task();
    if (task >= static_cast<uint32_t>(keepers.size()) || keepers[static_cast<int>(task)] < 0) return nullptr;
    return &routes_.workers(keepers[static_cast<int>(task)]);
  }

 private:
  Routes routes_;
  std::set<Address> members_;
};

}  // namespace nearjoin
