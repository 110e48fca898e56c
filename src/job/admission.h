// Accepts a job: once this returns, the store remembers it.
#pragma once

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "planner/planner.h"
#include "store/store.h"

namespace nearjoin {

struct Submission {
  std::string job_id;  // Empty: take up an interrupted job that is the same, or else start a new one.
  JobSpec spec;
  std::string state_url;
  std::vector<Machine> machines;  // One for each live worker.
  int64_t submitted_us = 0;
  uint64_t nonce = 0;  // Random.
};

// Returns the job's plan, which is the earlier one if the job id was submitted before.
// A job that is refused leaves nothing behind.
Plan Admit(Store& store, const Submission& submission, Pool& store_pool);

}  // namespace nearjoin
