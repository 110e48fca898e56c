#include "planner/planner.h"

#include <format>
#include <utility>

#include "base/error.h"
#include "index/index_planner.h"
#include "ivf/sizing.h"
#include "join/query_sample.h"
#include "kernel/coded_shard.h"
#include "partition/assignment.h"
#include "partition/quarter.h"
#include "partition/row_weights.h"
#include "plan/build.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "planner/experience.h"
#include "planner/index_layout.h"
#include "planner/inheritance.h"
#include "planner/memory_budget.h"
#include "planner/method.h"
#include "planner/old_plans.h"
#include "planner/plan_bytes.h"
#include "planner/sameness.h"
#include "planner/step_list.h"
#include "planner/streaming.h"
#include "planner/usual_matches.h"
#include "table/filter/pair_clauses.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Smaller workers are left out only if that is predicted to save this share of the time.
constexpr double kWorthLeavingOut = 0.05;
// The leader keeps a receipt for each. The planner's own blocks are so many only for about a billion queries.
constexpr uint64_t kMostTasks = 50'000'000;
constexpr uint64_t kMostTasksOfChosenBlocks = 2'000'000;
// Where the largest stripe would have more times the mean of runs, each run is a stripe.
constexpr double kMostUnevenRuns = 1.25;
constexpr double kSecondsForSparingTheStore = 1;
// More passes than fit pay only where they line up better with those that are done.
constexpr size_t kMostRegroupings = 3;
// Generations of plans.
constexpr uint32_t kFirstWithScratch = 3;
constexpr uint32_t kFirstWithWholeIndexes = 6;

void RequireFewTasks(const Plan& plan, uint64_t tasks) {
  const uint64_t most = plan.spec().tuning().block_rows() > 0 ? kMostTasksOfChosenBlocks : kMostTasks;
  if (tasks <= most) return;
  throw TooManyTasks(ErrorKind::kUsage,
                     std::format("the job would have {} tasks or more, and the limit is {}", tasks, most),
                     "leave out --block-rows and --passes, raise --memory, or split the queries");
}

// A term with arithmetic takes no more than a column of ranks. A list takes three, and one for each element.
uint64_t RankedColumns(const JobSpec& spec, double base_attribute_bytes) {
  // Each column of --prefer has a place in a row's key, where texts grow by an eighth. The order and the
  // groups of copies take two more.
  constexpr uint64_t kTextBytesPerColumn = 320;
  if (spec.has_dedup())
    return 2 + spec.dedup().prefer_size() + static_cast<uint64_t>(base_attribute_bytes) / kTextBytesPerColumn;
  if (spec.where().empty()) return 0;
  const auto parsed = table::ParsePairFilter(spec.where());
  const auto most_elements = static_cast<size_t>(base_attribute_bytes) / sizeof(int64_t);
  return std::max(table::ClausesOf(*parsed).of_rows.CountBaseTests(3 + most_elements),
                  parsed->CountComputed(table::Term::kBase));
}

JobShape WithCodes(JobShape shape, const Plan& plan, bool holds_codes) {
  shape.coded_bytes = holds_codes ? CodedShard::RowBytes(shape.dims) : 0;
  shape.coded_lists = holds_codes ? IndexOf(plan)->lists() : 0;
  return shape;
}

// For a new layout.
JobShape ShapeOn(const Plan& plan, const Fleet& fleet) {
  const JobShape shape = WithCodes(ShapeOf(plan), plan, CodesPay(plan, fleet));
  return WithCodes(
      shape, plan,
      shape.coded_bytes > 0 && PredictIfFits(shape, fleet, plan.spec().tuning(), {}, /*is_warm=*/false));
}

