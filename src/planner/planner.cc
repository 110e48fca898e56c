#include "planner/planner.h"

#include <arrow/type.h>

#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/error.h"
#include "base/hash.h"
#include "join/approx/index_planner.h"
#include "join/approx/method.h"
#include "join/approx/query_sample.h"
#include "join/approx/training.h"
#include "join/keys.h"
#include "join/result.h"
#include "join/staging.h"
#include "plan/spec.h"
#include "table/date_keys.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr double kReadSeconds = 0.05;
constexpr double kShortJobSeconds = 30;
constexpr int kMostBlocksToARead = 4;
// Core-seconds for each byte of memory that the task needs.
constexpr double kTrainSecondsPerByte = 10e-9;
constexpr double kSegmentSecondsPerByte = 3e-9;

Snapshot OpenWithKeys(Store& store, TableSpec table, const std::vector<std::string>& keys, Pool& pool) {
  table.mutable_columns()->Add(keys.begin(), keys.end());
  return OpenSnapshot(store, table, pool);
}

void RequireJoinable(const Plan& plan) {
  ResultSchema(plan);
  if (plan.queries().rows() == 0 || plan.base().rows() == 0) return;
  if (plan.queries().dims() != plan.base().dims() && plan.queries().dims() > 0 && plan.base().dims() > 0) {
    throw Error(ErrorKind::kInput,
                std::format("the queries in {} have {} dimensions, and the base in {} has {}",
                            plan.queries().spec().url(), plan.queries().dims(), plan.base().spec().url(),
                            plan.base().dims()),
                "both tables need vectors from the same model");
  }
  const auto queries = AttributeSchema(plan.queries());
  const auto base = AttributeSchema(plan.base());
  for (int from_end = plan.spec().match_on_size(); from_end > 0; --from_end) {
    RequireComparableKeys(*queries->field(queries->num_fields() - from_end),
                          *base->field(base->num_fields() - from_end));
  }
  const auto& query_id = *queries->field(0)->type();
  const auto& base_id = *base->field(0)->type();
  if (plan.spec().exclude_self() && !table::AreComparableIds(*queries->field(0), *base->field(0))) {
    throw Error(ErrorKind::kUsage,
                std::format("--exclude-self compares ids, but the queries' are {} and the base's {}",
                            query_id.ToString(), base_id.ToString()));
  }
}

Step& AddStep(Plan& plan, Step::Kind kind, uint32_t tasks, const char* activity) {
  Step& step = *plan.add_steps();
  step.set_kind(kind);
  step.set_tasks(tasks);
  step.set_tasks_per_worker(plan.layout().reads_per_worker());
  step.set_task_seconds(kReadSeconds);
  step.set_activity(activity);
  return step;
}

void CutTables(Plan& plan) {
  Layout& layout = *plan.mutable_layout();
  const IndexInput& index = plan.approx().index();
  auto chunks = CutRanges(index.has_table() ? index.table() : plan.base(), layout.chunk_rows());
  // An index's chunks each hold a few lists, and repeat them at a period that dealing could fall in with.
  if (index.has_table())
    std::ranges::sort(chunks, {}, [](const RowRange& chunk) { return Hash(chunk.first()); });
  plan.mutable_chunks()->Assign(chunks.begin(), chunks.end());
  const uint64_t share =
      DivideUp(plan.queries().rows(), uint64_t{plan.fleet().workers()} * plan.fleet().threads());
  const uint64_t worthwhile = std::max<uint64_t>(layout.block_rows(), layout.staging_rows() / 2);
  const auto ranges = CutRanges(plan.queries(), std::min(layout.staging_rows(), std::max(share, worthwhile)));
  plan.mutable_query_ranges()->Assign(ranges.begin(), ranges.end());
  if (!plan.queries().has_ids()) layout.set_id_partitions(0);
  // Every stripe needs a chunk.
  if (chunks.size() < uint64_t{layout.stripes()} * layout.passes()) {
    layout.set_passes(std::clamp<uint64_t>(chunks.size(), 1, layout.passes()));
    layout.set_stripes(chunks.size() / layout.passes());
  }
}

// Staging finds a bad query before any scoring, and lets small blocks be read cheaply. A short job with large
// blocks needs neither.
void SkipStagingIfNeedless(Plan& plan, double seconds) {
  if (seconds > kShortJobSeconds || plan.has_approx() || plan.layout().passes() > 1 ||
      plan.queries().spec().skip_invalid() || plan.queries().decoding_bytes() > 0) {
    return;
  }
  const auto blocks = CutRanges(plan.queries(), plan.layout().block_rows());
  if (std::cmp_greater(blocks.size(), kMostBlocksToARead * plan.query_ranges_size())) return;
  plan.mutable_query_ranges()->Assign(blocks.begin(), blocks.end());
  plan.mutable_layout()->set_reads_in_place(true);
}

// Loading validates the base, unless its bad rows must be listed, or would be found late or never.
void AddBaseCheck(Plan& plan, uint32_t blocks) {
  uint32_t tasks = plan.chunks_size();
  if (plan.approx().has_index()) {
    IndexInput& index = *plan.mutable_approx()->mutable_index();
    if (index.table().rows() == plan.base().rows()) return;
    const auto ranges = CutRanges(plan.base(), plan.layout().chunk_rows());
    index.mutable_base_ranges()->Assign(ranges.begin(), ranges.end());
    tasks = ranges.size();
  } else if (!plan.base().spec().skip_invalid() && plan.layout().passes() == 1 && blocks > 0) {
    return;
  }
  AddStep(plan, Step::CHECK_BASE, tasks, "checking the base");
}

