// Brings a job's plan to this worker. Only the roots of the relay tree read it from the store, which a
// thousand requests for one object would overload.
#pragma once

#include <functional>
#include <memory>

#include "cluster/worker/run_context.h"

namespace nearjoin {

class PlanFetch {
 public:
  // `sees_stores` is false if RequireSharedStores has yet to pass. `on_done` may destroy this.
  using OnDone = std::function<void(std::shared_ptr<const Work>, bool sees_stores)>;

  PlanFetch(RunContext& context, const Orders& orders, OnDone on_done);

 private:
  void ReadFromStore(const Orders& orders);
  void Adopt(std::function<Plan(Store&)> get_plan, bool sees_stores);

  RunContext& context_;
  OnDone on_done_;
  Scope scope_;
};

// The answer to a child's question.
Reply PlanAsReply(const Plan& plan);

// Throws unless this worker sees the folders that it will write to. Without their mounts it would write to
// its own disk, where no reader finds the files.
void RequireSharedStores(Store& store, const Plan& plan);

}  // namespace nearjoin