void Adopt(Plan& plan, const JobShape& shape, const Prediction& prediction, uint64_t worker_bytes) {
  *plan.mutable_layout() = prediction.layout;
  plan.mutable_layout()->set_holds_codes(shape.coded_bytes > 0);
  plan.set_worker_scratch_bytes(prediction.scratch_bytes);
  plan.set_worker_bytes(worker_bytes);
  *plan.mutable_bounds() = BoundsOf(shape, plan.fleet(), plan.spec().tuning(), plan.layout());
  PlaceRuns(shape, plan);
  // Steps count their tasks in 32 bits.
  RequireFewTasks(plan, MostMatches(plan.queries()) / plan.layout().block_rows());
  if (const uint64_t chosen = plan.spec().tuning().block_rows(); chosen > 0)
    RequireFewTasks(plan, MostMatches(plan.queries()) / chosen);
  ListJoinSteps(plan);
  PreferCacheOwners(plan);
  uint64_t tasks = 0;
  for (const Step& step : plan.steps()) tasks += step.tasks();
  RequireFewTasks(plan, tasks);
  plan.set_stripes_name(NameOfStripes(plan));
}

// A cache repays only a layout in which each worker reads the same runs as before.
std::optional<Prediction> LayOutForCaches(Plan& plan, const Prediction& cold, const Speeds& speeds) {
  Tuning tuning = plan.spec().tuning();
  if (plan.fleet().caches().empty() || tuning.stripe_by() == Tuning::CHUNKS) return std::nullopt;
  tuning.set_stripe_by(Tuning::LISTS);
  tuning.set_copies(std::max(tuning.copies(), 1U));
  JobShape shape = ShapeOn(plan, plan.fleet());
  shape.reads_runs = true;
  const auto usual = PredictIfFits(shape, plan.fleet(), tuning, speeds, /*is_warm=*/true);
  if (!usual) return std::nullopt;
  const uint32_t runs = IndexOf(plan)->run_keys_size();
  const uint32_t stripes = usual->layout.stripes();
  const bool are_even = runs >= stripes && RoundUp(runs, stripes) <= kMostUnevenRuns * runs;
  for (const uint32_t count : {are_even ? stripes : runs, are_even ? runs : stripes,
                               std::min<uint32_t>(plan.fleet().workers(), DivideUp(runs, 2U))}) {
    if (plan.spec().tuning().stripes() == 0) tuning.set_stripes(count);
    auto warm = PredictIfFits(shape, plan.fleet(), tuning, speeds, /*is_warm=*/true);
    if (!warm || warm->seconds() > cold.seconds() + kSecondsForSparingTheStore) continue;
    Plan cached = plan;
    Adopt(cached, shape, *warm, MemoryThatMatters(shape, plan.fleet(), tuning, speeds, warm->layout));
    if (!StripesAreRuns(cached)) continue;
    plan = std::move(cached);
    return warm;
  }
  return std::nullopt;
}

// A measure of the job's time, only for comparing fleets. Throws kUsage if the job does not fit.
double TimeOn(const Plan& plan, const Fleet& fleet) {
  if (!plan.has_index()) return Predict(ShapeOn(plan, fleet), fleet, plan.spec().tuning()).seconds();
  IndexLayout(plan, fleet);
  return 1.0 / fleet.workers();
}

std::vector<Machine> LargestFirst(std::span<const Machine> machines) {
  std::vector<Machine> sorted(machines.begin(), machines.end());
  std::ranges::sort(sorted, std::greater(), &Machine::memory_bytes);
  return sorted;
}

// A job bears bad workers in a third of its fleet, and must bear them in a quarter of all.
bool LeavesOutFew(const Fleet& fleet, size_t machines) { return machines / 4 <= fleet.workers() / 3; }

}  // namespace

void PinInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool) {
  OpenInputs(plan, inputs, store, store_pool);
  if (plan.spec().kind() == JobSpec::JOIN) {
    ChooseMethod(store, plan, inputs.index, store_pool);
    plan.set_likely_matches(LikelyMatches(store, plan, store_pool));
  } else {
    *plan.mutable_index() = PlanIndex(store, plan, inputs.index, store_pool);
  }
}

void RequireFit(const Plan& plan) { TimeOn(plan, plan.fleet()); }

