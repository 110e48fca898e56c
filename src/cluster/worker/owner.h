// Takes one block of queries to every stripe of a pass, and merges what comes back.
//
// It starts with few tiles and widens as they finish, so that most tiles carry a high floor.
// The block is done only when every stripe has answered; a second answer from one is ignored.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/worker/site.h"

namespace nearjoin {

class Owner {
 public:
  // `on_done` must not destroy the owner.
  Owner(Site& site, TaskId task, std::function<void(FinishedTask)> on_done);

  // False if the tile is no longer on offer.
  bool OnClaim(const Address& holder, uint32_t stripe);
  void OnResult(const Address& holder, TileResult result);
  // Within one worker, rows and candidates are shared, not sealed. Null once the block is done.
  const Rows* rows() const { return block_ ? &block_->rows : nullptr; }
  void OnCandidates(const Address& holder, const TileResult& result, Candidates candidates);
  void Tick();

  // The stripe that has kept the block waiting longest, if that is more than `seconds`.
  std::optional<uint32_t> AwaitedStripe(double seconds) const;

 private:
  struct OpenTile {
    std::set<Address> offered;  // Empty while the tile is with a holder that is not late.
    std::map<Address, double> sent_at;
    uint32_t rounds = 0;  // Of offers.
    uint32_t sends = 0;
    double opened_at = 0;
    double due_at = 0;  // For the next round.
  };

  void Begin(Block block);
  void Advance();
  void Offer(uint32_t stripe, OpenTile& tile);
  void Withdraw(uint32_t stripe, OpenTile& tile, const Address& except);
  void MergeResults();
  void Finish();

  Site& site_;
  TaskId task_;
  std::function<void(FinishedTask)> on_done_;
  std::optional<Block> block_;
  std::string sealed_rows_;  // Once another worker has claimed a tile.
  Floors floors_;
  std::vector<uint32_t> unopened_;  // The next one is last.
  std::map<uint32_t, OpenTile> open_;
  std::vector<Candidates> unmerged_;
  size_t unmerged_rows_ = 0;
  size_t answered_ = 0;
  uint64_t routes_version_ = 0;  // That the offers went by.
  FinishedTask finished_;
  Scope scope_;
};

}  // namespace nearjoin
