#include "planner/step_list.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "index/index_planner.h"
#include "join/itinerary.h"
#include "join/query_sample.h"
#include "partition/base_deal.h"
#include "partition/base_sample.h"
#include "partition/row_weights.h"
#include "partition/training_steps.h"
#include "plan/steps.h"
#include "planner/index_layout.h"
#include "table/snapshot.h"
#include "work/needs.h"

namespace nearjoin {
namespace {

constexpr double kReadSeconds = 0.05;
// Core-seconds for each byte of the sample, and how many tasks of a training in branches take as long.
constexpr double kTrainSecondsPerByte = 20e-9;
constexpr double kBranchTasksInTraining = 32;
// Core-seconds for each byte of memory that the task needs.
constexpr double kRunSecondsPerByte = 3e-9;
// A block of the sample meets every row of the base, which pays only for many queries at once.
constexpr uint64_t kSampleBlockRows = 512;

// What one task may gather of the readers' counts.
constexpr uint64_t kCountBytesPerTask = 2 * kMiB;
constexpr uint64_t kBytesPerCount = 12;

Step::Keeping KeepingOf(bool on_scratch) { return on_scratch ? Step::ON_SCRATCH : Step::IN_MEMORY; }

using StepNumber = std::optional<uint32_t>;

class StepList {
 public:
  explicit StepList(Plan& plan) : plan_(plan), layout_(plan.layout()) {}

  Step& last() { return *plan_.mutable_steps()->rbegin(); }

  uint32_t Add(Step::Kind kind, uint32_t tasks, const char* activity,
               std::initializer_list<StepNumber> after = {}) {
    Step& step = *plan_.add_steps();
    step.set_kind(kind);
    step.set_tasks(tasks);
    step.set_tasks_per_worker(layout_.reads_per_worker());
    step.set_task_seconds(kReadSeconds);
    step.set_activity(activity);
    for (const StepNumber earlier : after) {
      if (earlier) step.add_after(*earlier);
    }
    return plan_.steps_size() - 1;
  }

  uint32_t AddReading(Step::Kind kind, uint32_t tasks, const char* activity, Step::Keeping keeping,
                      StepNumber after = {}) {
    const uint32_t number = Add(kind, tasks, activity, {after});
    last().set_reads_input(true);
    if (kind != Step::SAMPLE_BASE && FindStep(plan_, Step::SAMPLE_BASE))
      last().set_gives_way_to(Step::SAMPLE_BASE);
    KeepProducts(keeping);
    return number;
  }

  void KeepProducts(Step::Keeping keeping) {
    last().set_keeping(keeping);
    if (StaysOnItsWorker(last()))
      last().set_products_per_worker(DivideUp(last().tasks(), layout_.fewest_workers()));
  }

  // Workers take findings in the order of their steps, so each comes after the one before.
  uint32_t AddFinding(Step::Kind kind, const char* activity, StepNumber after) {
    last_finding_ = Add(kind, 1, activity, {after, last_finding_});
    last().set_keeping(Step::FINDING);
    return *last_finding_;
  }

  // A deal of the rows that `reading` sorts into lists.
  uint32_t AddDeal(Step::Kind kind, const char* activity, uint32_t reading, uint64_t rows) {
    const Step source = StepAt(plan_, reading);
    // Rows that cannot wait in memory for their lists are not read before there are some.
    if (const StepNumber training = FindStep(plan_, Step::TRAIN);
        training && source.keeping() == Step::ON_SCRATCH && kind != Step::DEAL_EARLY)
      plan_.mutable_steps(static_cast<int>(reading))->add_after(*training);
    const uint64_t tasks = kind == Step::DEAL_EARLY ? EarlyChunks(plan_) : source.tasks();
    const uint64_t counts =
        std::min(rows, std::min<uint64_t>(plan_.fleet().workers(), tasks) * ListsOf(plan_));
    const uint64_t shares = std::min<uint64_t>(ListsOf(plan_), counts * kBytesPerCount / kCountBytesPerTask);
    const int first = plan_.steps_size();
    const StepNumber after = kind == Step::DEAL_EARLY ? last_finding_ : reading;
    if (shares >= 2) {
      Add(Step::ADD_COUNTS, shares, "counting the lists", {after});
      last().set_keeping(Step::IN_MEMORY);
      last().set_urgency(source.urgency());
    }
    const uint32_t deal = AddFinding(kind, activity, shares >= 2 ? first : after);
    if (kind == Step::DEAL_EARLY) plan_.mutable_steps(first)->set_overlaps(reading);
    return deal;
  }

