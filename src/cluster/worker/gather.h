// Collects the rows that a task or a stripe needs, from the workers or files that hold the products. Each
// product counts exactly once. If one is lost or damaged, the gather asks the leader to have it made again,
// and waits.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "cluster/worker/run_context.h"

namespace nearjoin {

class Gather {
 public:
  // `on_done` gets a batch for each need, never from inside the constructor. It may destroy the gather.
  Gather(RunContext& context, std::vector<Need> needs, std::function<void(std::vector<Batch>)> on_done);

 private:
  struct Collection {
    Need need;
    std::set<uint32_t> unasked;
    std::vector<Batch> pieces;
    uint64_t bytes = 0;  // Of those, if the selection has a bound.
  };

  void AskMore();
  void AskKeepers(Collection& collection);
  void Ask(Collection& collection, const Address& keeper, const std::vector<uint32_t>& tasks);
  // If so, it reports that and asks no more.
  bool Overflows(Collection& collection, const Batch& piece);
  void Read(Collection& collection, uint32_t task);
  void AskAgainSoon(double seconds);
  void Finish();

  RunContext& context_;
  std::vector<Collection> collections_;
  std::function<void(std::vector<Batch>)> on_done_;
  size_t missing_ = 0;  // Products.
  size_t most_asking_;
  size_t asking_ = 0;
  uint32_t pauses_ = 0;
  bool pausing_ = false;
  Scope scope_;
};

}  // namespace nearjoin
