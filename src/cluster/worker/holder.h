// The side of a worker that holds stripes and scores tiles on them.
//
// Only offers queue here, and they are tiny. The holder claims the oldest block's tile when it is about
// to run out of work, so a slow holder takes little, and a tile travels with its latest floors.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/worker/loader.h"
#include "cluster/worker/owner.h"

namespace nearjoin {

class Holder {
 public:
  // Finds a block's owner on this worker, or gives null.
  using OwnerOf = std::function<Owner*(const TileKey&)>;

  Holder(Site& site, OwnerOf owner_of) : site_(site), owner_of_(std::move(owner_of)) {}

  void Hold(const google::protobuf::RepeatedPtrField<Holding>& holdings);
  Loader* LoaderOf(uint32_t stripe);

  void OnOffer(const Address& owner, const TileKey& key);
  void OnWithdraw(const Address& owner, const TileKey& key);
  void OnTile(const Address& owner, Tile tile);
  void Tick();

  void Describe(Heartbeat& heartbeat) const;
  // It has had nothing to do for a good part of the last second or two.
  bool underused() const;

 private:
  struct Ticket {
    TaskId task;
    uint32_t stripe;
    Address owner;
    auto operator<=>(const Ticket&) const = default;
  };

  struct Answer {
    TileResult result;
    Candidates candidates;  // For an owner on this worker. Others get them sealed in the result.
  };

  // Since the last tile, or the last stripe became ready. 0 while there is work.
  double IdleSeconds() const;
  void ClaimMore();
  void Reply(const Ticket& ticket, std::optional<Answer> answer);

  Site& site_;
  OwnerOf owner_of_;
  std::map<uint32_t, Loader> loaders_;
  std::set<Ticket> offers_;
  std::map<Ticket, double> claimed_at_;
  // A tile that is withdrawn before it starts is skipped.
  std::map<Ticket, std::shared_ptr<std::atomic<bool>>> running_;
  double started_at_ = site_.runtime.Now();
  double idle_since_ = started_at_;
  double lap_start_ = 0;  // The latest time at which a tile ended, or the first of a spell began.
  double busy_seconds_ = 0;
  double idle_share_ = 0;  // A moving average over ticks.
  Scope scope_{site_.runtime};
};

}  // namespace nearjoin
