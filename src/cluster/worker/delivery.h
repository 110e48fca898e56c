// Gets a block's visits scored. Each is offered to holders of its stripe, and sent to the first that claims
// it. A small tile costs less than those messages, so it is sent unasked, and offered only if it is declined.
//
// If a tile is late, it is first offered again to the holder that has it, which claims it only if the tile
// never arrived. Another holder gets it only when the first is lost, silent or far later than usual. A block
// hedges one tile at a time against holders that still answer.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "cluster/worker/run_context.h"
#include "join/span.h"

namespace nearjoin {

inline TileKey KeyOf(TaskId task, uint32_t stripe, uint64_t visit) {
  TileKey key;
  *key.mutable_task() = task.ToProto();
  key.set_stripe(stripe);
  key.set_visit(visit);
  return key;
}

// The holders of a stripe, in the order in which this worker turns to them. The same order for every stripe
// keeps the set of peers small, so each needs the queries only once. Those that have fallen silent come last.
std::vector<Address> PreferredHolders(const RunContext& context, uint32_t stripe);

// The tile's queries, as a share of those of a full one.
double ShareOfFullTile(const Layout& layout, size_t queries);

class Delivery {
 public:
  Delivery(RunContext& context, TaskId task) : context_(context), task_(task), scope_(context.runtime) {}

  // `span` has the latest floors, here and below.
  void Open(Visit visit, const std::shared_ptr<const Span>& span);
  bool HasRoom() const;
  // Whether a visit that is worth an offer still waits for a claim.
  bool HasUnsent() const;
  size_t open() const { return open_.size(); }
  // Null unless the visit is open.
  std::shared_ptr<const Party> PartyOf(uint64_t visit) const;

  // False if the tile is no longer on offer.
  bool OnClaim(const Address& holder, uint64_t visit, const std::shared_ptr<const Span>& span);
  void OnDecline(const Address& holder, uint64_t visit);
  // The visit must be open.
  void Close(const Address& holder, uint64_t visit);
  void Tick();

  uint64_t tiles_redone() const { return tiles_redone_; }

 private:
  struct OpenVisit {
    Visit visit;
    size_t queries = 0;
    uint64_t queries_name = 0;
    std::map<Address, double> offered_at;  // Empty while the tile is with a holder that is not late.
    std::map<Address, double> sent_at;
    bool is_small = false;
    bool was_packed = false;
    bool is_unasked = false;  // Its holder did not claim it.
    bool packing = false;
    bool is_hedged = false;
    uint32_t rounds = 0;  // How often it has been offered.
    uint32_t sends = 0;
    double offer_again_at = 0;
    double late_at = 0;
  };

  struct Outgoing {
    Address holder;
    uint64_t visit = 0;
    std::optional<PeerMessage> message;  // Once it is packed.
  };

  void Offer(uint64_t number, OpenVisit& open);
  void Send(uint64_t number, OpenVisit& open, const Address& holder, const std::shared_ptr<const Span>& span);
  void SendPacked();
  void Withdraw(uint64_t number, OpenVisit& open, const Address& except);
  // Also if no holder has it.
  bool IsWithSilentOnes(const OpenVisit& open) const;
  bool MayHedge(const OpenVisit& open) const;
  double UsualSeconds() const;

  RunContext& context_;
  TaskId task_;
  std::map<uint64_t, OpenVisit> open_;
  // Tiles leave in order, since one may count on the queries of an earlier one.
  std::list<Outgoing> outgoing_;
  size_t small_ones_ = 0;         // Of the open visits.
  uint64_t holders_version_ = 0;  // The version of the routes when the offers were made.
  uint64_t span_name_ = 0;        // The open visits are all of one span.
  uint64_t tiles_redone_ = 0;
  Scope scope_;
};

}  // namespace nearjoin
