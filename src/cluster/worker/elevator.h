// Chooses which stripe a holder serves next, and brings that stripe's values from scratch into memory if
// it has no codes or enough queries wait for it. A few queries fetch single values instead. It changes no
// answer.
//
// It is idle, or loads a stripe's values, or stops at that stripe. It stays while tiles wait there, and then
// goes to the stripe that has waited longest. So the busier the holder, the more it serves at each stop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/worker/findings_relay.h"

namespace nearjoin {

class Elevator {
 public:
  // The tiles on offer for a stripe that is ready.
  struct Queue {
    std::shared_ptr<const StripeLog> stripe;
    uint64_t queries = 0;
    double since = INFINITY;
    bool is_shared = false;  // Other workers hold the stripe too.
  };

  struct Hooks {
    std::function<bool(uint32_t stripe)> has_tiles;  // Claimed or running.
    std::function<void(double seconds)> on_loaded;
    Scope::OnError on_error;
  };

  Elevator(JobContext& context, const FindingsRelay& relay, Hooks hooks)
      : context_(context), relay_(relay), hooks_(std::move(hooks)) {}

  // The stripe whose tiles may be claimed now, if any.
  std::optional<uint32_t> Steer(const std::map<uint32_t, Queue>& queues);
  bool is_loading() const { return stop_ && !stop_->is_open; }

 private:
  struct Stop {
    uint32_t number;
    std::weak_ptr<const StripeLog> stripe;
    bool is_open = false;
    bool has_looked_ahead = false;
  };

  bool IsAt(const Queue& queue) const { return stop_ && stop_->stripe.lock() == queue.stripe; }
  bool IsWorthALoad(const Queue& queue) const;
  void GoTo(uint32_t number, const std::shared_ptr<const StripeLog>& stripe);
  // Starts the disk on the likely next stop.
  void LookAhead(const Queue& next);

  JobContext& context_;
  const FindingsRelay& relay_;
  Hooks hooks_;
  std::optional<Stop> stop_;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
