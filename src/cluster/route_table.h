// Who takes part in a job, and where its stripes and products are: the sum of a log of changes.
//
// The workers also form the relay tree, in the order in which they joined. What every worker needs is passed
// down that tree, so that no one machine sends it to them all.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class RouteTable {
 public:
  void Apply(const RouteChange& change);
  void Clear() { *this = RouteTable(holders_version_ + 1); }
  explicit RouteTable(uint64_t holders_version = 0)
      : holders_version_(holders_version), all_changed_in_(holders_version) {}

  // Changes whenever the workers or the holders do.
  uint64_t holders_version() const { return holders_version_; }
  // Whether the workers or this stripe's holders have changed since that version.
  bool IsRerouted(uint32_t stripe, uint64_t version) const;
  // In the same order on every worker, as are a stripe's holders.
  const std::vector<Address>& workers() const { return workers_; }
  bool TakesPart(const Address& worker) const { return numbers_.contains(worker); }
  uint32_t NumberOf(const Address& worker) const { return numbers_.at(worker); }

  // Empty for a stripe of another pass.
  std::vector<Address> HoldersOf(uint32_t stripe) const;
  bool Holds(const Address& worker, uint32_t stripe) const {
    return std::ranges::count(HoldersOf(stripe), worker) > 0;
  }
  // The stripes that have no ready copy.
  const std::set<uint32_t>& unready() const { return unready_; }
  // The worker that has the task's product, or null.
  const Address* KeeperOf(uint32_t step, uint32_t task) const;

  // Both are empty for a worker that takes no part.
  std::span<const Address> ChildrenOf(const Address& worker) const;
  std::vector<Address> AncestorsOf(const Address& worker) const;  // The parent first.
  std::span<const Address> Roots() const { return WorkersFrom(0); }

 private:
  size_t PlaceOf(const Address& worker) const {
    return std::ranges::find(workers_, worker) - workers_.begin();
  }
  std::span<const Address> WorkersFrom(size_t place) const;

  std::deque<Address> addresses_;  // By number. Empty for those that have left.
  std::map<Address, uint32_t> numbers_;
  std::vector<Address> workers_;
  std::map<uint32_t, std::vector<uint32_t>> holders_;
  std::map<uint32_t, std::vector<int32_t>> keepers_;  // By step and task.
  std::set<uint32_t> unready_;
  uint64_t holders_version_;
  uint64_t all_changed_in_;
  std::map<uint32_t, uint64_t> changed_in_;  // By stripe.
};

}  // namespace nearjoin