  uint32_t AddTraining() {
    StepNumber sampling;
    if (IndexWithLists(plan_) == nullptr && !plan_.index().keeps_lists()) {
      sampling = AddReading(Step::SAMPLE_BASE, SampleTasks(plan_), "sampling the base", Step::IN_MEMORY);
      last().set_products_per_worker(0);
      if (StripesAreListed(plan_)) last().set_urgency(Step::UNLESS_WARM);
    }
    const double seconds = sampling ? SampledRows(plan_) * SampledRowBytes(plan_.base()) *
                                          kTrainSecondsPerByte / plan_.fleet().threads()
                                    : 0;
    StepNumber before = sampling;
    for (const Step& step : sampling ? BranchSteps(plan_) : std::vector<Step>()) {
      before = Add(step.kind(), step.tasks(), "", {before});
      last().MergeFrom(step);
      last().set_urgency(StepAt(plan_, *sampling).urgency());
      last().set_task_seconds(kReadSeconds + seconds / kBranchTasksInTraining);
      KeepProducts(Step::IN_MEMORY);
      if (step.has_beside()) last().set_products_per_worker(0);
    }
    const uint32_t number = AddFinding(
        Step::TRAIN, sampling ? "clustering a sample of the base" : "reading the index's lists", before);
    last().set_task_seconds(kReadSeconds + seconds / (before == sampling ? 1 : kBranchTasksInTraining));
    // The plan counts on the sample's memory for the stripes.
    for (uint32_t step = sampling.value_or(number); step < number; ++step)
      plan_.mutable_steps(static_cast<int>(step))->set_needed_until(number);
    return number;
  }

  // A step for each pass, in which every block meets the stripes of that pass. A sweep begins with the
  // stripes that are held already. Their carried columns need no step of their own.
  uint32_t AddSweep(Step::Kind kind, uint32_t blocks, const char* activity,
                    std::initializer_list<StepNumber> after) {
    const uint32_t passes = layout_.passes();
    const uint32_t first =
        kind == Step::SCORE && plan_.heritage().has_first_pass() ? plan_.heritage().first_pass() : held_pass_;
    for (uint32_t turn = kind == Step::FETCH_COLUMNS ? 1 : 0; turn < passes; ++turn) {
      const bool resumes = turn > 0 || kind == Step::PROBE_FURTHER;
      held_pass_ = (first + turn) % passes;
      if (resumes) {
        last().set_keeping(Step::IN_STORE);
        Add(kind, blocks, activity, {plan_.steps_size() - 1});
      } else {
        Add(kind, blocks, activity, after);
      }
      last().set_pass(held_pass_);
      last().set_resumes(resumes);
      last().set_tasks_per_worker(layout_.blocks_per_worker());
      last().set_task_seconds(layout_.tile_seconds() * layout_.stripes());
    }
    return plan_.steps_size() - 1;
  }

  StepNumber last_finding() const { return last_finding_; }

