// Gets a block's visits scored. Each that is not parked is offered to holders of its stripe, and sent to the
// first that claims it. A small tile costs less than those messages, so it is sent unasked, and offered only
// if it is declined. The tiles for one holder share each message, and their queries.
//
// While most visits find next to nothing, the queries go as sketches. Those that a holder then doubts make
// the visit again, in full.
//
// If a tile is late, it is first offered again to the holder that has it, which claims it only if the tile
// never arrived. Another holder gets it only when the first is lost, silent or far later than usual. A block
// hedges one tile at a time against holders that still answer.
//
// An open visit is parked, on offer, or with one or more holders. It stays open until an answer closes it, so
// any message may be lost or repeated. Holders keep no state that the owner could not send again.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "cluster/worker/parking.h"
#include "join/sketch.h"
#include "join/span.h"

namespace nearjoin {

// It bounds the results that wait at a holder, and how stale a tile's floors are.
inline constexpr size_t kMostTilesInTileBatch = 16;

// The tile's queries, as a share of those of a full one.
double ShareOfFullTile(const Layout& layout, size_t queries);

class Delivery {
 public:
  // The arguments are those of its Parking, whose visits count as open too.
  Delivery(JobContext& context, TaskId task, const std::shared_ptr<const Span>& span,
           std::function<void()> on_returned)
      : context_(context),
        task_(task),
        span_(span),
        parking_(context, task, span, std::move(on_returned)),
        scope_(context.runtime) {}

  Parking& parking() { return parking_; }
  // Takes the last visit, and those before it that go to the same holder. Returns how many.
  size_t OpenLast(std::vector<Visit>& visits);
  bool HasRoom() const;
  // Whether a visit that is worth an offer still waits for a claim.
  bool HasUnsent() const;
  bool is_idle() const { return open_.empty() && parking_.is_empty(); }
  bool AwaitsHome() const;
  std::set<uint64_t> OpenNames() const;
  // Withdraws the open visits that have other names, parked or claimed, and forgets those that were returned.
  void KeepOnly(const std::set<uint64_t>& names);
  // Null unless the visit is open.
  const Visit* Find(uint64_t number) const;

  void OnClaim(const Address& holder, const TileKeys& tiles);
  void OnDecline(const Address& holder, const TileKeys& tiles);
  // The visit must be open. FollowUp must come after the last tile of a tile batch.
  void Close(const Address& holder, const TileResult& result, const Candidates& found);
  void FollowUp();
  void Tick();

  uint64_t tiles_redone() const { return tiles_redone_; }

 private:
  struct OpenVisit {
    Visit visit;
    size_t queries = 0;
    std::map<Address, double> offered_at;  // Empty while the tile is with a holder that is not late.
    std::map<Address, double> sent_at;
    bool is_small = false;
    bool rides = false;  // It waits for an elevator, and takes none of the block's room.
    double opened_at = 0;
    bool was_sketched = false;
    bool is_unasked = false;  // Its holder did not claim it.
    bool packing = false;
    bool is_hedged = false;
    uint32_t rounds = 0;  // How often it has been offered.
    uint32_t sends = 0;
    double offer_again_at = 0;
    double late_at = 0;
  };

  // A visit's number, and its state.
  using Entry = std::pair<const uint64_t, OpenVisit>;

  void Send(const std::vector<Entry*>& tiles, const Address& holder);
  // Goes on with a parked tile that a holder has claimed.
  void Adopt(uint64_t number, Parking::Tile tile);
  // Offers and withdrawals wait for this.
  void Post();
  void Offer(uint64_t number, OpenVisit& open);
  void Withdraw(uint64_t number, OpenVisit& open, const Address& except);
  OpenVisit Remove(uint64_t number, const Address& except);
  // Also if no holder has it.
  bool IsWithSilentOnes(const OpenVisit& open) const;
  bool MayHedge(const OpenVisit& open) const;
  // Whether the tile waits for an elevator. Any number of those may be open, so that one sweep serves them
  // all.
  bool Rides(const Visit& visit, size_t queries) const;
  bool WouldSketch(const Visit& visit) const;
  double UsualSeconds() const;

  JobContext& context_;
  TaskId task_;
  const std::shared_ptr<const Span>& span_;
  Parking parking_;
  std::map<uint64_t, OpenVisit> open_;
  std::map<Address, TileKeys> offers_;
  std::map<Address, TileKeys> withdrawals_;
  // Of the tiles that were closed since FollowUp.
  std::vector<Visit> doubted_;
  std::optional<double> closed_sent_at_;
  double closed_seconds_ = 0;

  std::shared_ptr<Packer> packer_;
  std::weak_ptr<arrow::RecordBatch> packed_queries_;
  SketchingOdds odds_;
  size_t small_ones_ = 0;  // Of the open visits.
  size_t riders_ = 0;
  size_t ticks_ = 0;              // Since the last look at the tiles.
  uint64_t holders_version_ = 0;  // The version of the routes when the offers were made.
  uint64_t tiles_redone_ = 0;
  Scope scope_;
};

}  // namespace nearjoin