void AddSweep(Plan& plan, Step::Kind kind, uint32_t blocks, const char* activity) {
  const Layout& layout = plan.layout();
  for (uint32_t pass = 0; pass < layout.passes(); ++pass) {
    Step& step = AddStep(plan, kind, blocks, activity);
    step.set_pass(pass);
    step.set_scores_blocks(true);
    step.set_tasks_per_worker(layout.blocks_per_worker());
    step.set_task_seconds(layout.tile_seconds() * layout.stripes());
  }
}

// It comes before any stripe is loaded, and so has a worker's memory to itself.
void AddTraining(Plan& plan, uint32_t lists) {
  const uint64_t bytes = BaseSample::BytesToTrain(plan, lists);
  TasksThatFit(bytes, plan.fleet());
  AddStep(plan, Step::TRAIN, 1, "clustering a sample of the base")
      .set_task_seconds(kReadSeconds + bytes * kTrainSecondsPerByte / plan.fleet().threads());
}

void LayOutIndex(Plan& plan) {
  const uint64_t bytes = BytesToWriteSegment(plan);
  plan.mutable_layout()->set_reads_per_worker(
      std::min<uint64_t>(TasksThatFit(bytes, plan.fleet()), plan.fleet().threads() + 2));
  AddTraining(plan, plan.index().manifest().lists());
  AddStep(plan, Step::WRITE_SEGMENT, plan.index().segments_size(), "writing the index")
      .set_task_seconds(kReadSeconds + bytes * kSegmentSecondsPerByte / plan.fleet().threads());
}

}  // namespace

void PinInputs(Plan& plan, Store& store, Pool& store_pool) {
  if (plan.spec().kind() == JobSpec::INDEX) {
    *plan.mutable_base() = OpenSnapshot(store, plan.spec().base(), store_pool);
    *plan.mutable_index() = PlanIndex(store, plan, store_pool);
    return;
  }
  *plan.mutable_queries() =
      OpenWithKeys(store, plan.spec().queries(), QueryKeyColumns(plan.spec()), store_pool);
  *plan.mutable_base() = OpenWithKeys(store, plan.spec().base(), BaseKeyColumns(plan.spec()), store_pool);
  ReadDatePartitionsAsDates(*plan.mutable_queries(), *plan.mutable_base(), plan.spec().match_on_size());
  RequireJoinable(plan);
  if (auto approx = PlanApprox(store, plan, store_pool)) *plan.mutable_approx() = std::move(*approx);
}

JobShape ShapeOf(const Plan& plan) {
  const auto attribute_bytes = [](const Snapshot& table) {
    return std::max(8.0, static_cast<double>(table.attribute_bytes()) / std::max<double>(table.rows(), 1));
  };
  const uint32_t lists = plan.has_approx() ? plan.approx().lists() : ListsToTrain(plan);
  const double probes = ExpectedProbes(plan.spec(), lists);
  return {.queries = plan.queries().rows(),
          .base_rows = plan.base().rows(),
          .dims = std::max({plan.queries().dims(), plan.base().dims(), 1U}),
          .k = plan.spec().k(),
          .value_bytes = plan.base().is_double() || plan.queries().is_double() ? 8U : 4U,
          .query_attribute_bytes = attribute_bytes(plan.queries()),
          .base_attribute_bytes = attribute_bytes(plan.base()),
          .decoding_bytes = plan.queries().decoding_bytes() + plan.base().decoding_bytes(),
          .has_keys = !plan.spec().match_on().empty(),
          .share = lists > 0 ? probes / lists : 1,
          .probes = probes};
}

Fleet ChooseFleet(const Plan& /*plan*/, std::span<const Machine> machines) {
  std::vector<Machine> by_threads(machines.begin(), machines.end());
  std::ranges::sort(by_threads, {}, &Machine::threads);
  Fleet fleet;
  fleet.set_workers(machines.size());
  fleet.set_threads(by_threads[machines.size() / 2].threads);
  fleet.set_memory_bytes(std::ranges::min(machines, {}, &Machine::memory_bytes).memory_bytes);
  return fleet;
}

void LayOut(Plan& plan) {
  // Training and probing size themselves by all the memory that there is.
  plan.set_worker_bytes(plan.fleet().memory_bytes());
  if (plan.has_index()) return LayOutIndex(plan);
  const Prediction prediction = Predict(ShapeOf(plan), plan.fleet(), plan.spec().tuning());
  *plan.mutable_layout() = prediction.layout;
  if (!plan.has_approx()) {
    plan.set_worker_bytes(
        MemoryThatMatters(ShapeOf(plan), plan.fleet(), plan.spec().tuning(), plan.layout()));
  }
  CutTables(plan);
  SkipStagingIfNeedless(plan, prediction.seconds());
  const Layout& layout = plan.layout();
  const uint32_t blocks = FirstBlocks(plan).back();

  AddBaseCheck(plan, blocks);
  if (blocks == 0) return;
  if (plan.has_approx() && !plan.approx().has_index()) AddTraining(plan, plan.approx().lists());
  if (layout.reads_in_place()) {
    AddSweep(plan, Step::SCORE, blocks, "scoring");
  } else {
    AddStep(plan, Step::STAGE_QUERIES, plan.query_ranges_size(), "reading the queries").set_pass(0);
  }
  AddStep(plan, Step::CHECK_IDS, layout.id_partitions(), "checking the query ids").set_pass(0);
  if (plan.has_approx()) {
    AddSweep(plan, Step::SAMPLE, QuerySample::Blocks(plan), "answering a sample exactly");
    AddStep(plan, Step::CALIBRATE, 1, "choosing how far to probe").set_pass(0);
  }
  if (!layout.reads_in_place()) AddSweep(plan, Step::SCORE, blocks, "scoring");
}

}  // namespace nearjoin
