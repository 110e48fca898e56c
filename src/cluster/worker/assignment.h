// One task that is leased to this worker: it waits for its findings, gathers its needs, and runs.
#pragma once

#include <optional>

#include "cluster/worker/gather.h"
#include "cluster/worker/owner.h"
#include "cluster/worker/shelf.h"

namespace nearjoin {

class Assignment {
 public:
  Assignment(JobContext& context, FindingsRelay& relay, Shelf& shelf, TaskId task) : scope_(context.runtime) {
    Run(context, relay, shelf, task);
  }

  // Null unless the task is a block that has its queries.
  Owner* owner() { return owner_ ? &*owner_ : nullptr; }
  const std::optional<FinishedTask>& finished() const { return finished_; }

 private:
  Detached Run(JobContext& context, FindingsRelay& relay, Shelf& shelf, TaskId id);

  std::optional<Gather> gather_;
  std::optional<Owner> owner_;
  std::optional<FinishedTask> finished_;
  Scope scope_;
};

}  // namespace nearjoin
