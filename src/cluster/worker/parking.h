// Sends a block's tiles of queries that probe ahead to their holders, whether or not their stripes are ready.
//
// Each tile goes to one copy of its stripe. The tiles for one holder are a tile batch, which has each query
// once, and travels a piece at a time. A tile is on its way, or parked, and leaves here in one of three ways:
// - It is answered.
// - A holder claims it. That is an idle copy of its stripe, or its own holder, which has lost it and was
//   reminded. Delivery goes on with it.
// - It is returned, since its holder declines it or is lost. It is then a visit like any other.
//
// Tiles that go away are parked without floors, and get them once those at home are answered. They get higher
// ones a few times while they wait. No row depends on whether any come.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/worker/job_context.h"
#include "cluster/worker/ticket.h"
#include "join/tile_batch.h"

namespace nearjoin {

// The holders of a stripe, in the order in which this worker turns to them. The same order for every stripe
// keeps the set of peers small, so each needs the queries only once. Those that have fallen silent come last.
std::vector<Address> PreferredHolders(const JobContext& context, uint32_t stripe, uint64_t seed = 0);

class Parking {
 public:
  struct Tile {
    Visit visit;
    Address holder;
    uint64_t tile_batch = 0;
    bool is_parked = false;
    std::set<Address> spares;  // The other holders that it was offered to.
    bool has_spares = false;   // It was offered to others, or had none to choose from.
    double due_since = 0;      // It has had its floors, and a ready stripe.
    double reminded_at = 0;
  };

  // `span` always has the latest floors.
  Parking(JobContext& context, TaskId task, const std::shared_ptr<const Span>& span,
          std::function<void()> on_returned)
      : context_(context), task_(task), span_(span), on_returned_(std::move(on_returned)) {}

  // Takes those of a round's visits that the plan lets it park.
  void Park(std::vector<Visit>& visits);
  bool awaits_floors() const { return awaits_floors_; }
  void GiveFloors();
  // After a merge. It sends them again each time that the answered tiles have doubled.
  void RaiseFloors();

  // By their numbers.
  const std::map<uint64_t, Tile>& tiles() const { return tiles_; }
  bool is_empty() const { return tiles_.empty() && returned_.empty(); }
  std::vector<Visit> TakeReturned() { return std::exchange(returned_, {}); }
  // Withdraws the visits that pass, and returns them.
  std::vector<Visit> Recall(const std::function<bool(const Visit&)>& passes);

  // These ignore tiles that are not here.
  std::optional<Tile> OnClaim(const Address& holder, uint64_t number);
  void OnDecline(const Address& holder, const TileKeys& tiles);
  // Post must come after the last tile of a result.
  void OnAnswer(const Address& holder, uint64_t number);
  void Post();
  void Tick();

 private:
  struct Shipment {
    std::vector<uint64_t> tiles;
    std::vector<uint32_t> members;  // Empty if it took their floors along.
    bool is_parked = false;
  };

  TileKey::Standing StandingOf(const Visit& visit) const;
  void AddTo(TileKeys& keys, uint64_t number, const Tile& tile, TileKey::Standing standing) const;
  // The PreferredHolders for this block. Those that have lately been far behind the others come last.
  std::vector<Address> HoldersFor(uint32_t stripe) const;
  void NoteWait(const Tile& tile);
  size_t QueriesOf(const Visit& visit) const { return visit.subset->SizeAmong(span_->size()); }
  uint64_t BytesOfQuery() const;
  // In one tile, so that the block keeps within its share of the inboxes.
  size_t MostQueriesToPark(const std::vector<Visit>& visits) const;
  void Distribute(std::vector<Visit>& visits);
  Detached Ship(uint64_t tile_batch, Address holder);
  // False if the holder will not have it.
  Future<bool> Deliver(uint64_t tile_batch, Address holder, std::function<Question()> pack);
  // Those of its tiles that are still here.
  std::vector<uint64_t> TilesOf(uint64_t tile_batch) const;
  void SendFloors(uint64_t tile_batch);
  void OfferSpare(uint64_t number, Tile& tile, bool widens);
  Tile Remove(uint64_t number);
  // From all that know of it, but for one.
  Visit Withdraw(uint64_t number, const Address& except = {});
  std::vector<Visit> WithdrawAll(const std::function<bool(const Tile&)>& passes);
  void Return(std::vector<Visit> visits);

  JobContext& context_;
  TaskId task_;
  const std::shared_ptr<const Span>& span_;
  std::function<void()> on_returned_;
  std::map<uint64_t, Tile> tiles_;
  std::map<uint64_t, Shipment> tile_batches_;  // Each has a tile here.
  std::vector<Visit> returned_;
  bool awaits_floors_ = false;
  size_t visitors_ = 0;           // The tiles that were here when they got their floors,
  size_t answered_visitors_ = 0;  // and how many of those had gone by the latest floors.
  double answered_at_ = 0;
  std::map<Address, double> reminded_;  // Those that have not been heard since, and when.
  uint64_t holders_version_ = context_.routes().holders_version();
  std::map<Address, TileKeys> offers_;
  std::map<Address, TileKeys> withdrawals_;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
