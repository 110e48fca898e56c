// The memory in which a worker searches its stripes. Any thread may use it, and it changes no answer.
//
// With an elevator, it has the values of one piece, and the codes of as many as Layout::coded_rows allows.
// A piece is loaded only while no search runs, so nothing that has left the room is still in use. A piece is
// coded when it is loaded. If it has codes but is not loaded, a search fetches single values from scratch.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "join/stripe_log.h"
#include "kernel/prepare/common_spaces.h"
#include "work/solo_gate.h"

namespace nearjoin {

class StripeRoom {
 public:
  // The arguments outlive it.
  StripeRoom(const Plan& plan, Pool& pool) : plan_(plan), pool_(pool) {}

  // For a plan without an elevator. The codes then stay.
  void CodeForGood(const StripeLog& stripe, const Broadcasts& broadcasts);
  // Counts the codes that an earlier job has left in the stripe, and drops others if they pass the room.
  void Adopt(const StripeLog& stripe);

  // Drops codes to make room for reading a chunk of the base, until the result is destroyed.
  std::shared_ptr<void> MakeWayForRead();

  // A stop: codes the stripe if need be, and loads its values.
  void Open(const StripeLog& stripe, const Broadcasts& broadcasts);
  // Merges the best k of what `search` finds in each piece. It loads those that have no codes.
  Scored Search(const StripeLog& stripe, const Broadcasts& broadcasts, const TileInput& tile, uint32_t k,
                const std::function<Scored(const Stripe&, const TileInput&)>& search);

 private:
  using Piece = std::shared_ptr<StripePiece>;

  // The caller is alone.
  std::shared_ptr<const Stripe> Load(const StripeLog& stripe, const Piece& piece,
                                     const Broadcasts& broadcasts);
  // Drops codes until those of `next`, which may be null, fit. Those of `dear` pieces go last.
  void DropCodes(const Piece& next, std::span<const Piece> dear);

  const Plan& plan_;
  Pool& pool_;
  kernel::CommonSpaces spaces_;
  SoloGate gate_;
  std::weak_ptr<StripePiece> loaded_;
  std::shared_ptr<const LoadedVectors> values_;
  std::mutex mutex_;  // It guards the rest.
  uint64_t reads_ = 0;
  std::vector<std::weak_ptr<StripePiece>> coded_;  // The latest to be loaded is last.
};

}  // namespace nearjoin
