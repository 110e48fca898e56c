// Samples the base, so that lists can be learned from it. Which rows are sampled depends only on the snapshot
// and the number of lists. Each task reads one stretch of the base, so the workers share the reading.
#pragma once

#include <cstdint>

#include "base/matrix.h"
#include "exchange/batches.h"
#include "ivf/sizing.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

ivf::Effort TrainingEffort(const Plan& plan);
// Whether the lists may serve a join under --exclude-self, which has to know how often an id repeats.
bool MayExcludeSelf(const Plan& plan);
uint64_t SampledRowBytes(const Snapshot& base);
uint64_t SampledRows(const Plan& plan);
uint32_t SampleTasks(const Plan& plan);

// The columns of a sample. Its keys are the rows' positions in the base.
enum SampleColumn { kSampleVector, kSampleIdHash };
Batch ReadBaseSample(Store& store, const Plan& plan, uint32_t task);

// The sample may be null, or empty. A base with no valid row has no dims, yet a tree needs those of the
// queries.
Matrix VectorsOfSample(const Plan& plan, const Batch& sample);

}  // namespace nearjoin
