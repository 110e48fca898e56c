#include "partition/base_sample.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "exchange/keys.h"
#include "ivf/lists.h"
#include "partition/assignment.h"
#include "partition/ids.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// The sample is read in runs of consecutive rows, because a read costs at least a page however short it is.
constexpr uint64_t kListsPerRun = 32;
constexpr uint64_t kFewestRuns = 64;
constexpr uint64_t kShortestRun = 512;
// If the table is sorted by topic, a few runs miss most topics. It then gets this many times more runs, and
// only one row in so many is kept from each.
constexpr uint64_t kSortedStride = 16;
// Runs within this many bytes share one read, because separate reads would fetch and decode about as much.
constexpr uint64_t kSharedReadBytes = 4 * kMiB;
constexpr uint64_t kLongestReadBytes = 16 * kMiB;
constexpr uint64_t kRowsPerTask = 2048;
constexpr uint64_t kMostTasks = 1024;
// NeighboursAreAlike compares adjacent rows with distant ones.
constexpr uint64_t kFewestRunsPerTask = 2;

// One task's share of the base. Its rows are numbered from 0, leaving out any that a filter has pruned.
class Stretch {
 public:
  Stretch(Store& store, const Snapshot& base, bool with_ids, uint64_t first, uint64_t end)
      : store_(store),
        base_(base),
        with_ids_(with_ids),
        ranges_(PartsToRead(base)),
        first_(first),
        size_(end - first) {}

  // Takes `wanted` rows from `runs` evenly spaced runs, keeping one row in `stride`.
  Rows Sample(uint64_t wanted, uint64_t runs, uint64_t stride) const {
    const uint64_t read = std::min(size_, wanted * stride);
    runs = std::min(runs, wanted);
    const uint64_t gap = (size_ - read) / runs;
    // A filter may drop the same part of every file, such as its first hours, so its runs start anywhere.
    const bool is_filtered = ExpectedMatches(base_) < RowsToRead(base_);
    const auto first_of = [&](uint64_t run) {
      const uint64_t row = read * run / runs + (size_ - read) * run / runs;
      return is_filtered ? row + Hash(row, first_) % (gap + 1) : NextCheapRow(row, gap);
    };
    const auto end_of = [&](uint64_t run) {
      return first_of(run) + read * (run + 1) / runs - read * run / runs;
    };
    const uint64_t row_bytes = SampledRowBytes(base_);
    const uint64_t runs_per_read = std::max<uint64_t>(1, kSharedReadBytes * runs / (size_ * row_bytes));

    // A filter can make runs long, so each is read as several short ones that follow on each other.
    const uint64_t pieces =
        std::clamp<uint64_t>(DivideUp(read / runs * row_bytes, kLongestReadBytes), 1, wanted / runs);

    std::vector<Batch> picked;
    for (uint64_t begin = 0; begin < runs; begin += runs_per_read) {
      const uint64_t end = std::min(runs, begin + runs_per_read);
      for (uint64_t piece = 0; piece < pieces; ++piece) {
        const auto cut = [&](uint64_t first, uint64_t last, uint64_t next) {
          return first + (last - first) * (piece + next) / pieces;
        };
        const auto row_at = [&](uint64_t run, uint64_t next) {
          return cut(first_of(run), end_of(run), next);
        };
        const Rows rows = Read(row_at(begin, 0), row_at(end - 1, 1));
        std::vector<uint32_t> picks;
        for (uint64_t run = begin; run < end; ++run) {
          const auto positions = rows.positions();
          const auto from = std::ranges::lower_bound(positions, PositionOf(row_at(run, 0)));
          const uint64_t present = std::ranges::upper_bound(positions, PositionOf(row_at(run, 1) - 1)) - from;
          const uint64_t due = wanted * (run + 1) / runs - wanted * run / runs;
          const uint64_t count = std::min(present, cut(0, due, 1) - cut(0, due, 0));
          for (uint64_t pick = 0; pick < count; ++pick)
            picks.push_back(from - positions.begin() + pick * present / count);
        }
        picked.push_back(Take(rows.batch, ToArray(std::move(picks))));
      }
    }
    return {Concatenate(picked)};
  }

  uint64_t size() const { return size_; }

 private:
  uint64_t PositionOf(uint64_t row) const {
    row += first_;
    auto range = ranges_.begin();
    for (; row >= range->count(); ++range) row -= range->count();
    return range->first() + row;
  }

