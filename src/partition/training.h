// Learns lists from a sample of the base, for one join or for an index. One task does that for a small
// sample. A large one first goes through the steps of partition/training_steps.h.
#pragma once

#include <optional>
#include <span>

#include "base/matrix.h"
#include "base/pool.h"
#include "exchange/batches.h"
#include "ivf/sizing.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// The task of the step TRAIN, given the rows of its needs. The `earlier` lists of an index are kept
// if they still fit the sample.
TrainedLists Train(const Plan& plan, std::span<const Batch> inputs, std::optional<StoredLists> earlier,
                   Pool& pool);

// The peak memory of the training on one of so many workers. Only the shape of `base` counts.
uint64_t BytesToTrain(const Matrix& base, uint32_t lists, ivf::Effort effort, uint32_t workers,
                      uint32_t threads);
uint64_t BytesToTrain(const Plan& plan, uint32_t workers, uint32_t threads);

// The memory in which a worker keeps the lists, to sort rows into them and to probe them.
uint64_t BytesToKeepLists(const Matrix& base, uint32_t lists, ivf::Effort effort, const Fleet& fleet);

}  // namespace nearjoin
