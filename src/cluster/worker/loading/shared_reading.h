// Supplies a stripe whose slots are chunks in the store.
//
// Holders that start together each read a share of the slots, and get the others from each other. A later
// holder copies every slot from its peers, and goes to the store only if they fail.
#pragma once

#include <deque>
#include <vector>

#include "cluster/worker/loading/borrowing.h"

namespace nearjoin {

class SharedReading final : public Supply {
 public:
  SharedReading(Loading& loading, uint32_t stripe, const std::vector<Address>& ready_peers,
                OnComplete on_complete);

  void OnQuestion(const Caller& caller, uint32_t index) override;
  void Tick() override;
  void Describe(Heartbeat& heartbeat) const override;

 private:
  struct Slot {
    uint32_t chunk;
    // The peers left to ask, with the current one last. If empty, the slot comes from the store.
    std::vector<Address> peers;
    uint32_t refusals = 0;  // How often the current peer has refused.
    bool asking = false;
    bool reading = false;
    bool needs_store = false;
    bool has_read = false;  // Its rows are read, but it still has its permit.
    Turnstile::Permit question_permit;
    Turnstile::Permit read_permit;
    HeldRows rows;
    std::vector<Caller> waiting;
  };

  void Give(const Caller& caller, HeldRows rows);
  void StartMore();
  void StopAsking(Slot& slot);
  void Ask(uint32_t index);
  void Read(uint32_t index);
  void Arrive(uint32_t index, Batch rows);
  void Keep(uint32_t index, HeldRows rows);

  Loading& loading_;
  JobContext& context_ = loading_.context;
  uint32_t stripe_;
  bool has_ready_peers_;
  OnComplete on_complete_;
  std::vector<Slot> slots_;
  std::deque<Receipt> receipts_;  // Of the chunks that it has read lately, if the leader wants them.
  size_t missing_ = 0;
  size_t reading_ = 0;
  size_t asking_ = 0;
  double progress_at_ = context_.runtime.Now();
  Latency read_latency_;
  Borrowing borrowing_{loading_, stripe_, [this] { StartMore(); }};
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
