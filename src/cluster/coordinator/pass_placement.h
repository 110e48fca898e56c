// Has holders load the stripes of whichever pass the board is in, and tells the owners where those are.
#pragma once

#include <optional>

#include "cluster/coordinator/placement.h"
#include "cluster/coordinator/stripe_copies.h"

namespace nearjoin {

class PassPlacement : public Placement {
 public:
  explicit PassPlacement(const Job& job);

  bool IsWarm() const override;
  void Add(const Address& worker) override;
  void Remove(const Address& worker) override;
  void Hear(const Address& worker) override;
  bool Place(const TaskBoard& board) override;
  void Relieve(const TaskBoard& board, bool is_store_busy) override;
  Step WithPreferences(Step step) const override;
  bool HoldsUp(const Step& step) const override { return step.has_pass() && !(copies_ && copies_->Ready()); }
  bool IsLoading(const TaskBoard& board) const override { return !IsWhole() && CanLoad(board); }
  double SecondsToReplace(const Address& worker) const override {
    return copies_ ? copies_->SecondsToReplace(worker) : 0;
  }
  bool IsWhole() const override { return !copies_ || copies_->Ready(); }
  void FillOrders(const Address& worker, Orders& orders) const override;
  std::set<Address> TakeChanged() override { return copies_ ? copies_->TakeChanged() : std::set<Address>(); }
  void ClearRoutes(RouteChange& change) override;
  void AddRoutes(const RouteTable& table, RouteChange& change) override;
  void AddTo(Counters& counters) const override;

 private:
  const Heartbeat& LatestOf(const Address& worker) const { return job_.roster.members().at(worker).latest; }
  bool CanLoad(const TaskBoard& board) const;

  const Job job_;
  std::optional<StripeCopies> copies_;  // Empty until a block is open.
  uint32_t next_to_weigh_ = 0;  // Of the steps whose receipts predict the loads, a later one knows better.
  std::vector<uint32_t> home_stripes_;  // As in Receipt.
  HoldUps hold_ups_;
  double relieved_at_ = 0;
  uint32_t earlier_reloads_ = 0;
  // What the routes have.
  std::optional<uint32_t> routed_pass_;
  std::optional<uint64_t> routed_version_;
  std::optional<uint64_t> routed_readiness_;
};

}  // namespace nearjoin
