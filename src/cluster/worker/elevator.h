// Chooses which stripe a holder serves next, and brings that stripe's values from scratch into memory if
// enough queries wait for it. A few queries fetch single values instead. It changes no answer.
//
// It is idle, or loads a stripe's values, or stops at that stripe. It stays while tiles wait there, and then
// goes to the stripe that has waited longest. So the busier the holder, the more it serves at each stop.
//
// The plan has room for one stripe's values, which a build needs too. So unless the elevator is idle, it has
// the turn of the builds, and it gives that up for any build that waits.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/worker/job_context.h"
#include "cluster/worker/turnstile.h"

namespace nearjoin {

class Elevator {
 public:
  // The tiles on offer for a stripe that is ready.
  struct Queue {
    std::shared_ptr<const Stripe> stripe;
    uint64_t queries = 0;
    double since = INFINITY;
    bool is_shared = false;  // Other workers hold the stripe too.
  };

  struct Hooks {
    std::function<bool(uint32_t stripe)> has_tiles;  // Claimed or running.
    std::function<void(double seconds)> on_loaded;
    Scope::OnError on_error;
  };

  Elevator(JobContext& context, Turnstile& builds, Hooks hooks)
      : context_(context), builds_(builds), hooks_(std::move(hooks)) {}

  // The stripe whose tiles may be claimed now, if any.
  std::optional<uint32_t> Steer(const std::map<uint32_t, Queue>& queues);
  // Leaves its stop for a build that waits, once the tiles there have ended.
  void GiveWay();
  bool is_loading() const { return stop_ && !stop_->values; }

 private:
  struct Stop {
    uint32_t number;
    std::weak_ptr<const Stripe> stripe;
    Turnstile::Turn turn;
    std::shared_ptr<const Stripe::Values> values;
    bool has_looked_ahead = false;
  };

  bool IsAt(const Queue& queue) const { return stop_ && stop_->stripe.lock() == queue.stripe; }
  bool IsWorthALoad(const Queue& queue) const;
  bool BuildWaits() const { return builds_.demand() > (stop_ ? 1 : 0); }
  void GoTo(uint32_t number, const std::shared_ptr<const Stripe>& stripe, Turnstile::Turn turn);
  // Starts the disk on the likely next stop.
  void LookAhead(const Queue& next);

  JobContext& context_;
  Turnstile& builds_;
  Hooks hooks_;
  std::optional<Stop> stop_;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
