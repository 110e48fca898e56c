#include "job/approx/training.h"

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
#include "job/ids.h"
#include "job/spec.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// The sample is read in runs. Each costs at least a page, but a sorted base needs many to be seen fairly.
constexpr uint64_t kListsPerRun = 32;
constexpr uint64_t kFewestRuns = 64;
constexpr uint64_t kListsSeal = 1;

Matrix ShapeOfVectors(const Snapshot& base) {
  return {nullptr, 0, std::max(base.dims(), 1U), base.is_double()};
}

uint64_t SampledRows(const Snapshot& base, uint32_t lists) {
  return ivf::TrainingRows(lists, base.rows(), ShapeOfVectors(base).row_bytes());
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
  const Snapshot& base = plan.base();
  const size_t row_bytes = ShapeOfVectors(base).row_bytes();
  const uint64_t wanted = SampledRows(base, lists);
  const uint64_t runs = std::min(wanted, std::max(kFewestRuns, lists / kListsPerRun));
  const auto slot_of = [&](uint64_t run) { return wanted * run / runs; };
  values_ = Unwrap(arrow::AllocateBuffer(wanted * row_bytes));
  const auto row_at = [&](uint64_t slot) { return values_->mutable_data() + slot * row_bytes; };

  std::vector<std::vector<uint64_t>> id_hashes(runs);
  pool_.ParallelFor(runs, [&](size_t run) {
    RowRange range;
    range.set_first(slot_of(run) + (base.rows() - wanted) * run / runs);
    range.set_count(slot_of(run + 1) - slot_of(run));
    std::vector<InvalidRow> listed_by_a_later_step;
    const Rows rows = ReadRows(resources.store, base, range, listed_by_a_later_step);
    if (rows.size() == 0) return;
    std::memcpy(row_at(slot_of(run)), rows.vectors().data, rows.size() * row_bytes);
    const Ids ids(*rows.batch->column(Rows::kId));
    for (size_t row = 0; row < rows.size(); ++row) id_hashes[run].push_back(Hash(ids.Bytes(row)));
  });
  for (uint64_t run = 0; run < runs; rows_ += id_hashes[run++].size()) {
    if (rows_ < slot_of(run))
      std::memmove(row_at(rows_), row_at(slot_of(run)), id_hashes[run].size() * row_bytes);
  }
  // Training holds out the last rows, so they must come from all over too.
  for (size_t moved = 0; moved < rows_ / ivf::kRowsPerUnseenRow; ++moved) {
    const size_t row = moved * (ivf::kRowsPerUnseenRow - 1);
    std::swap_ranges(row_at(row), row_at(row + 1), row_at(rows_ - 1 - moved));
  }
  if (plan.spec().exclude_self() || plan.has_index()) most_repeats_ = MostRepeats(id_hashes);
}

uint64_t BaseSample::BytesToTrain(const Snapshot& base, uint32_t lists) {
  constexpr uint64_t kBookkeepingPerRow = 80;
  constexpr uint64_t kCopiesOfCentroids = 4;
  const Matrix shape = ShapeOfVectors(base);
  const uint64_t rows = SampledRows(base, lists);
  return rows * (shape.row_bytes() + shape.dims * sizeof(int16_t) + kBookkeepingPerRow) +
         kCopiesOfCentroids * std::min<uint64_t>(lists, rows) * shape.dims * sizeof(double);
}

Matrix BaseSample::vectors() const {
  Matrix vectors = ShapeOfVectors(plan_.base());
  vectors.data = values_->data();
  vectors.rows = rows_;
  return vectors;
}

StoredLists BaseSample::Train() const {
  const uint32_t choices = plan_.has_index() ? ivf::kChoicesInIndex : ivf::kChoicesInJoin;
  StoredLists trained;
  *trained.mutable_lists() =
      ivf::TrainLists(vectors(), lists_, choices, MetricOf(plan_.spec()), plan_.spec().seed(), pool_);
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
