// The side of a worker that holds stripes and scores tiles on them.
//
// The holder claims the oldest block's offers when it is about to run out of work, so a slow holder takes
// little, and a tile travels with its latest floors. Tiles that are parked here need no claim. They wait for
// the elevator, as do all offers if the plan has stops, and those of one stripe are joined into large
// searches.
//
// A ticket is in one place at a time: among the offers, in the elevator's lines, claimed, or running.
//
// - A tile is scored only on a stripe that is ready. Its result names the stripe's fingerprint and the probes
//   that it answers, so that the owner can check it.
// - The rows of a result depend only on the tile and the stripe, and not on what the tile was joined with.
// - The holder may forget any ticket, since its owner repeats whatever stays unanswered.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>

#include "cluster/worker/duty.h"
#include "cluster/worker/elevator.h"
#include "cluster/worker/inbox.h"
#include "cluster/worker/loading/loader.h"
#include "cluster/worker/owner.h"
#include "cluster/worker/tile_search.h"

namespace nearjoin {

using StripesByNumber = std::map<uint32_t, std::shared_ptr<const StripeLog>>;

class Holder : public Duty {
 public:
  // Finds a block's owner on this worker, or gives null.
  using OwnerOf = std::function<Owner*(const Task&)>;

  // `kept` has the stripes of an earlier job. Those that the first call of Hold names are reused, if they
  // fit.
  Holder(JobContext& context, BroadcastRelay& relay, StripesByNumber kept, OwnerOf owner_of)
      : context_(context),
        kept_(std::move(kept)),
        owner_of_(std::move(owner_of)),
        loading_(context, relay, [this] { return !claimed_.empty(); }) {}
  // Logs its Account, if it has made stops.
  ~Holder() override;

  void Follow(const Orders& orders) override;
  void Hold(const google::protobuf::RepeatedPtrField<Holding>& holdings);
  StripesByNumber BuiltStripes() const;

  void Receive(const Address& from, PeerMessage& message) override;
  void OnOffer(const Address& owner, const TileKeys& tiles);
  void OnWithdraw(const Address& owner, const TileKeys& tiles);
  void OnTileBatch(const Address& owner, TileBatch tile_batch);
  void OnQuestion(const Caller& caller, const Question& question) override;
  void Tick() override;

  void Describe(Heartbeat& heartbeat) const override;

 private:
  using Outcome = TileSearch::Outcome;

  // Where its time went besides the searches. No choice rests on it.
  struct Account {
    uint64_t stops = 0;
    double stop_seconds = 0;
    uint64_t parked_tiles = 0;
    double inbox_seconds = 0;
    uint64_t claimed_tiles = 0;
    uint64_t late_tiles = 0;  // They came after their claims had lapsed.
    double longest_wait = 0;  // Of a tile, since it came or the latest stripe became ready.
    double ready_at = 0;
  };

  struct Claimed {
    double at = 0;
    std::shared_ptr<const StripeLog>
        stripe;  // The tile is scored even if the worker gives that up meanwhile.
  };

  // Null unless it is ready.
  std::shared_ptr<const StripeLog> StripeAt(uint32_t number) const;
  // Since the last tile, or the last stripe became ready. 0 while there is work.
  double IdleSeconds() const;
  // How much of the worker's queue a tile batch takes: 1 if it is as large as a full tile, and otherwise
  // less.
  double ShareOutRoom(std::span<Ticket> tile_batch) const;
  double RoomLeft() const;
  bool TakesTiles() const;
  void DescribeWaits(Heartbeat& heartbeat) const;
  void Queue(Ticket ticket);
  // Unless it is running.
  void Forget(const Ticket& ticket);
  // Forgets the tickets that wait and pass, and tells the owners of the parked ones.
  void TurnAway(const std::function<bool(const Ticket&)>& passes);
  void ClaimMore();
  // These three take as much as there is room for. They return whether some room may be left.
  bool ClaimOffers(bool shared);
  bool Serve(const Elevator::Line& line);
  bool Claim(std::vector<Ticket> tile_batch);
  void Rest(const Error& error);
  void Decline(std::span<const Ticket> tickets) {
    TellOwners(context_.peers, &PeerMessage::mutable_decline, tickets);
  }
  // Null unless the visit is open.
  std::function<TileInput()> OwnInputOf(const Ticket& ticket) const;
  void Run(const Ticket& ticket);
  void ScoreParked(std::vector<Ticket> tickets);
  // One after another, so that a tile batch needs the memory of one search.
  Detached ScoreAll(std::vector<TileSearch> searches, std::shared_ptr<const Unpacker> unpacker = nullptr);
  Future<std::optional<Outcome>> Score(const TileSearch& search);
  void CountSeconds(const TileSearch& search, Outcome& outcome, double seconds);

  JobContext& context_;
  StripesByNumber kept_;
  OwnerOf owner_of_;
  Loading loading_;
  Intake intake_{loading_};
  std::map<uint32_t, Loader> loaders_;
  Elevator elevator_{context_,
                     loading_.relay,
                     {std::bind_front(&Holder::StripeAt, this),
                      [this](double seconds) {
                        ++account_.stops;
                        account_.stop_seconds += seconds;
                        if (running_.empty())
                          busy_seconds_ += std::min(seconds, context_.runtime.Now() - idle_since_);
                        idle_since_ = context_.runtime.Now();
                        ClaimMore();
                      },
                      std::bind_front(&Holder::Rest, this)}};
  Inbox inbox_{context_, [this](std::vector<Ticket> tickets) {
                 for (Ticket& ticket : tickets) Queue(std::move(ticket));
                 ClaimMore();
               }};
  Account account_;
  std::set<Ticket> offers_;
  std::map<Ticket, Claimed> claimed_;
  Latency claim_latency_;
  Latency laps_;  // For a full tile.
  // A tile that is withdrawn before it starts is skipped.
  std::map<Ticket, std::shared_ptr<std::atomic<bool>>> running_;
  double started_at_ = context_.runtime.Now();
  double idle_since_ = started_at_;
  double lap_start_ = 0;  // When the previous tile ended, or when work began again after a pause.
  double resting_until_ = 0;
  double tidied_at_ = 0;
  bool winds_down_ = false;
  double busy_seconds_ = 0;
  double idle_share_ = 0;  // A moving average over ticks.
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
