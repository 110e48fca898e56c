// One task that is leased to this worker: it waits for its broadcasts, gathers its needs, and runs.
//
// It reports a receipt only after its parts are written and its product is handed to the ProductStore.
// Heartbeats repeat the receipt until the orders drop the task, so a lost one costs nothing.
#pragma once

#include <optional>

#include "cluster/worker/gather.h"
#include "cluster/worker/owner.h"
#include "cluster/worker/product_store.h"

namespace nearjoin {

class Assignment {
 public:
  Assignment(JobContext& context, BroadcastRelay& relay, ProductStore& product_store, TaskId task)
      : scope_(context.runtime) {
    Run(context, relay, product_store, task);
  }

  // Null unless the task is a block that has its queries.
  Owner* owner() { return owner_ ? &*owner_ : nullptr; }
  // Empty until it is. A block that has stood in for the reading of its queries reports that first.
  const std::vector<FinishedTask>& finished() const { return finished_; }
  // Takes its queries again in smaller sets, or asks for smaller blocks. False if neither can help.
  bool OnCrowded(JobContext& context, TaskId id, const Error& error);

 private:
  Detached Run(JobContext& context, BroadcastRelay& relay, ProductStore& product_store, TaskId id);
  Future<std::vector<Batch>> Collect(JobContext& context, TaskId id, std::vector<Need> needs);
  Future<Yield> Perform(JobContext& context, const BroadcastRelay& relay, TaskId id,
                        std::vector<Batch> inputs);
  // `inputs` lacks the excluded `pairs`, which each set of queries gathers for itself.
  Future<Yield> Own(JobContext& context, BroadcastRelay& relay, TaskId id, std::vector<Batch> inputs,
                    std::optional<Need> pairs);
  // Returns the set's yield, and how full it was.
  Future<std::pair<Yield, double>> OwnSet(JobContext& context, BroadcastRelay& relay, TaskId id,
                                          std::vector<Batch> inputs, std::optional<Need> pairs);
  // Before the worker meets its first chunk of a streamed base.
  Future<> TakeQueries(JobContext& context, TaskId id);
  void StandIn(const JobContext& context, ProductStore& product_store, TaskId reading, Yield read);

  std::optional<Gather> gather_;
  std::optional<Owner> owner_;
  std::function<void()> try_fewer_;  // Set while that may help.
  std::vector<FinishedTask> finished_;
  Scope scope_;
};

}  // namespace nearjoin
