#include "partition/training.h"

#include <algorithm>
#include <array>
#include <utility>

#include "exchange/keys.h"
#include "ivf/lists.h"
#include "ivf/ranking.h"
#include "partition/base_sample.h"
#include "partition/training_steps.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Training holds out the last rows, so they must come from all over too.
std::vector<uint32_t> TrainingOrder(const Batch& sample) {
  std::vector<uint32_t> order = OrderOf(KeysOf(*sample));
  for (size_t moved = 0; moved < order.size() / ivf::kRowsPerUnseenRow; ++moved)
    std::swap(order[moved * (ivf::kRowsPerUnseenRow - 1)], order[order.size() - 1 - moved]);
  return order;
}

}  // namespace

TrainedLists Train(const Plan& plan, std::span<const Batch> inputs, std::optional<StoredLists> earlier,
                   Pool& pool) {
  if (FindStep(plan, Step::TRAIN_TOP)) return JoinBranches(inputs, std::move(earlier));
  const Batch sample = inputs.empty() ? nullptr : inputs.front();
  const Matrix vectors = VectorsOfSample(plan, sample);
  const std::vector<uint32_t> order = sample ? TrainingOrder(sample) : std::vector<uint32_t>();
  TrainedLists trained;
  StoredLists& stored = *trained.mutable_stored();
  if (earlier) {
    const CentroidTree tree(std::make_shared<StoredTree>(ivf::TreeOf(earlier->lists())),
                            MostPackedBytes(plan.fleet()), pool);
    trained.set_kept(
        ivf::Resample(*earlier->mutable_lists(), std::array{ivf::TallyRows(tree, vectors, order, 0, pool)}));
  }
  if (trained.kept()) {
    stored = std::move(*earlier);
  } else {
    *stored.mutable_lists() = ivf::TrainLists(vectors, order, ListsOf(plan), TrainingEffort(plan).choices,
                                              MetricOf(plan.spec()), plan.spec().seed(), pool);
  }
  const auto id_hashes = sample && MayExcludeSelf(plan) ? ValuesOf<uint64_t>(*sample, kSampleIdHash)
                                                        : std::span<const uint64_t>();
  stored.set_most_repeats(MostRepeats({id_hashes.begin(), id_hashes.end()}));
  return trained;
}

uint64_t BytesToTrain(const Matrix& base, uint32_t lists, ivf::Effort effort, uint32_t workers,
                      uint32_t threads) {
  constexpr uint64_t kBookkeepingPerRow = 128;
  const uint64_t rows = ivf::TrainingRows(lists, effort, base.rows, base.row_bytes());
  const uint64_t sample = rows * base.row_bytes();
  // A task's rows as they were gathered, and either the pieces that they came in or what is made of them.
  const uint64_t made = rows * (base.dims * sizeof(int16_t) + kBookkeepingPerRow);
  const uint64_t centroids = std::min<uint64_t>(lists, rows) * base.dims * sizeof(double);
  const uint64_t as_read = std::min(sample, 2 * sample / workers);  // Unevenly.
  const uint32_t branches = BranchesFor(lists, sample);
  if (branches == 0) return as_read + sample + std::max(sample, made + 6 * centroids);
  const uint64_t working = sample + std::max(sample, made);
  // The sample as it was sorted, and the pulls between the branches.
  const uint64_t own_branches =
      std::min<uint64_t>(branches, DivideUp(branches, workers) + kHeaviestBranch - 1);
  const uint64_t kept = as_read + (sample + 3 * centroids) / branches * own_branches;
  const uint32_t tasks = BranchTasksPerWorker(branches, threads);
  const double share = std::min(1.0, kHeaviestBranch * tasks / branches);
  return kept + static_cast<uint64_t>(share * static_cast<double>(working)) +
         tasks * centroids * (base.is_double ? 2 : 1);
}

uint64_t BytesToTrain(const Plan& plan, uint32_t workers, uint32_t threads) {
  Matrix base = VectorsOfSample(plan, nullptr);
  base.rows = RowsToRead(plan.base());
  return BytesToTrain(base, ListsOf(plan), TrainingEffort(plan), workers, threads);
}

uint64_t BytesToKeepLists(const Matrix& base, uint32_t lists, ivf::Effort effort, const Fleet& fleet) {
  constexpr uint64_t kLeavesPerNode = 8;
  const uint64_t centroids = lists * base.row_bytes();
  const uint64_t lattice = uint64_t{lists} * base.dims * sizeof(int16_t);
  const uint64_t sample = ivf::TrainingRows(lists, effort, base.rows, base.row_bytes()) * base.row_bytes();
  const uint64_t as_sent = BranchesFor(lists, sample) > 0 ? lattice * 3 / 4 : centroids;
  // The routers share every leaf on one lattice with the seeker. Rows that descend have packed nodes besides.
  const uint64_t panels =
      lattice + (kmeans::RoughPanel::Suits(lists, base.dims) ? lists * RoundUp(base.dims, 64) : 0);
  const uint64_t packed =
      effort.choices == CentroidTree::kSeek
          ? 0
          : std::max(panels, std::min(lattice * effort.choices / kLeavesPerNode, MostPackedBytes(fleet)));
  const uint64_t costs = lists * sizeof(int32_t) * ivf::RowsRankedTogether(lists) * fleet.threads();
  return as_sent + centroids + centroids / kLeavesPerNode + panels + packed + costs;
}

}  // namespace nearjoin
