// Chooses a job's layout, and predicts what it costs. The planner and `explain` both use this.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "plan/plan.pb.h"
#include "planner/job_shape.h"

namespace nearjoin {

// Store calls that a fleet starts with. Few stores are overloaded by these, and most are kept busy.
inline uint32_t FirstReadsOf(const Fleet& fleet, const Layout& layout) {
  return std::max({128U, fleet.workers(), layout.reads_per_worker()});
}

// The defaults are those of a current server. See SpeedsOf for what replaces them.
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
  double store_seconds = 0;  // Of the loading.
  // For one worker.
  uint64_t memory_bytes = 0;
  uint64_t scratch_bytes = 0;  // Once a quarter of them are lost.
  uint64_t store_bytes = 0;
  uint64_t network_bytes = 0;

  double seconds() const { return loading_seconds + scoring_seconds + committing_seconds; }
  // If a quarter of the workers die at the start of scoring.
  double seconds_with_loss() const { return seconds() + scoring_seconds / 3 + layout.stripe_seconds(); }
};

// The scoring ends with the slowest of the workers. That takes so many times as long as the mean.
double Straggling(const Layout& layout, uint32_t workers);

// Adds the waits that layouts have in common, which have no say in the choice among them.
Prediction WithWaits(Prediction prediction, const JobShape& shape, const Fleet& fleet);

// The quickest layout that also fits on three quarters of the workers.
// Throws kUsage if there is none, with what the job needs and what there is.
Prediction Predict(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                   const Speeds& speeds = {});

// Like Predict, but empty if the job does not fit. `is_warm`: the workers hold the stripes already.
std::optional<Prediction> PredictIfFits(const JobShape& shape, const Fleet& fleet, const Tuning& tuning,
                                        const Speeds& speeds, bool is_warm);

// The memory of one worker, lowered in steps of a quarter for as long as that leads to the same layout.
uint64_t MemoryThatMatters(const JobShape& shape, Fleet fleet, const Tuning& tuning, const Speeds& speeds,
                           const Layout& layout);

}  // namespace nearjoin
