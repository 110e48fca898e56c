// Rows from all over the base, to learn lists from. Which ones depends on the snapshot and the number of
// lists alone. Each task reads one stretch of the base, so that the fleet reads them side by side.
#pragma once

#include <cstdint>

#include "exchange/batches.h"
#include "ivf/sizing.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

ivf::Effort TrainingEffort(const Plan& plan);
uint64_t SampledRows(const Plan& plan);
uint32_t SampleTasks(const Plan& plan);

// The columns of a sample. Keys number its rows in the order of the base.
enum SampleColumn { kSampleVector, kSampleIdHash };
Batch ReadBaseSample(Store& store, const Plan& plan, uint32_t task);

}  // namespace nearjoin
