#include "planner/index_layout.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/arithmetic.h"
#include "base/count_up.h"
#include "index/index_planner.h"
#include "partition/row_weights.h"
#include "partition/training.h"
#include "plan/steps.h"
#include "planner/cached_runs.h"
#include "planner/cost_model.h"
#include "planner/plan_bytes.h"
#include "planner/table_placing.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kSmallestChunkBytes = 2 * kMiB;
constexpr uint64_t kUsualChunkBytes = 32 * kMiB;
// Every run asks for a piece of every chunk, so those on scratch are as large as memory allows.
constexpr uint64_t kLargestScratchChunkBytes = 256 * kMiB;
constexpr uint64_t kMostChunks = 1 << 13;

// The heaviest stripe of runs may have so many times the mean. Otherwise the rows are exchanged.
constexpr double kMostUnevenness = 1.75;
// What the memory model allows for already.
constexpr double kUsualUnevenness = 9.0 / 8;
// More than for stripes, so that a refresh leaves each run where the joins have it.
constexpr double kTolerableRunsOfTasks = 3;

std::vector<Weight> WeighRuns(const Plan& plan) {
  const IndexInput& index = *IndexOf(plan);
  const RowWeights weights(plan);
  std::vector<Weight> runs(index.run_keys_size());
  for (int number = 0; const DataFile& file : index.table().files())
    runs[index.run_of_file(number++)] += weights.Of(RangeOf(file.first_position(), file.rows()));
  return runs;
}

// The runs are those of `index`, or else equal. A task whose run is beyond them has no home.
void PreferOwners(const IndexInput& index, uint32_t runs, std::span<const uint32_t> run_of_task,
                  const Fleet& fleet, Step& step) {
  std::vector<uint64_t> sizes(runs, index.run_of_file().empty() ? 1 : 0);
  for (int file = 0; file < index.run_of_file_size(); ++file)
    sizes[index.run_of_file(file)] += index.bytes_of_file(file);
  std::vector<int> home_of_run(runs);
  step.add_homes();
  for (const CacheOwner& home :
       DealToCacheOwners(index, sizes, fleet, std::min(fleet.workers(), runs), kTolerableRunsOfTasks)) {
    for (const uint32_t run : home.runs) home_of_run[run] = step.homes_size();
    step.add_homes()->set_worker(home.worker);
  }
  for (uint32_t task = 0; task < step.tasks(); ++task)
    step.mutable_homes(run_of_task[task] < runs ? home_of_run[run_of_task[task]] : 0)->add_tasks(task);
}

}  // namespace

uint64_t IndexScratchBytes(const Plan& plan, const Layout& layout, uint32_t workers) {
  if (!layout.base_on_scratch()) return 0;
  const uint64_t all = BytesThatWait(plan);
  return std::min(all, all / workers + 2 * layout.chunk_rows() * IndexRowBytes(plan.base())) * 5 / 4;
}

