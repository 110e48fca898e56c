// The side of a worker that holds stripes and scores tiles on them.
//
// Only offers queue here, and they are tiny. The holder claims the oldest block's tiles when it is about
// to run out of work, so a slow holder takes little, and a tile travels with its latest floors. If the plan
// has an elevator, the tiles of queries that probe are claimed stripe by stripe.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "cluster/worker/duty.h"
#include "cluster/worker/elevator.h"
#include "cluster/worker/loading/loader.h"
#include "cluster/worker/owner.h"

namespace nearjoin {

using StripesByNumber = std::map<uint32_t, std::shared_ptr<const StripeLog>>;

class Holder : public Duty {
 public:
  // Finds a block's owner on this worker, or gives null.
  using OwnerOf = std::function<Owner*(const Task&)>;

  // `kept` has the stripes of an earlier job. Those that the first call of Hold names are reused, if they
  // fit.
  Holder(JobContext& context, FindingsRelay& relay, StripesByNumber kept, OwnerOf owner_of)
      : context_(context),
        kept_(std::move(kept)),
        owner_of_(std::move(owner_of)),
        loading_(context, relay, [this] { return !claimed_at_.empty(); }) {}

  void Follow(const Orders& orders) override;
  void Hold(const google::protobuf::RepeatedPtrField<Holding>& holdings);
  StripesByNumber BuiltStripes() const;

  void Receive(const Address& from, PeerMessage& message) override;
  void OnOffer(const Address& owner, const TileKeys& tiles);
  void OnWithdraw(const Address& owner, const TileKeys& tiles);
  void OnParcel(const Address& owner, Parcel parcel);
  void OnQuestion(const Caller& caller, const Question& question) override;
  void Tick() override;

  void Describe(Heartbeat& heartbeat) const override;

 private:
  struct Ticket {
    Ticket(Address owner, const Task& task, const TileKey& key)
        : task(TaskId::Of(task)),
          visit(key.visit()),
          stripe(key.stripe()),
          owner(std::move(owner)),
          queries(key.queries()) {}

    TaskId task;
    uint64_t visit;
    uint32_t stripe;
    Address owner;
    uint32_t queries;        // 0 if the key does not say.
    bool is_shared = false;  // Other workers hold its stripe too.
    bool rides = false;      // It waits for the elevator.
    double offered_at = 0;
    double room = 0;  // Its share of what its parcel takes of the queue.

    bool operator<(const Ticket& other) const {
      return std::tie(task, owner, visit) < std::tie(other.task, other.owner, other.visit);
    }
  };

  struct Tile {
    Ticket ticket;
    std::shared_ptr<const StripeLog> stripe;
    std::function<std::optional<TileInput>()> input;  // For any thread. Empty if the queries are damaged.
  };

  struct Outcome {
    TileResult result;
    Candidates candidates;  // For an owner on this worker. Others get them sealed in the result.
    Counters fetched;
  };

  // Null unless it is ready.
  std::shared_ptr<const StripeLog> StripeAt(uint32_t number) const;
  // Since the last tile, or the last stripe became ready. 0 while there is work.
  double IdleSeconds() const;
  // How much of the worker's queue a parcel takes: 1 if it is as large as a full tile, and otherwise less.
  double ShareOutRoom(std::span<Ticket> parcel) const;
  double RoomLeft() const;
  bool TakesTiles() const;
  bool HasTilesOf(uint32_t stripe) const;
  std::map<uint32_t, Elevator::Queue> Queues() const;
  // For all tiles that wait for the elevator, at the latest pace.
  double SecondsOfQueues() const;
  void ClaimMore();
  // Claims as many of the offers that pass as there is room for. Returns whether some room is left.
  bool Claim(bool shared, const std::function<bool(const Ticket&)>& passes);
  void Rest(const Error& error);
  void Tell(TileKeys* (PeerMessage::*kind)(), std::span<const Ticket> parcel);
  // One after another, so that a parcel needs the memory of one search.
  Detached ScoreAll(std::vector<Tile> tiles, std::shared_ptr<const Unpacker> unpacker);
  Future<std::optional<Outcome>> Score(const Tile& tile);

  JobContext& context_;
  StripesByNumber kept_;
  OwnerOf owner_of_;
  Loading loading_;
  Intake intake_{loading_};
  std::map<uint32_t, Loader> loaders_;
  Elevator elevator_{context_,
                     loading_.relay,
                     {std::bind_front(&Holder::HasTilesOf, this),
                      [this](double seconds) {
                        if (running_.empty())
                          busy_seconds_ += std::min(seconds, context_.runtime.Now() - idle_since_);
                        idle_since_ = context_.runtime.Now();
                        ClaimMore();
                      },
                      std::bind_front(&Holder::Rest, this)}};
  std::set<Ticket> offers_;
  std::map<Ticket, double> claimed_at_;
  Latency claim_latency_;
  Latency laps_;  // For a full tile.
  // A tile that is withdrawn before it starts is skipped.
  std::map<Ticket, std::shared_ptr<std::atomic<bool>>> running_;
  double started_at_ = context_.runtime.Now();
  double idle_since_ = started_at_;
  double lap_start_ = 0;  // When the previous tile ended, or when work began again after a pause.
  double built_at_ = 0;   // Its latest stripe.
  double resting_until_ = 0;
  bool winds_down_ = false;
  double busy_seconds_ = 0;
  double ridden_seconds_ = 0;  // Of the latest tiles that waited for the elevator.
  double ridden_queries_ = 0;
  double idle_share_ = 0;  // A moving average over ticks.
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