JobShape ShapeOf(const Plan& plan) {
  const auto attribute_bytes = [](const Snapshot& table) {
    return std::max(8.0, static_cast<double>(table.attribute_bytes()) / std::max<double>(table.rows(), 1));
  };
  const auto filters_large_pages = [](const Snapshot& table) {
    return table.filters_rows() && table.column_page_bytes() > 0;
  };
  const auto uncut_rows = [](const Snapshot& table) {
    double pieces = 0;
    for (const DataFile& file : table.files()) pieces += 1 + file.cuts_size();
    return pieces > 0 ? static_cast<double>(table.rows()) / pieces : 0;
  };
  const uint32_t lists = plan.has_approx() ? plan.approx().lists() : ListsToTrain(plan);
  // The rows that a narrower filter passes may all lie in a few of the index's chunks.
  const JobShape shape{
      .queries = RowsToRead(plan.queries()),
      .base_rows = NarrowsIndex(plan) ? IndexOf(plan)->table().rows() : RowsToRead(plan.base()),
      .dims = std::max({plan.queries().dims(), plan.base().dims(), 1U}),
      .k = NeighboursSought(plan.spec()),
      .value_bytes = plan.base().is_double() || plan.queries().is_double() ? 8U : 4U,
      .has_short_queries = plan.queries().is_short() && !plan.queries().is_double(),
      .has_short_base = plan.base().is_short() && !plan.base().is_double() && IndexOf(plan) == nullptr,
      .query_attribute_bytes = attribute_bytes(plan.queries()),
      .base_attribute_bytes = attribute_bytes(plan.base()),
      .base_id_bytes = static_cast<double>(plan.base().mean_id_bytes()),
      .plan_bytes = BytesOfPlan(plan),
      .decoding_bytes = plan.queries().decoding_bytes() + plan.base().decoding_bytes(),
      .column_page_bytes = std::max(plan.queries().column_page_bytes(), plan.base().column_page_bytes()),
      .uncut_base_rows = uncut_rows(IndexOf(plan) != nullptr ? IndexOf(plan)->table() : plan.base()),
      .filters_large_query_pages = filters_large_pages(plan.queries()),
      .filters_large_base_pages = filters_large_pages(plan.base()),
      .carries_base_columns = !plan.spec().base().columns().empty(),
      .may_carry_long_values = !plan.spec().base().columns().empty() &&
                               !plan.base().attribute_schema().empty() && MayHaveLongRows(plan.base()),
      .has_keys = !plan.spec().match_on().empty(),
      .differ_columns = static_cast<uint32_t>(plan.spec().differ_on_size()),
      .ranked_columns = RankedColumns(plan.spec(), attribute_bytes(plan.base())),
      .has_groups = !plan.spec().distinct_on().empty(),
      .excluded_pairs = plan.exclusions().rows(),
      .pair_id_bytes = attribute_bytes(plan.exclusions()),
      .lists = lists,
      .probes = ExpectedProbes(plan.spec(), lists, plan.approx().likely_probes()),
      .sampled_queries = lists > 0 ? MostSampledQueries(plan, UsualSampleSize(plan)) : 0,
      .enlarged_sample = MostSampledQueries(plan, plan.amendment().sampled_queries()),
      .sample_answer_bytes = UsesQuarter(plan) ? BytesOfSampleAnswers(plan) : 0,
      .has_index = plan.approx().has_index(),
      .seeks = Seeks(plan),
      .may_sieve = MaySieve(plan),
      .may_spill = MaySpill(plan),
      .has_separate_leader = !plan.state_url().empty() && plan.state_url() != LocalStateUrl(plan.spec()),
      .has_threshold = HasThreshold(plan.spec()),
      .likely_matches = std::max(plan.likely_matches(), plan.amendment().likely_matches()),
      .has_query_ids = plan.queries().has_ids() || plan.queries().files().empty(),
      .most_block_rows =
          plan.amendment().most_block_rows() > 0 ? plan.amendment().most_block_rows() : UINT32_MAX};
  return WithCodes(shape, plan, plan.layout().holds_codes());
}

Fleet FleetOf(std::span<const Machine> machines) {
  std::vector<Machine> sorted(machines.begin(), machines.end());
  Fleet fleet;
  fleet.set_workers(machines.size());
  fleet.set_memory_bytes(std::ranges::min(machines, {}, &Machine::memory_bytes).memory_bytes);
  std::ranges::sort(sorted, {}, &Machine::threads);
  fleet.set_threads(sorted[sorted.size() / 2].threads);
  // Any that have too little count as lost.
  std::ranges::sort(sorted, {}, &Machine::scratch_bytes);
  fleet.set_scratch_bytes(sorted[sorted.size() / 4].scratch_bytes);
  return fleet;
}