 private:
  Plan& plan_;
  const Layout& layout_;
  StepNumber last_finding_;
  uint32_t held_pass_ = 0;
};

void CutTables(Plan& plan) {
  Layout& layout = *plan.mutable_layout();
  const IndexInput* index = IndexOf(plan);
  auto chunks = StripesAreRuns(plan) || (index != nullptr && !plan.fleet().caches().empty())
                    ? CutFiles(index->table(), layout.chunk_rows())
                    : CutRanges(index != nullptr ? index->table() : plan.base(), layout.chunk_rows());
  chunks = RowWeights(plan).Cut(chunks, layout.chunk_rows());
  // Tables are often sorted, and an index always is. Shuffled, the first chunks are a fair sample, and
  // dealing chunks in turn cannot give one stripe the same lists again and again.
  if ((index != nullptr || layout.deals_early()) && !StripesAreRuns(plan))
    std::ranges::sort(chunks, {}, [](const RowRange& chunk) { return Hash(chunk.first()); });
  plan.mutable_chunks()->Assign(chunks.begin(), chunks.end());
  const auto ranges = CutRanges(plan.queries(), layout.range_rows());
  plan.mutable_query_ranges()->Assign(ranges.begin(), ranges.end());
  if (!plan.queries().has_ids() || ranges.empty()) layout.set_id_partitions(0);

  if (plan.exclusions().rows() > 0) {
    const auto pairs = CutRanges(plan.exclusions(), layout.exclusion_range_rows());
    plan.mutable_exclusion_ranges()->Assign(pairs.begin(), pairs.end());
  }

  // Every slot needs a chunk, and every stripe a slot. A filter or an empty index may leave none.
  if (chunks.empty()) layout.set_exchanges_base(false);
  if (layout.exchanges_base()) {
    layout.set_slots_per_stripe(std::min<size_t>(layout.slots_per_stripe(), chunks.size()));
  } else {
    layout.set_passes(1);
    layout.set_stripes(std::min<size_t>(layout.stripes(), chunks.size()));
  }
}

void AddBaseReading(const Plan& plan, StepList& steps) {
  const bool exchanges = StripesAreGathered(plan);
  const uint32_t reading =
      steps.AddReading(Step::READ_BASE, plan.chunks_size(), "reading the base",
                       exchanges ? KeepingOf(plan.layout().base_on_scratch()) : Step::NOTHING);
  const bool lists_skipped_rows = plan.base().spec().skip_invalid() && IndexOf(plan) == nullptr;
  if (!exchanges) {
    // Holders read their own chunks. These tasks run after an error, to tell a bad chunk from a bad holder.
    steps.last().set_urgency(lists_skipped_rows ? Step::UNLESS_REPORTED : Step::ON_DEMAND);
    if (StripesAreRuns(plan)) steps.AddFinding(Step::DEAL_BASE, "dealing the lists", std::nullopt);
    return;
  }
  if (!lists_skipped_rows) steps.last().set_urgency(Step::UNLESS_WARM);
  if (plan.layout().deals_early())
    steps.AddDeal(Step::DEAL_EARLY, "dealing the lists early", reading, RowsToRead(plan.base()));
  steps.AddDeal(Step::DEAL_BASE, "dealing the lists", reading, RowsToRead(plan.base()));
  if (plan.layout().stripes() * plan.layout().passes() > 1)
    steps.AddFinding(Step::TALLY_BASE, "counting the split lists", std::nullopt);
}

// Adds the two steps of --exclude. Each waits for a step of the queries, because it uses the same working
// memory.
StepNumber AddExclusions(const Plan& plan, StepList& steps, uint32_t query_reading, uint32_t id_check) {
  if (plan.exclusion_ranges().empty()) return std::nullopt;
  const Step::Keeping keeping = KeepingOf(plan.layout().exclusions_on_scratch());
  const uint32_t reading = steps.AddReading(Step::READ_EXCLUSIONS, plan.exclusion_ranges_size(),
                                            "reading the excluded pairs", keeping, query_reading);
  const uint32_t routing = steps.Add(Step::ROUTE_EXCLUSIONS, plan.layout().exclusion_partitions(),
                                     "sorting the excluded pairs", {reading, id_check});
  steps.last().set_tasks_per_worker(plan.bounds().partitions_per_worker());
  steps.KeepProducts(keeping);
  return routing;
}

void AddCalibration(const Plan& plan, StepList& steps, std::initializer_list<StepNumber> after) {
  constexpr const char* kActivity = "choosing how far to probe";
  if (plan.heritage().has_calibration())
    return void(steps.AddFinding(Step::CALIBRATE, kActivity, std::nullopt));
  const Layout& layout = plan.layout();
  const uint64_t queries = MostSampledQueries(plan);
  const uint64_t rows = std::min<uint64_t>(
      layout.span_rows(), std::max(kSampleBlockRows * plan.fleet().threads() / 2, kSampleBlockRows));
  const uint64_t owners = std::max(2 * (layout.copies() - 1), plan.fleet().workers() / kHoldersPerOwner);
  const uint64_t blocks = std::max(DivideUp(queries, rows), std::min(owners, queries / 64));
  const uint32_t answering = steps.AddSweep(Step::ANSWER_SAMPLE, blocks, "answering a sample", after);
  // On their workers, the answers would be of use only while all of those lived.
  steps.last().set_keeping(layout.passes() > 1 || plan.fleet().workers() > 1 ? Step::IN_STORE
                                                                             : Step::IN_MEMORY);
  steps.AddFinding(Step::CALIBRATE, kActivity, answering);
}

}  // namespace

void ListJoinSteps(Plan& plan) {
  CutTables(plan);
  const Layout& layout = plan.layout();
  const JobSpec& spec = plan.spec();
  const uint32_t blocks = layout.groups_queries()
                              ? DivideUp(MostMatches(plan.queries()) + 1, layout.block_rows() + 1)
                              : FirstBlocks(plan).back();
  StepList steps(plan);
  if (plan.query_ranges().empty()) {
    // The base's invalid rows count even so.
    if (IndexOf(plan) == nullptr)
      steps.AddReading(Step::READ_BASE, plan.chunks_size(), "reading the base", Step::NOTHING);
    return;
  }
  if (ListsOf(plan) > 0 && !ListsAreKeys(plan)) steps.AddTraining();
  const uint32_t reading = steps.AddReading(Step::READ_QUERIES, plan.query_ranges_size(),
                                            "reading the queries", KeepingOf(layout.queries_on_scratch()));
  if (!plan.heritage().answered().empty()) {
    steps.AddReading(Step::READ_QUERIES, plan.query_ranges_size(), "reading answered queries again",
                     Step::IN_STORE, FindStep(plan, Step::TRAIN));
    steps.last().set_urgency(Step::ON_DEMAND);
  }
  if (layout.groups_queries())
    steps.AddDeal(Step::DEAL_QUERIES, "grouping the queries", reading, RowsToRead(plan.queries()));
  StepNumber bundling;
  if (layout.query_bundles() > 0 && blocks > 2 * layout.query_bundles()) {
    bundling = steps.Add(Step::BUNDLE_QUERIES, layout.query_bundles(), "bundling the queries",
                         {steps.last_finding()});
    steps.last().set_tasks_per_worker(1);
    steps.KeepProducts(Step::ON_SCRATCH);
  }
  const uint32_t id_check =
      steps.Add(Step::CHECK_IDS, layout.id_partitions(), "checking the query ids", {reading});
  AddBaseReading(plan, steps);
  const StepNumber exclusions = AddExclusions(plan, steps, reading, id_check);

  if (plan.has_approx()) AddCalibration(plan, steps, {reading, exclusions, steps.last_finding()});
  // A lone worker scores a range of queries as soon as it is read. The commit waits for the check of the ids.
  const bool streams = plan.fleet().workers() == 1 && !layout.groups_queries() &&
                       !layout.queries_on_scratch() && plan.bounds().reads_beside_blocks();
  steps.AddSweep(Step::SCORE, blocks, "scoring",
                 {streams ? StepNumber() : id_check, exclusions, bundling, steps.last_finding()});
  const bool has_last_round =
      plan.has_approx() ? spec.nprobe() == 0 || MayRunShort(plan) : !ListsAreKeys(plan);
  if (has_last_round && layout.passes() > 1)
    steps.AddSweep(Step::PROBE_FURTHER, blocks, "scoring further", {});
  const int last_scoring = plan.steps_size() - 1;
  if (!spec.base().columns().empty())
    steps.AddSweep(Step::FETCH_COLUMNS, blocks, "fetching carried columns", {});
  for (int step = last_scoring; step < plan.steps_size(); ++step)
    plan.mutable_steps(step)->set_writes_result(true);
}

void ListIndexSteps(Plan& plan) {
  const auto chunks = CutIndexChunks(plan);
  plan.mutable_chunks()->Assign(chunks.begin(), chunks.end());
  StepList steps(plan);
  const uint32_t training = steps.AddTraining();
  if (plan.index().keeps_lists()) steps.Add(Step::COPY_LISTS, 1, "copying the index's lists", {training});
  const Step::Keeping keeping = KeepingOf(plan.layout().base_on_scratch());
  StepNumber matching;
  if (MatchPartitions(plan) > 0) {
    const uint32_t of_base =
        steps.AddReading(Step::DIGEST_BASE, chunks.size(), "reading the new files", keeping);
    const uint32_t of_runs = steps.AddReading(Step::DIGEST_RUN, RunsOf(plan), "reading the index", keeping);
    matching =
        steps.Add(Step::MATCH_ROWS, MatchPartitions(plan), "finding the changed rows", {of_base, of_runs});
    steps.last().set_tasks_per_worker(plan.layout().blocks_per_worker());
    steps.KeepProducts(keeping);
  }
  const uint32_t reading =
      steps.AddReading(Step::READ_BASE, chunks.size(), "reading the base", keeping, matching);
  if (matching) steps.last().set_beside(Step::DIGEST_BASE);
  // Only training tells whether a refresh needs the files that it knows.
  if (plan.index().has_earlier() && !plan.index().keeps_lists()) steps.last().add_after(training);
  const uint32_t dealing =
      steps.AddDeal(Step::DEAL_BASE, "cutting the lists into runs", reading, RowsToRead(plan.base()));
  steps.Add(Step::WRITE_RUN, RunsOf(plan) + WritersForNewRows(plan) + WritersForLongRows(plan),
            "writing the index", {dealing});
  steps.last().set_tasks_per_worker(plan.layout().blocks_per_worker());
  steps.last().set_task_seconds(kReadSeconds +
                                BytesToWriteRun(plan) * kRunSecondsPerByte / plan.fleet().threads());
}

}  // namespace nearjoin
