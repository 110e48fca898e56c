#include "join/approx/training.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "ivf/lists.h"
#include "ivf/sizing.h"
#include "join/ids.h"
#include "plan/spec.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// The sample is read in runs, each of which costs at least a page.
constexpr uint64_t kListsPerRun = 32;
constexpr uint64_t kFewestRuns = 64;
constexpr uint64_t kShortestRun = 512;
// A few runs show little of a sorted base. It gets this many times more, and each is thinned as much.
constexpr uint64_t kSortedStride = 16;
// Runs that lie this close share a read, since each alone would fetch and decode about as much.
constexpr uint64_t kSharedReadBytes = 4 * kMiB;
// These reads are short, and mostly wait for the store.
constexpr uint64_t kLanesPerRead = 2;
constexpr uint64_t kListsSeal = 1;

Matrix ShapeOfVectors(const Snapshot& base) {
  return {nullptr, 0, std::max(base.dims(), 1U), base.is_double()};
}

ivf::Effort EffortOf(const Plan& plan) { return plan.has_index() ? ivf::kIndexEffort : ivf::kJoinEffort; }

uint64_t SampledRows(const Plan& plan, uint32_t lists) {
  return ivf::TrainingRows(lists, EffortOf(plan), plan.base().rows(),
                           ShapeOfVectors(plan.base()).row_bytes());
}

uint32_t MostRepeats(const std::vector<std::vector<uint64_t>>& id_hashes) {
  absl::flat_hash_map<uint64_t, uint32_t> repeats;
  uint32_t most = 1;
  for (const auto& run : id_hashes) {
    for (const uint64_t hash : run) most = std::max(most, ++repeats[hash]);
  }
  return most;
}

}  // namespace

BaseSample::BaseSample(const Plan& plan, uint32_t lists, const Resources& resources)
    : plan_(plan), lists_(lists), pool_(resources.pool) {
  const size_t row_bytes = ShapeOfVectors(plan.base()).row_bytes();
  values_ = Unwrap(arrow::AllocateBuffer(SampledRows(plan, lists) * row_bytes));
  const uint64_t runs =
      std::max(kFewestRuns, std::min(lists / kListsPerRun, SampledRows(plan, lists) / kShortestRun));
  Read(resources, runs, 1);
  if (SampledRows(plan, lists) < plan.base().rows() && ivf::NeighboursAreAlike(vectors())) {
    Read(resources, runs * kSortedStride, kSortedStride);
  }
  // Training holds out the last rows, so they must come from all over too.
  for (size_t moved = 0; moved < rows_ / ivf::kRowsPerUnseenRow; ++moved) {
    const size_t row = moved * (ivf::kRowsPerUnseenRow - 1);
    std::swap_ranges(RowAt(row), RowAt(row + 1), RowAt(rows_ - 1 - moved));
  }
}

uint8_t* BaseSample::RowAt(size_t row) const { return values_->mutable_data() + row * vectors().row_bytes(); }

