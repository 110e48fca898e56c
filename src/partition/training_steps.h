// What the steps between SAMPLE_BASE and TRAIN compute. They share out the training of a large tree by its
// branches.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "exchange/product.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// No branch trains on more than so many times the mean branch's rows.
inline constexpr double kHeaviestBranch = 3;

// The tasks are short, so many threads stay busy only if further ones are on their way. With an eighth of the
// branches at once, a lone worker needs no more memory than for one task on the whole sample.
inline uint32_t BranchTasksPerWorker(uint32_t branches, uint32_t threads) {
  return std::clamp(branches / 8, 1U, 2 * std::max(threads, 1U) - 1);
}

// 0 if one task is to train on the whole sample.
uint32_t BranchesFor(uint32_t lists, uint64_t sample_bytes);
// Of the codebooks of a tree that a worker keeps.
uint64_t MostPackedBytes(const Fleet& fleet);

// From the sample as SORT_SAMPLE leaves it, or from what the branches have for each other.
Selection SelectBranch(uint32_t branch, Selection::Table table = Selection::ROWS);

// The product of a task of SAMPLE_BASE.
Product SampleProduct(const Plan& plan, const Batch& sample);

// Runs a task of these steps. `read_earlier` is called only for an index that has earlier lists.
Product RunBranchStep(const Plan& plan, const Task& task, std::span<const Batch> inputs,
                      const std::function<StoredLists()>& read_earlier, Pool& pool);

// What TRAIN makes of them.
TrainedLists JoinBranches(std::span<const Batch> inputs, std::optional<StoredLists> earlier);

// How often the most frequent id occurs, given the ids' hashes. At least 1.
uint32_t MostRepeats(std::vector<uint64_t> id_hashes);

}  // namespace nearjoin
