// Chooses which of the tiles that wait at a holder go next, and at which stripe it stops. No row depends on
// it.
//
// A stop codes a stripe if need be, and brings its values from scratch into memory. A few queries on a coded
// stripe need none, since they can fetch single values. Nor does a plan whose stripes are in memory.
//
// Tiles wait in a line for each stripe and standing. Homes and visitors are due. The elevator sweeps: it
// gives the turn to the stripe with due tiles whose last turn is the longest ago. A turn serves all due tiles
// of the blocks that were known when it began, homes first. So the busier the holder, the more it serves at a
// stop.
//
// - No due tile waits while another stripe has two turns, so every block moves, and the oldest with them.
// - While none is due, it serves tiles that wait at other copies, which evens out the end.
// - Tiles without floors come last, once it has been idle for a while.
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

  struct Turn {
    uint32_t stripe = 0;
    TaskId last_block;
  };

  // Lower is sooner.
  struct Place {
    enum Claim { kHasTurn, kAwaitsTurn, kSpare, kFloorless } claim;
    uint64_t last_turn = 0;
    bool is_visitor = false;
    bool needs_stop = false;
    int64_t fewness = 0;

    auto operator<=>(const Place&) const = default;
  };

  struct Choice {
    Place place;
    const Line* line;
    std::shared_ptr<const StripeLog> stripe;
  };

  Choice Weigh(const Line& line, std::shared_ptr<const StripeLog> stripe) const;
  void GiveTurn(uint32_t stripe);
  void GoTo(const Choice& choice);
  // Starts the disk on the likely next stop.
  void LookAhead(const std::shared_ptr<const StripeLog>& next);

  JobContext& context_;
  const BroadcastRelay& relay_;
  Hooks hooks_;
  Lines lines_;
  std::optional<Stop> stop_;
  std::optional<Turn> turn_;
  uint64_t turns_ = 0;
  std::map<uint32_t, uint64_t> last_turns_;  // By stripe.
  TaskId last_block_;                        // Of all tickets so far.
  bool goes_without_floors_ = false;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
