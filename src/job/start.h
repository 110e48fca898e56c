// What a leader must learn from the store before it gives a job's tasks to workers.
#pragma once

#include <memory>
#include <optional>

#include "job/replanning.h"

namespace nearjoin {

struct Saved {
  std::shared_ptr<const Plan> plan;  // The latest.
  bool sees_output = true;
  bool has_other_output = false;   // It does not, and the path shows what another job has written.
  std::optional<Outcome> outcome;  // Set if the job must end without running.
  Progress progress;
  std::optional<Error> misfit;  // Why the plan still has no steps.
  bool awaits_log = false;
};

// With the time that it is predicted to take.
JobStatus QueuedStatusOf(const Plan& plan);

// It plans the job again if its output's types have changed, or if it has done no work and gets other
// `workers`. A job that `runs_again` does so although it has proposed to commit.
Saved ReadSaved(Store& store, Pool& store_pool, std::shared_ptr<const Plan> plan, bool is_just_opened,
                const std::optional<Workforce>& workers, bool runs_again = false);

}  // namespace nearjoin
