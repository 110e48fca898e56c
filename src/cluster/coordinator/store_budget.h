// Bounds the store calls that the whole fleet has under way, and shares them out as permits.
//
// The bound grows while the store keeps up, and shrinks when it says "slow down" or its answers take much
// longer. Every worker has an equal share; what is left over goes to those that wait, in turn.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class StoreBudget {
 public:
  // `read_bytes` is the size of the job's largest reads.
  StoreBudget(const Layout& layout, double now, uint64_t read_bytes = 0);

  void Add(const Address& worker, const StoreUse& use);
  void Remove(const Address& worker);
  void NoteUse(const Address& worker, const StoreUse& use, double now);
  // The worker has work for that many permits. It gets those that are free, and waits for the rest.
  void SetDemand(const Address& worker, uint32_t permits);
  // Whether the worker could have that many permits at once, with nobody passed over.
  bool CanHave(const Address& worker, uint32_t permits) const;
  uint32_t PermitsOf(const Address& worker) const;

  void Adjust(double now);
  // Passes free permits to workers that wait, and returns those workers.
  std::vector<Address> HandOut();

  uint32_t bound() const { return static_cast<uint32_t>(bound_); }
  bool IsBusy(double now) const { return now < busy_until_; }
  // More than a quarter of the workers have calls under way or waiting.
  bool IsCrowded() const { return callers_ > std::max<size_t>(1, accounts_.size() / 4); }
  bool HasAnsweredLately(double now) const;

 private:
  struct Account {
    StoreUse use;
    uint32_t demand = 0;
    uint32_t extra = 0;  // Permits beyond the equal share.
    bool is_waiting = false;
  };

  uint32_t Share() const;
  int64_t Free() const;
  uint32_t ExtraWanted(const Account& account) const;

  uint32_t most_per_worker_;
  double quick_seconds_;
  double first_bound_;
  double bound_;
  double growth_;  // The share of the bound that its next rise adds.
  std::unordered_map<Address, Account> accounts_;
  std::deque<Address> waiting_;
  int64_t extras_ = 0;
  size_t callers_ = 0;  // The workers with any demand.

  std::set<Address> overloaded_;  // In this period.
  StoreUse period_;               // What has been added since the last adjustment.
  double period_began_at_;
  std::optional<double> best_latency_;
  double latency_ = 0;
  double busy_until_ = 0;
  std::optional<double> answered_at_;
};

}  // namespace nearjoin
