// Sees when a job's workers have become too few for its plan, or far more, or when a task asks for an
// amendment, and has it planned again.
#pragma once

#include "cluster/coordinator/crews.h"

namespace nearjoin {

class Replanner {
 public:
  // `on_revised` is called once a job's next revision is in the store.
  Replanner(const JobRunner::Context& context, const Crews& crews, bool alone,
            std::function<void(QueuedJob&)> on_revised)
      : context_(context), crews_(crews), alone_(alone), on_revised_(std::move(on_revised)) {}

  // Call it once a tick. `scheduler` is null unless the job is running.
  void Look(QueuedJob& job, const Scheduler* scheduler);

 private:
  // Each is empty unless a plan for those machines is worth a thought.
  std::vector<Machine> ThoseLeft(QueuedJob& job, const Scheduler* scheduler) const;
  static std::vector<Machine> ThoseGrown(QueuedJob& job, const Scheduler& scheduler);
  Detached Revise(QueuedJob& job, const Scheduler* scheduler, std::vector<Machine> machines);

  const JobRunner::Context& context_;
  const Crews& crews_;
  const bool alone_;
  std::function<void(QueuedJob&)> on_revised_;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
