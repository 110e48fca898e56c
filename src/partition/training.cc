#include "partition/training.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "exchange/keys.h"
#include "ivf/lists.h"
#include "kernel/vectors.h"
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
kernel::Sample InTrainingOrder(const Batch& sample, Pool& pool) {
  std::vector<uint32_t> order = OrderOf(KeysOf(*sample));
  for (size_t moved = 0; moved < order.size() / ivf::kRowsPerUnseenRow; ++moved)
    std::swap(order[moved * (ivf::kRowsPerUnseenRow - 1)], order[order.size() - 1 - moved]);
  const Matrix read = Rows{sample}.vectors();
  const size_t row_bytes = read.row_bytes();
  kernel::Sample ordered{kernel::Array<char>(order.size() * row_bytes), read};
  ordered.matrix.data = ordered.bytes.data();
  pool.ParallelRanges(order.size(), DivideUp(kHugePageBytes, row_bytes), [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row)
      std::memcpy(&ordered.bytes[row * row_bytes], read.Slice(order[row], 1).data, row_bytes);
  });
  return ordered;
}

}  // namespace

TrainedLists Train(const Plan& plan, const Batch& sample, std::optional<StoredLists> earlier, Pool& pool) {
  static_assert(int{kSampleVector} == int{Rows::kVector});
  const kernel::Sample ordered =
      sample ? InTrainingOrder(sample, pool) : kernel::Sample{.matrix = NoVectors(plan.base())};
  const Matrix& vectors = ordered.matrix;
  TrainedLists trained;
  StoredLists& stored = *trained.mutable_stored();
  trained.set_kept(earlier && ivf::Resample(*earlier->mutable_lists(), vectors, pool));
  if (trained.kept()) {
    stored = std::move(*earlier);
  } else {
    *stored.mutable_lists() = ivf::TrainLists(vectors, ListsOf(plan), TrainingEffort(plan).choices,
                                              MetricOf(plan.spec()), plan.spec().seed(), pool);
  }
  const bool may_exclude_self = sample && (plan.spec().exclude_self() || plan.has_index());
  stored.set_most_repeats(may_exclude_self ? MostRepeats(ValuesOf<uint64_t>(*sample, kSampleIdHash)) : 1);
  return trained;
}

uint64_t BytesToTrain(const Matrix& shape, uint32_t lists, ivf::Effort effort) {
  constexpr uint64_t kCopiesOfSample = 3;  // As it was read, gathered, and put in order.
  constexpr uint64_t kBookkeepingPerRow = 128;
  constexpr uint64_t kCopiesOfCentroids = 6;
  const uint64_t rows = ivf::TrainingRows(lists, effort, shape.rows, shape.row_bytes());
  return rows * (kCopiesOfSample * shape.row_bytes() + shape.dims * sizeof(int16_t) + kBookkeepingPerRow) +
         kCopiesOfCentroids * std::min<uint64_t>(lists, rows) * shape.dims * sizeof(double);
}

uint64_t BytesToTrain(const Plan& plan) {
  Matrix base = NoVectors(plan.base());
  base.rows = RowsToRead(plan.base());
  return BytesToTrain(base, ListsOf(plan), TrainingEffort(plan));
}

}  // namespace nearjoin