Fleet ChooseFleet(const Plan& plan, std::span<const Machine> machines) {
  const std::vector<Machine> by_memory = LargestFirst(machines);
  Fleet best = FleetOf(by_memory);
  std::optional<double> best_time;
  for (std::span<const Machine> kept = by_memory; !kept.empty();) {
    const Fleet fleet = FleetOf(kept);
    kept = kept.first(std::ranges::count_if(
        kept, [&](const Machine& machine) { return machine.memory_bytes > fleet.memory_bytes() / 4 * 5; }));
    if (kept.empty() && fleet.workers() == machines.size()) break;
    if (best_time && !LeavesOutFew(fleet, machines.size())) break;
    try {
      const double time = TimeOn(plan, fleet);
      if (best_time && time > *best_time * (1 - kWorthLeavingOut)) continue;
      best_time = time;
    } catch (const Error&) {
      // If nothing fits, the refusal speaks of the largest workers.
      if (best_time) continue;
    }
    best = fleet;
  }
  for (const Machine& machine : machines) {
    if ((plan.has_index() || IndexOf(plan) != nullptr) && !machine.cache.worker().empty() &&
        machine.memory_bytes >= best.memory_bytes())
      *best.add_caches() = machine.cache;
  }
  return best;
}

Fleet ChooseLastingFleet(const Plan& plan, std::span<const Machine> machines) {
  Fleet fleet = ChooseFleet(plan, machines);
  if (Survivors(fleet.workers()) + machines.size() / 4 <= fleet.workers()) return fleet;
  const std::vector<Machine> by_memory = LargestFirst(machines);
  try {
    TimeOn(plan, ChooseFleet(plan, std::span(by_memory).last(Survivors(by_memory.size()))));
  } catch (const Error& error) {
    throw Error(error.kind(), std::format("{}, if the largest quarter of the workers is lost", error.what()),
                "give the workers the same --memory, or stop the small ones");
  }
  return fleet;
}