Layout IndexLayout(const Plan& plan, const Fleet& fleet) {
  const uint32_t survivors = Survivors(fleet.workers());
  const uint64_t training = BytesToTrain(plan, survivors, fleet.threads());
  const uint64_t run = BytesToWriteRun(plan);
  const uint64_t row_bytes = IndexRowBytes(plan.base());
  const uint64_t all = RowsToTake(plan) * row_bytes;
  uint64_t decoding = plan.base().decoding_bytes();
  const uint64_t plan_bytes = BytesOfPlan(plan);
  TasksThatFit(
      plan_bytes + std::max({training, run,
                             decoding + CopiesOfChunk(plan, /*on_scratch=*/true) * kSmallestChunkBytes}),
      fleet);
  const uint64_t usable = TasksThatFit(1, fleet) - plan_bytes;
  // A column's largest page may never be read, so it gets only so much room.
  const uint64_t page = std::min(plan.base().column_page_bytes(), (usable - decoding) / 2);
  decoding += page;
  const uint64_t most_tasks = fleet.threads() + 1;

  // A few new files are not worth the requests of several chunks for each thread.
  const uint64_t threads = uint64_t{fleet.workers()} * fleet.threads();
  const uint64_t of_few_files = std::max(2 * all / threads, std::min(kUsualChunkBytes / 4, usable / 32));
  uint64_t chunk = std::clamp(std::min(of_few_files, RowsToRead(plan.base()) * row_bytes / (4 * threads)),
                              kSmallestChunkBytes, std::max(kUsualChunkBytes, all / kMostChunks));
  uint64_t read = CopiesOfChunk(plan, /*on_scratch=*/false) * chunk + decoding;
  // Tasks get a quarter of the memory, or what one needs, and the rows that were read wait in the rest.
  uint64_t working = std::max({usable / 4, training + read, run});
  const uint64_t holding = usable - std::min(usable, working + chunk);
  const uint64_t fewest_workers = holding > 0 ? DivideUp(BytesThatWait(plan) + 1, holding) : UINT64_MAX;
  Layout layout;
  layout.set_base_on_scratch(fewest_workers > survivors || plan.spec().tuning().force_scratch());
  if (layout.base_on_scratch()) {
    working = usable;
    const uint64_t copies = CopiesOfChunk(plan, /*on_scratch=*/true);
    // Each read loads a whole page, so beside large ones a few large reads are quicker than many.
    const uint64_t share = std::clamp(2 * page, usable / std::min<uint64_t>(most_tasks, 4), usable);
    chunk = std::clamp(std::min((share - std::min(share, decoding)) / copies, all / fleet.workers()),
                       kSmallestChunkBytes, kLargestScratchChunkBytes);
    read = copies * chunk + decoding;
  }
  const auto tasks_in = [](uint64_t bytes, uint64_t task, uint64_t most) {
    return std::clamp<uint64_t>(bytes / std::max<uint64_t>(task, 1), 1, most);
  };
  layout.set_chunk_rows(DivideUp(chunk, row_bytes));
  layout.set_fewest_workers(fewest_workers);
  if (layout.base_on_scratch()) {
    const auto fits = [&](uint32_t workers) {
      return IndexScratchBytes(plan, layout, workers) <= fleet.scratch_bytes();
    };
    if (!fits(survivors)) RefuseScratch(IndexScratchBytes(plan, layout, survivors), fleet);
    layout.set_fewest_workers(
        *std::ranges::partition_point(std::views::iota(1U, survivors), std::not_fn(fits)));
  }
  layout.set_reads_per_worker(
      tasks_in(working - (layout.base_on_scratch() ? 0 : training), read, most_tasks));
  layout.set_reads_per_fleet(FirstReadsOf(fleet, layout));
  // A run's task spends about half of its time waiting for the store to take its files.
  layout.set_blocks_per_worker(tasks_in(working, run, 2 * most_tasks));
  return layout;
}

