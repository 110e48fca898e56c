// Learns lists from a sample of the base, for one join or for an index.
#pragma once

#include <optional>

#include "base/matrix.h"
#include "base/pool.h"
#include "exchange/batches.h"
#include "ivf/sizing.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// `sample` has the rows of every task of ReadBaseSample, in any order, and is null for an empty base. The
// `earlier` lists of an index are kept if they still fit the sample.
TrainedLists Train(const Plan& plan, const Batch& sample, std::optional<StoredLists> earlier, Pool& pool);

// The peak memory of the task that trains. Only the shape of `base` counts.
uint64_t BytesToTrain(const Matrix& base, uint32_t lists, ivf::Effort effort);
uint64_t BytesToTrain(const Plan& plan);

}  // namespace nearjoin