void BaseSample::Read(const Resources& resources, uint64_t runs, uint64_t stride) {
  const Snapshot& base = plan_.base();
  const size_t row_bytes = vectors().row_bytes();
  const uint64_t wanted = SampledRows(plan_, lists_);
  const uint64_t read = std::min(base.rows(), wanted * stride);
  runs = std::min(runs, wanted);
  if (runs == 0) return;
  const auto slot_of = [&](uint64_t run) { return wanted * run / runs; };

  const auto first_of = [&](uint64_t run) { return read * run / runs + (base.rows() - read) * run / runs; };
  const auto end_of = [&](uint64_t run) {
    return first_of(run) + read * (run + 1) / runs - read * run / runs;
  };

  std::vector<std::vector<uint64_t>> id_hashes(runs);
  const auto pick_from = [&](size_t run, const Rows& rows) {
    const Ids ids(*rows.batch->column(Rows::kId));
    const Matrix vectors = rows.vectors();
    const size_t picks = std::min(rows.size(), slot_of(run + 1) - slot_of(run));
    for (size_t pick = 0; pick < picks; ++pick) {
      const size_t row = pick * rows.size() / picks;
      std::memcpy(RowAt(slot_of(run) + pick), vectors.Slice(row, 1).data, row_bytes);
      id_hashes[run].push_back(Hash(ids.Bytes(row)));
    }
  };
  const uint64_t runs_per_read = std::max<uint64_t>(1, kSharedReadBytes * runs / (base.rows() * row_bytes));
  const uint64_t lanes = kLanesPerRead * std::max(plan_.layout().reads_per_worker(), 1U);
  resources.store_pool.ParallelFor(std::min(lanes, DivideUp(runs, runs_per_read)), [&](size_t lane) {
    for (uint64_t begin = lane * runs_per_read; begin < runs; begin += lanes * runs_per_read) {
      const uint64_t end = std::min(runs, begin + runs_per_read);
      RowRange range;
      range.set_first(first_of(begin));
      range.set_count(end_of(end - 1) - range.first());
      std::vector<InvalidRow> listed_by_a_later_step;
      const Rows rows = ReadRows(resources.store, base, range, listed_by_a_later_step);
      const auto row_at = [positions = rows.positions()](uint64_t position) {
        return std::ranges::lower_bound(positions, position) - positions.begin();
      };
      for (uint64_t run = begin; run < end; ++run) {
        const int64_t first = row_at(first_of(run));
        pick_from(run, {rows.batch->Slice(first, row_at(end_of(run)) - first)});
      }
    }
  });
  rows_ = 0;
  for (uint64_t run = 0; run < runs; rows_ += id_hashes[run++].size()) {
    if (rows_ < slot_of(run))
      std::memmove(RowAt(rows_), RowAt(slot_of(run)), id_hashes[run].size() * row_bytes);
  }
  if (plan_.spec().exclude_self() || plan_.has_index()) most_repeats_ = MostRepeats(id_hashes);
}

uint64_t BaseSample::BytesToTrain(const Plan& plan, uint32_t lists) {
  constexpr uint64_t kBookkeepingPerRow = 80;
  constexpr uint64_t kCopiesOfCentroids = 4;
  const Matrix shape = ShapeOfVectors(plan.base());
  const uint64_t rows = SampledRows(plan, lists);
  return rows * (shape.row_bytes() + shape.dims * sizeof(int16_t) + kBookkeepingPerRow) +
         kCopiesOfCentroids * std::min<uint64_t>(lists, rows) * shape.dims * sizeof(double) +
         plan.fleet().threads() * plan.base().decoding_bytes();
}

Matrix BaseSample::vectors() const {
  Matrix vectors = ShapeOfVectors(plan_.base());
  vectors.data = values_->data();
  vectors.rows = rows_;
  return vectors;
}

StoredLists BaseSample::Train() const {
  StoredLists trained;
  *trained.mutable_lists() = ivf::TrainLists(vectors(), lists_, EffortOf(plan_).choices,
                                             MetricOf(plan_.spec()), plan_.spec().seed(), pool_);
  trained.set_most_repeats(most_repeats_);
  return trained;
}

bool BaseSample::Resample(StoredLists& earlier) const {
  earlier.set_most_repeats(most_repeats_);
  return ivf::Resample(*earlier.mutable_lists(), vectors(), pool_);
}

void WriteLists(Store& store, const std::string& url, const StoredLists& lists) {
  store.PutIfAbsent(url, Seal(lists.SerializeAsString(), kListsSeal));
}

StoredLists ReadLists(Store& store, const std::string& url) {
  std::string sealed = store.Get(url).value_or("");
  try {
    StoredLists lists;
    Require(lists.ParseFromString(Unseal(std::move(sealed), kListsSeal)), "lists");
    return lists;
  } catch (const Error&) {
    throw Error(ErrorKind::kInput, std::format("the lists in {} are missing or damaged", url),
                "build the index, or run the job, again");
  }
}

}  // namespace nearjoin
