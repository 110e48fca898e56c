// Finds the holders that hold a job up. It goes by the time that has been lost, and predicts no tile's cost.
//
// While the oldest blocks wait for a holder, it is charged with the time for which the others idle more than
// it does. It holds the job up once that has cost as much as a copy would, unless its queue will be gone
// before a copy could help. So a fleet that is busy, or is idle evenly, has no such holder.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "cluster/runtime.h"

namespace nearjoin {

class HoldUps {
 public:
  struct Case {
    Address holder;
    double share = 0;               // Of its work, which it must lose to keep up with the others.
    std::vector<uint32_t> stripes;  // Those that the oldest blocks wait for, the longest line first.
    size_t most_copies = 0;         // So many of them have that share.
  };

  // Takes the heartbeats of all holders. Blocks up to `last_old_block` are the oldest. The worst case is
  // first.
  std::vector<Case> Look(const std::map<Address, const Heartbeat*>& holders, uint32_t last_old_block,
                         double copy_seconds, double now);
  // Something else is to blame for the time so far.
  void Excuse(const Address& holder) { accounts_[holder].charge = {}; }
  void ExcuseAll(double now);

  // An event for people, once the oldest block that waits at any holder has long waited at the same stripe.
  std::optional<std::string> NameStandstill(const std::map<Address, const Heartbeat*>& holders, double now);

  // Its share of the last few seconds.
  double IdleShareOf(const Address& holder) const {
    return accounts_.contains(holder) ? accounts_.at(holder).idle_share : 0;
  }

 private:
  struct Charge {
    double seconds = 0;
    double since = 0;
    // Its longest queue since then.
    double most_queries = 0;
    double most_at = 0;
  };
  struct Account {
    double idle_share = 0;
    Charge charge;
  };

  std::map<Address, Account> accounts_;
  double looked_at_ = 0;
  std::optional<std::tuple<uint32_t, uint32_t, Address>> oldest_;  // Block, stripe and holder.
  double name_oldest_at_ = 0;
};

}  // namespace nearjoin
