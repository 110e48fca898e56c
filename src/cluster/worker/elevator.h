// Chooses which of the tiles that wait at a holder go next, and at which stripe it stops. No row depends on
// it.
//
// A stop codes a stripe if need be, and brings its values from scratch into memory. A few queries on a coded
// stripe need none, since they can fetch single values. Nor does a plan whose stripes are in memory.
//
// Tiles wait in a line for each stripe and standing. The elevator is idle, or opens a stripe, or stops there,
// and takes the lines in this order:
// 1. Tiles at home, since all others wait for their floors.
// 2. Visitors of stripes that no other worker holds.
// 3. Those of shared stripes, which other copies can take over. That evens out the end.
// 4. Tiles that wait at other copies.
// 5. Tiles that have no floors yet, once it has been idle for a while.
// Among equals it stays, and then goes where tiles have waited longest. So the busier the holder, the more it
// serves at each stop. A line of homes or visitors that has waited for two sweeps is overdue. However short
// it is, it goes to the head of class 2, and stays in that class until it is empty.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "cluster/worker/broadcast_relay.h"
#include "cluster/worker/ticket.h"

namespace nearjoin {

class Elevator {
 public:
  struct Line {
    std::set<Ticket> tickets;  // Never empty.
    uint64_t queries = 0;
    uint64_t stops_waited = 0;
    bool is_overdue = false;  // It stays so, though the sweep may grow.
  };
  using Lines = std::map<std::pair<uint32_t, TileKey::Standing>, Line>;

  struct Hooks {
    std::function<std::shared_ptr<const StripeLog>(uint32_t)> stripe_at;  // Null unless it is ready.
    std::function<void(double seconds)> on_opened;
    Scope::OnError on_error;
  };

  Elevator(JobContext& context, const BroadcastRelay& relay, Hooks hooks)
      : context_(context), relay_(relay), hooks_(std::move(hooks)) {}

  const Lines& lines() const { return lines_; }
  // Null unless it waits here.
  const Ticket* Find(const Ticket& ticket) const;
  // It replaces any that waits for the same tile.
  void Add(const Ticket& ticket);
  void Remove(const Ticket& ticket);

  // The line that may be served now, if any. `idle_seconds` is empty while tiles are claimed or running.
  const Line* Steer(std::optional<double> idle_seconds);
  bool is_opening() const { return stop_ && !stop_->is_open; }

 private:
  struct Stop {
    std::weak_ptr<const StripeLog> stripe;
    bool is_open = false;
    bool has_looked_ahead = false;
  };

  struct Choice {
    std::tuple<int, bool, bool, bool, bool, double> place;
    const Line* line;
    std::shared_ptr<const StripeLog> stripe;
    bool needs_stop;
  };

  Choice Weigh(const Line& line, std::shared_ptr<const StripeLog> stripe) const;
  void GoTo(const Choice& choice);
  // Starts the disk on the likely next stop.
  void LookAhead(const std::shared_ptr<const StripeLog>& next);

  JobContext& context_;
  const BroadcastRelay& relay_;
  Hooks hooks_;
  Lines lines_;
  std::optional<Stop> stop_;
  std::set<uint32_t> visited_;
  bool goes_without_floors_ = false;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