void PlaceRuns(const JobShape& shape, Plan& plan) {
  Layout& layout = *plan.mutable_layout();
  if (IndexWithLists(plan) == nullptr) return;
  IndexInput& index =
      plan.has_exact_index() ? *plan.mutable_exact_index() : *plan.mutable_approx()->mutable_index();
  index.clear_stripe_of_run();
  if (!layout.exchanges_base() && !layout.holds_codes()) return plan.clear_exact_index();
  if (plan.has_exact_index()) layout.set_arranging_lists(index.lists());
  // The store is read once, however many passes there are.
  if (!layout.exchanges_base() || layout.passes() > 1 || IndexOf(plan) == nullptr) return;
  const std::vector<Weight> runs = WeighRuns(plan);
  std::vector<uint64_t> sizes(runs.size());
  std::ranges::transform(runs, sizes.begin(), &Weight::Room);
  Layout homely = layout;
  // Neighbouring lists tend to be busy at the same time, but a query that probes is shipped to each stripe
  // with one of its lists.
  const std::vector<uint32_t> stripe_of_run = !plan.fleet().caches().empty()
                                                  ? DealToCaches(index, sizes, plan.fleet(), homely)
                                              : plan.has_approx() ? CutIntoRegions(sizes, layout.stripes())
                                                                  : DealByWeight(runs, layout.stripes());
  std::vector<Weight> stripes(layout.stripes());
  for (size_t run = 0; run < runs.size(); ++run) stripes[stripe_of_run[run]] += runs[run];
  const auto [lightest, largest] = std::ranges::minmax(stripes, {}, &Weight::Room);
  const double rows_if_even = static_cast<double>(largest.Room()) * layout.stripes();
  if (lightest.rows == 0 || rows_if_even > kMostUnevenness * static_cast<double>(index.table().rows()))
    return;
  // Otherwise each tile would have to code it again.
  if (layout.has_elevator() && largest.Room() > layout.coded_rows()) return;

  JobShape heaviest = shape;
  heaviest.base_rows = std::max<uint64_t>(shape.base_rows, rows_if_even / kUsualUnevenness);
  const uint32_t workers = layout.most_workers() > 0 ? layout.most_workers() : plan.fleet().workers();
  // Workers with less memory than the plan asks for take no part.
  Fleet fleet = plan.fleet();
  fleet.set_memory_bytes(plan.worker_bytes());
  Tuning tuning = plan.spec().tuning();
  tuning.set_stripes(layout.stripes());
  const auto fitted =
      PlaceTables({heaviest, fleet, tuning},
                  {workers, layout.copies(), true, layout.values_on_scratch(), layout.has_elevator()});
  if (!fitted || fitted->passes() > 1 || fitted->queries_on_scratch() != layout.queries_on_scratch() ||
      fitted->exclusions_on_scratch() != layout.exclusions_on_scratch())
    return;
  *layout.mutable_homes() = homely.homes();
  *layout.mutable_loans() = homely.loans();
  layout.set_loads_per_worker(layout.reads_per_worker());
  layout.set_inbox_bytes(std::min(layout.inbox_bytes(), fitted->inbox_bytes()));
  layout.set_fewest_workers(fitted->fewest_workers());
  layout.set_max_stripes_per_worker(fitted->max_stripes_per_worker());
  index.mutable_stripe_of_run()->Assign(stripe_of_run.begin(), stripe_of_run.end());
}

void PreferCacheOwners(Plan& plan) {
  if (plan.fleet().caches().empty()) return;
  for (Step& step : *plan.mutable_steps()) {
    if (step.kind() == Step::DIGEST_RUN || step.kind() == Step::WRITE_RUN) {
      const IndexInput& earlier = plan.index().earlier();
      PreferOwners(earlier, earlier.gives_rows() ? earlier.run_keys_size() : RunsOf(plan),
                   CountUpTo(step.tasks()), plan.fleet(), step);
    } else if (step.kind() == Step::READ_BASE && IndexOf(plan) != nullptr && StripesAreGathered(plan)) {
      const IndexInput& index = *IndexOf(plan);
      const auto& files = index.table().files();
      std::vector<uint32_t> runs;
      for (const RowRange& chunk : plan.chunks()) {
        const auto next = std::ranges::upper_bound(files, chunk.first(), {}, &DataFile::first_position);
        runs.push_back(index.run_of_file(static_cast<int>(next - files.begin() - 1)));
      }
      PreferOwners(index, index.run_keys_size(), runs, plan.fleet(), step);
    }
  }
  plan.mutable_fleet()->clear_caches();
}

std::vector<RowRange> CutFiles(const Snapshot& table, uint64_t max_rows) {
  std::vector<RowRange> ranges;
  for (const RowRange& range : CutRanges(table, max_rows)) {
    const uint64_t end = range.first() + range.count();
    for (uint64_t first = range.first(); first < end; first += ranges.back().count()) {
      const DataFile& file = FileAt(table, first);
      ranges.push_back(RangeOf(first, std::min(end, file.first_position() + file.rows()) - first));
    }
  }
  return ranges;
}

}  // namespace nearjoin
