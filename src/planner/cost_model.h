// Chooses a job's layout, and predicts what it costs. The planner and `explain` both use this.
#pragma once

#include <cstdint>

#include "plan/plan.pb.h"

namespace nearjoin {

struct JobShape {
  uint64_t queries = 0;
  uint64_t base_rows = 0;
  uint32_t dims = 0;
  uint32_t k = 0;
  uint32_t value_bytes = sizeof(float);
  double query_attribute_bytes = 8;  // For each row: the id and other columns.
  double base_attribute_bytes = 8;
  uint64_t decoding_bytes = 0;  // For a read of each table at once, if their pages are huge.
  bool has_keys = false;
  double share = 1;   // Of the base that one query meets.
  double probes = 0;  // Lists that one query meets, under APPROX.
};

// The defaults are those of a current server. Only `explain` overrides them.
struct Speeds {
  double core_ops = 330e9;       // The kernel on one core, counting 2 x dims for each pair.
  double network_bytes = 1.2e9;  // Into one worker.
  double store_bytes = 15e9;     // Out of the whole store.
};

struct Prediction {
  Layout layout;
  double loading_seconds = 0;
  double scoring_seconds = 0;
  double committing_seconds = 0;
  // For one worker.
  uint64_t memory_bytes = 0;
  uint64_t store_bytes = 0;
  uint64_t network_bytes = 0;

  double seconds() const { return loading_seconds + scoring_seconds + committing_seconds; }
  // If a quarter of the workers die at the start of scoring.
  double seconds_with_loss() const { return seconds() + scoring_seconds / 3 + layout.stripe_seconds(); }
};

// The quickest layout that also fits on three quarters of the workers.
// Throws kUsage if there is none, with what the job needs and what there is.
Prediction Predict(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                   const Speeds& speeds = {});

// The fleet's memory, less what makes no difference to the layout.
uint64_t MemoryThatMatters(const JobShape& shape, Fleet fleet, const Tuning& tuning, const Layout& layout);

// How many such tasks a worker that holds no stripe can run at once. Throws as Predict does if none.
uint64_t TasksThatFit(uint64_t task_bytes, const Fleet& fleet);

}  // namespace nearjoin
