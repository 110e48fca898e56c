// One task that is leased to this worker: it waits for its findings, gathers its needs, and runs.
#pragma once

#include <optional>

#include "cluster/worker/gather.h"
#include "cluster/worker/owner.h"
#include "cluster/worker/shelf.h"

namespace nearjoin {

class Assignment {
 public:
  Assignment(RunContext& context, FindingsRelay& relay, Shelf& shelf, TaskId task);

  // Null unless the task is a block that has its queries.
  Owner* owner() { return owner_ ? &*owner_ : nullptr; }
  void Describe(Heartbeat& heartbeat) const;

 private:
  void Run(std::vector<Batch> inputs);
  void Finish(Yield yield, const std::vector<float>& tile_seconds);

  RunContext& context_;
  FindingsRelay& relay_;
  Shelf& shelf_;
  TaskId task_;
  std::optional<Gather> gather_;
  std::optional<Owner> owner_;
  std::optional<FinishedTask> finished_;
  Scope scope_;
};

}  // namespace nearjoin