  // The next cut if that is within `reach` rows, and otherwise `row` itself.
  uint64_t NextCheapRow(uint64_t row, uint64_t reach) const {
    const uint64_t position = PositionOf(row);
    const uint64_t skipped = RowsToNextCut(base_, position);
    return skipped <= reach && PositionOf(row + skipped) == position + skipped ? row + skipped : row;
  }

  Rows Read(uint64_t first_row, uint64_t end_row) const {
    const uint64_t first = PositionOf(first_row);
    const uint64_t end = PositionOf(end_row - 1) + 1;
    std::vector<Batch> batches;
    for (const RowRange& range : ranges_) {
      RowRange common;
      common.set_first(std::max(first, range.first()));
      const uint64_t common_end = std::min(end, range.first() + range.count());
      if (common_end <= common.first()) continue;
      common.set_count(common_end - common.first());
      batches.push_back(ReadRows(store_, base_, common, with_ids_ ? 1 : 0).batch);
    }
    return {Concatenate(batches)};
  }

  Store& store_;
  const Snapshot& base_;
  bool with_ids_;
  std::vector<RowRange> ranges_;
  uint64_t first_;
  uint64_t size_;
};

uint64_t AllRuns(const Plan& plan) {
  const uint64_t runs = std::min(ListsOf(plan) / kListsPerRun, SampledRows(plan) / kShortestRun);
  return std::max(kFewestRuns, runs - runs % kFewestRunsPerTask);
}

}  // namespace

ivf::Effort TrainingEffort(const Plan& plan) {
  return plan.has_index() ? ivf::kIndexEffort : Seeks(plan) ? ivf::kSeekingEffort : ivf::kJoinEffort;
}

bool MayExcludeSelf(const Plan& plan) { return plan.spec().exclude_self() || plan.has_index(); }

uint64_t SampledRowBytes(const Snapshot& base) {
  return Matrix{nullptr, 0, std::max(base.dims(), 1U), base.is_double()}.row_bytes();
}

uint64_t SampledRows(const Plan& plan) {
  return ivf::TrainingRows(ListsOf(plan), TrainingEffort(plan), RowsToRead(plan.base()),
                           SampledRowBytes(plan.base()));
}

uint32_t SampleTasks(const Plan& plan) {
  const uint64_t rows = SampledRows(plan);
  return rows == 0 ? 0
                   : std::clamp<uint64_t>(rows / kRowsPerTask, 1,
                                          std::min(AllRuns(plan) / kFewestRunsPerTask, kMostTasks));
}

Batch ReadBaseSample(Store& store, const Plan& plan, uint32_t task) {
  const uint64_t tasks = SampleTasks(plan);
  const uint64_t rows = RowsToRead(plan.base());
  // A row that is skipped for its null id must not count towards a list.
  const bool with_ids = MayExcludeSelf(plan) || plan.base().spec().skip_invalid();
  const Stretch stretch(store, plan.base(), with_ids, rows * task / tasks, rows * (task + 1) / tasks);
  // A filter drops some rows of each run, so the runs must be this many times longer.
  const double reach =
      static_cast<double>(rows) / static_cast<double>(std::max<uint64_t>(ExpectedMatches(plan.base()), 1));
  const uint64_t wanted = std::min(stretch.size(), DivideUp(SampledRows(plan), tasks));
  const auto stride = static_cast<uint64_t>(std::ceil(reach - 0.25));
  const uint64_t runs = std::max(kFewestRunsPerTask, DivideUp(AllRuns(plan), tasks));
  Rows sample = stretch.Sample(wanted, runs, stride);
  if (wanted < stretch.size() && ivf::NeighboursAreAlike(sample.vectors()))
    sample = stretch.Sample(wanted, runs * kSortedStride, stride * kSortedStride);

  std::vector<uint64_t> id_hashes(sample.size());
  if (with_ids) {
    const Ids ids(*sample.batch->column(Rows::kId));
    for (size_t row = 0; row < id_hashes.size(); ++row) id_hashes[row] = Hash(ids.Bytes(row));
  }
  const auto positions = sample.positions();
  return WithKeys(ToBatch({sample.batch->column(Rows::kVector), ToArray(std::move(id_hashes))}),
                  {positions.begin(), positions.end()});
}

Matrix VectorsOfSample(const Plan& plan, const Batch& sample) {
  static_assert(int{kSampleVector} == int{Rows::kVector});
  if (sample && sample->num_rows() > 0) return Rows{sample}.vectors();
  return {nullptr, 0, std::max({plan.base().dims(), plan.queries().dims(), 1U}), plan.base().is_double()};
}

}  // namespace nearjoin
