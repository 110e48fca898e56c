#include "partition/training.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "exchange/keys.h"
#include "ivf/lists.h"
#include "partition/base_sample.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

Matrix NoVectors(const Snapshot& base) { return {nullptr, 0, std::max(base.dims(), 1U), base.is_double()}; }

uint32_t MostRepeats(std::span<const uint64_t> id_hashes) {
  absl::flat_hash_map<uint64_t, uint32_t> repeats;
  uint32_t most = 1;
  for (const uint64_t hash : id_hashes) most = std::max(most, ++repeats[hash]);
  return most;
}

// Training holds out the last rows, so they must come from all over too.
std::vector<uint32_t> TrainingOrder(const Batch& sample) {
  std::vector<uint32_t> order = OrderOf(KeysOf(*sample));
  for (size_t moved = 0; moved < order.size() / ivf::kRowsPerUnseenRow; ++moved)
    std::swap(order[moved * (ivf::kRowsPerUnseenRow - 1)], order[order.size() - 1 - moved]);
  return order;
}

}  // namespace

TrainedLists Train(const Plan& plan, const Batch& sample, std::optional<StoredLists> earlier, Pool& pool) {
  static_assert(int{kSampleVector} == int{Rows::kVector});
  const Matrix vectors = sample ? Rows{sample}.vectors() : NoVectors(plan.base());
  const std::vector<uint32_t> order = sample ? TrainingOrder(sample) : std::vector<uint32_t>();
  TrainedLists trained;
  StoredLists& stored = *trained.mutable_stored();
  trained.set_kept(earlier && ivf::Resample(*earlier->mutable_lists(), vectors, order, pool));
  if (trained.kept()) {
    stored = std::move(*earlier);
  } else {
    *stored.mutable_lists() = ivf::TrainLists(vectors, order, ListsOf(plan), TrainingEffort(plan).choices,
                                              MetricOf(plan.spec()), plan.spec().seed(), pool);
  }
  const bool may_exclude_self = sample && (plan.spec().exclude_self() || plan.has_index());
  stored.set_most_repeats(may_exclude_self ? MostRepeats(ValuesOf<uint64_t>(*sample, kSampleIdHash)) : 1);
  return trained;
}

uint64_t BytesToTrain(const Matrix& shape, uint32_t lists, ivf::Effort effort) {
  constexpr uint64_t kCopiesOfSample = 2;  // As it was read, and as it was gathered.
  constexpr uint64_t kBookkeepingPerRow = 128;
  constexpr uint64_t kCopiesOfCentroids = 6;
  const uint64_t rows = ivf::TrainingRows(lists, effort, shape.rows, shape.row_bytes());
  // The pieces that it was gathered in are gone before the training starts.
  const uint64_t passing =
      std::max<uint64_t>(shape.row_bytes(), shape.dims * sizeof(int16_t) + kBookkeepingPerRow);
  return rows * (kCopiesOfSample * shape.row_bytes() + passing) +
         kCopiesOfCentroids * std::min<uint64_t>(lists, rows) * shape.dims * sizeof(double);
}

uint64_t BytesToTrain(const Plan& plan) {
  Matrix base = NoVectors(plan.base());
  base.rows = RowsToRead(plan.base());
  return BytesToTrain(base, ListsOf(plan), TrainingEffort(plan));
}

}  // namespace nearjoin