bool CanBePlannedFor(const Plan& plan, std::span<const Machine> machines) {
  if (machines.empty()) return false;
  try {
    TimeOn(plan, ChooseFleet(plan, machines));
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Machines of one type report slightly different amounts of memory, so 1% less is accepted.
bool HasMemoryFor(const Plan& plan, uint64_t memory_bytes) {
  return memory_bytes >= plan.worker_bytes() / 100 * 99;
}

bool CanRunOn(const Plan& plan, std::span<const Machine> machines) {
  const auto fits = [&](const Machine& machine) {
    return HasMemoryFor(plan, machine.memory_bytes) && machine.scratch_bytes >= plan.worker_scratch_bytes();
  };
  return std::ranges::count_if(machines, fits) >= std::max(plan.layout().fewest_workers(), 1U);
}

void LayOut(Plan& plan) {
  if (plan.has_index()) {
    plan.set_worker_bytes(plan.fleet().memory_bytes());
    *plan.mutable_layout() = IndexLayout(plan, plan.fleet());
    plan.set_worker_scratch_bytes(IndexScratchBytes(plan, plan.layout(), Survivors(plan.fleet().workers())));
    ListIndexSteps(plan);
    return PreferCacheOwners(plan);
  }
  LayOutJoin(plan, SpeedsOf(plan.fleet(), plan.spec()));
}

Prediction LayOutJoin(Plan& plan, const Speeds& speeds) {
  const JobShape shape = ShapeOn(plan, plan.fleet());
  const Tuning& tuning = plan.spec().tuning();
  Prediction cold = Predict(shape, plan.fleet(), tuning, speeds);
  if (auto cached = LayOutForCaches(plan, cold, speeds)) return *cached;
  const Experience& known = plan.fleet().experience();
  if (known.stripes() > 0 && known.workers() <= plan.fleet().workers() && tuning.stripes() == 0 &&
      tuning.copies() == 0 && tuning.stripe_by() == Tuning::EITHER) {
    // The layout of the job before is worth keeping if it leads to the very stripes that workers still hold.
    Fleet fleet = plan.fleet();
    if (known.workers() < fleet.workers() * 3 / 4) fleet.set_workers(known.workers());
    Tuning same = tuning;
    same.set_stripes(known.stripes());
    same.set_copies(known.copies());
    same.set_stripe_by(known.exchanges_base() ? Tuning::LISTS : Tuning::CHUNKS);
    if (auto warm = PredictIfFits(shape, fleet, same, speeds, /*is_warm=*/true);
        warm && warm->seconds() < cold.seconds()) {
      Plan kept = plan;
      warm->layout.set_most_workers(fleet.workers() < plan.fleet().workers() ? fleet.workers() : 0);
      Adopt(kept, shape, *warm, MemoryThatMatters(shape, fleet, same, speeds, warm->layout));
      if (kept.stripes_name() == known.stripes_name()) {
        plan = std::move(kept);
        return *warm;
      }
    }
  }
  Adopt(plan, shape, cold, MemoryThatMatters(shape, plan.fleet(), tuning, speeds, cold.layout));
  return cold;
}

Plan UpgradePlan(Plan plan) {
  if (plan.format_version() == kBuildGeneration) return plan;
  if (const std::string objection = ObjectionToSnapshots(plan); !objection.empty())
    throw OldJobError(objection);
  // Every node must come to the same layout, and such plans do not say what scratch there is.
  if (plan.format_version() < kFirstWithScratch) plan.mutable_fleet()->set_scratch_bytes(UINT64_MAX);
  // Its index has an earlier format, so every row must come from the base.
  if (plan.format_version() < kFirstWithWholeIndexes) {
    plan.clear_exact_index();
    // A small batch is approximated only through an index.
    if (plan.approx().has_index() && ListsToTrain(plan) == 0) plan.clear_approx();
    if (plan.has_approx()) plan.mutable_approx()->clear_index();
    if (plan.has_index()) {
      IndexPlan afresh;
      *afresh.mutable_manifest() = plan.index().manifest();
      *plan.mutable_index() = std::move(afresh);
    }
  }
  plan.set_format_version(kBuildGeneration);
  // The real plan is made once its files are opened, and it has workers.
  if (plan.has_opening() || !plan.has_fleet()) return plan;
  plan.clear_heritage();
  plan.clear_steps();
  LayOut(plan);
  return plan;
}

void ListRevisions(const Plan& plan, const Progress& progress, std::span<const Machine> machines,
                   const std::function<void(Plan)>& take) {
  const Inheritance inheritance(plan, progress);
  Plan blank = plan;
  BeginRevision(blank);
  *blank.mutable_fleet() = ChooseFleet(plan, machines);
  *blank.mutable_fleet()->mutable_experience() = plan.fleet().experience();
  blank.clear_steps();
  size_t taken = 0;
  const auto try_like = [&](uint32_t passes) {
    JobShape shape = ShapeOf(plan);
    shape.like = inheritance.LikenessWith(passes);
    const Speeds speeds = SpeedsOf(blank.fleet(), plan.spec());
    const auto fitted = PredictIfFits(shape, blank.fleet(), plan.spec().tuning(), speeds, /*is_warm=*/false);
    if (!fitted) return;
    Plan next = blank;
    *next.mutable_heritage() = inheritance.Outline(shape.like);
    Adopt(next, shape, *fitted,
          MemoryThatMatters(shape, blank.fleet(), plan.spec().tuning(), speeds, fitted->layout));
    if (!HaveSameBlocks(plan, next)) return;
    inheritance.HandTo(next);
    take(std::move(next));
    ++taken;
  };
  if (inheritance.has_scored()) {
    const uint32_t stripes = plan.layout().stripes() * plan.layout().passes();
    const uint32_t most = std::min(stripes, plan.layout().exchanges_base() ? kMaxPasses : 1);
    for (uint32_t passes = 1; passes <= most && taken < kMostRegroupings; ++passes) {
      if (stripes % passes == 0) try_like(passes);
    }
    try_like(0);
  }
  try {
    *blank.mutable_heritage() = inheritance.Outline({});
    LayOut(blank);
  } catch (const Error&) {
    if (taken > 0) return;
    throw;
  }
  inheritance.HandTo(blank);
  take(std::move(blank));
}

}  // namespace nearjoin
