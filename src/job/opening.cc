#include "job/opening.h"

#include <algorithm>
#include <format>
#include <functional>
#include <utility>

#include "base/arithmetic.h"
#include "exchange/message_rows.h"
#include "index/freshness.h"
#include "index/index_planner.h"
#include "job/ledger.h"
#include "job/opening.pb.h"
#include "job/output.h"
#include "job/replanning.h"
#include "plan/folders.h"
#include "plan/steps.h"
#include "planner/memory_budget.h"
#include "table/listing/stored_listing.h"
#include "table/packed_files.h"
#include "work/file_lists.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

// The leader opens this many files in about the time that a run of their own would take.
constexpr size_t kMostFilesForLeader = 48;
constexpr uint64_t kFewestFilesPerTask = 4;
constexpr uint64_t kUsualFilesPerTask = 32;
// Each task unpacks the whole listing, so tasks grow rather than pass this number, unless the fleet needs
// more.
constexpr uint64_t kMostTasks = 96;
constexpr uint64_t kBytesPerListedFile = 800;  // In each task's memory, unless the names are long.
constexpr uint64_t kListingsPerTask = 5;
// A task mostly waits for the store.
constexpr uint32_t kSpareTasksPerWorker = 3;
constexpr double kSecondsPerFile = 0.05;
constexpr double kSecondsToIndexValue = 50e-9;

size_t FilesToOpen(const Input& input) {
  return std::ranges::count(input.table.listing.files, std::string(), &table::ListedFile::facts);
}

size_t FilesIn(const Inputs& inputs) {
  size_t files = 0;
  for (const Input& input : inputs.tables) files += FilesToOpen(input);
  return files;
}

// The guesses may be too high, so the job is refused only if half of them would not fit either.
void RequireLikelyFit(const Plan& plan) {
  if (plan.queries().filters_rows() || plan.base().filters_rows()) return;
  Plan half = plan;
  for (Snapshot* table : {half.mutable_queries(), half.mutable_base(), half.mutable_exclusions()}) {
    table->set_rows(table->rows() / 2);
    table->set_attribute_bytes(table->attribute_bytes() / 2);
  }
  try {
    RequireFit(half);
  } catch (const Error&) {
    RequireFit(plan);
  }
}

// One worker makes the plan. Any that is too small for that leaves it to the others.
void RequireRoomToPlan(const Inputs& inputs, std::span<const Machine> machines) {
  const Machine largest = std::ranges::max(machines, {}, &Machine::memory_bytes);
  // As ReadingRoom::SizeForPlanning does, it leaves an eighth for reads.
  if (const uint64_t bytes = BytesToPlan(inputs); bytes > kMiB)
    TasksThatFit(bytes / 7 * 8, FleetOf({&largest, 1}));
}

std::optional<double> GuessRealWork(const Plan& plan) {
  const JobShape shape = ShapeOf(plan);
  if (plan.has_index()) return kSecondsToIndexValue * static_cast<double>(shape.base_rows) * shape.dims;
  try {
    const Prediction prediction = Predict(shape, plan.fleet(), plan.spec().tuning());
    const uint32_t most = prediction.layout.most_workers();
    return prediction.seconds() * (most > 0 ? most : plan.fleet().workers());
  } catch (const Error&) {
    return std::nullopt;  // It may yet turn out to fit.
  }
}

Opening OpeningOf(const Plan& plan) {
  Opening opening;
  if (!Unpack(plan.opening(), opening))
    throw Error(ErrorKind::kInput, std::format("the plan of job {} is damaged", plan.job_id()));
  return opening;
}

Inputs InputsOf(const Plan& plan, const Opening& opening) {
  Inputs inputs{InputsOf(plan.spec())};
  for (int number = 0; Input& input : inputs.tables) {
    const Opening::Table& table = opening.tables(number++);
    input.table.listing = table::FromStored(table.listing());
    if (table.has_recalled()) input.recalled = table.recalled();
    if (!HasEarlierRules(SnapshotOf(plan, input))) continue;
    for (table::ListedFile& file : input.table.listing.files) file.facts.clear();
  }
  return inputs;
}

// The product is keyed by the number of the table.
Product SurveyFiles(const Plan& plan, uint32_t task, Store& store) {
  const Opening opening = OpeningOf(plan);
  int number = 0;
  for (; task >= opening.tables(number).tasks(); ++number) task -= opening.tables(number).tasks();
  const Input input = std::move(InputsOf(plan, opening).tables[number]);
  Pool one_call_at_a_time;
  SurveyedFiles surveyed;
  NamingSide(input, [&] {
    surveyed =
        table::SurveyShare(store, input.table, task, opening.tables(number).tasks(), one_call_at_a_time);
  });
  return MessageProduct(surveyed, number);
}

void StoreRealPlan(const Plan& accepted, const Batch& surveys, Store& store, Pool& store_pool) {
  const Ledger ledger(store, accepted.state_url());
  Opening opening = OpeningOf(accepted);
  Inputs inputs = InputsOf(accepted, opening);
  opening.mutable_tables()->DeleteSubrange(0, opening.tables_size());
  if (opening.has_index_version())
    inputs.index = FindIndex(store, accepted.spec().index(), opening.index_version());
  for (uint64_t number = 0; number < inputs.tables.size(); ++number) {
    SurveyedFiles& all = inputs.tables[number].surveyed.emplace();
    const Batch rows = KeyedRows(surveys).Select(SelectRange(Selection::ROWS, number, number));
    for (const SurveyedFiles& some : MessagesIn<SurveyedFiles>(rows)) all.MergeFrom(some);
  }
  FindEarlierIndex(inputs, accepted, store, store_pool);

  Plan plan = accepted;
  BeginRevision(plan);
  plan.set_is_tentative(true);
  plan.clear_opening();
  plan.clear_partition_schema();
  plan.clear_layout();
  plan.clear_steps();
  const auto output = OpenOutput(store, plan, store_pool);
  // Only a partition's fit depends on the columns' types. The admission has checked any other result's.
  const bool is_partition = plan.spec().has_partition();
  const std::function<void()> calls[] = {// What it stores must reach the leader.
                                         [&] { ledger.ReadRun(accepted.job_id(), accepted.run_id()); },
                                         [&] { PinInputs(plan, inputs, store, store_pool); },
                                         [&] {
                                           if (is_partition) output->Pin();
                                         }};
  store_pool.ParallelFor(std::size(calls), [&](size_t call) { calls[call](); });
  if (is_partition) output->FitResult(plan);
  inputs = {};
  std::vector<Machine> machines;
  for (const Opening::Machine& machine : opening.machines())
    machines.push_back({machine.threads(), machine.memory_bytes(), machine.scratch_bytes(), machine.cache()});
  Workforce workers{std::move(machines)};
  if (accepted.fleet().has_experience()) workers.experience = accepted.fleet().experience();
  try {
    LayOutFor(plan, workers);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUsage) throw;
    // Only the leader knows which workers there are by now.
    plan.clear_layout();
    plan.clear_steps();
  }
  WriteToState(plan, [&] { ledger.StoreOpened(plan); });
}

}  // namespace

bool DeferOpening(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool) {
  if (FilesIn(inputs) <= (plan.spec().tuning().opens_on_workers() ? 0 : kMostFilesForLeader)) return false;
  Plan guessed = plan;
  try {
    PreviewInputs(guessed, inputs, store, store_pool);
    if (plan.spec().kind() == JobSpec::INDEX) *guessed.mutable_index() = PlanFirstIndex(guessed);
    if (!plan.spec().index().empty()) RequireFresh(store, inputs.index, guessed, store_pool);
  } catch (const Error& error) {
    // Other files may have what these lack. If not, opening them all gives the true cause.
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return false;
  }
  Opening opening;
  for (const Input& input : inputs.tables) {
    Opening::Table& table = *opening.add_tables();
    *table.mutable_listing() = table::ToStored(input.table.listing);
    if (input.recalled) *table.mutable_recalled() = *input.recalled;
  }
  if (inputs.index && plan.spec().kind() == JobSpec::JOIN)
    opening.set_index_version(inputs.index->table.version);
  *guessed.mutable_opening() = Pack(opening);
  guessed.set_run_id(OpeningPlanIdOf(plan));
  plan = std::move(guessed);
  return true;
}

void LayOutOpening(Plan& plan, std::span<const Machine> machines) {
  Opening opening = OpeningOf(plan);
  const Inputs inputs = InputsOf(plan, opening);
  // Only the first layout has all the guesses.
  *plan.mutable_fleet() = plan.steps().empty() ? ChooseFleet(plan, machines) : FleetOf(machines);
  if (plan.steps().empty()) {
    RequireLikelyFit(plan);
    RequireRoomToPlan(inputs, machines);
    if (const auto work = GuessRealWork(plan)) opening.set_guessed_work(*work);
  }
  plan.clear_steps();
  plan.mutable_fleet()->clear_caches();
  if (plan.has_index()) plan.mutable_index()->Clear();
  Layout& layout = *plan.mutable_layout();
  layout.set_fewest_workers(1);
  const uint64_t task_bytes = std::max(kBytesPerListedFile * std::max<size_t>(FilesIn(inputs), 1),
                                       kListingsPerTask * plan.opening().plain_bytes());
  const uint64_t room = std::max(plan.fleet().memory_bytes(), kProcessBytes) - kProcessBytes;
  layout.set_reads_per_worker(
      std::clamp<uint64_t>(room / 2 / task_bytes, 1, plan.fleet().threads() + kSpareTasksPerWorker));
  layout.set_reads_per_fleet(FirstReadsOf(plan.fleet(), layout));
  const uint64_t slots =
      std::min(layout.reads_per_fleet(), plan.fleet().workers() * layout.reads_per_worker());
  // Two rounds of tasks, since a few more would take a whole third. Each table may have a short one.
  const uint64_t full_tasks = std::max<uint64_t>(2 * slots, inputs.tables.size() + 1) - inputs.tables.size();
  const uint64_t files_per_task =
      plan.spec().tuning().opens_on_workers()
          ? 1
          : std::clamp(DivideUp(FilesIn(inputs), full_tasks), kFewestFilesPerTask,
                       std::max(kUsualFilesPerTask, FilesIn(inputs) / kMostTasks));

  Step& surveying = *plan.add_steps();
  for (int number = 0; const Input& input : inputs.tables) {
    Opening::Table& table = *opening.mutable_tables(number++);
    const size_t files = std::max<size_t>(FilesToOpen(input), input.table.listing.files.empty() ? 0 : 1);
    table.set_tasks(DivideUp(files, files_per_task));
    surveying.set_tasks(surveying.tasks() + table.tasks());
  }
  opening.clear_machines();
  for (const auto& [threads, memory_bytes, scratch_bytes, cache] : machines) {
    Opening::Machine& machine = *opening.add_machines();
    machine.set_threads(threads);
    machine.set_memory_bytes(memory_bytes);
    machine.set_scratch_bytes(scratch_bytes);
    if (plan.has_index() || !plan.spec().index().empty()) *machine.mutable_cache() = cache;
  }
  *plan.mutable_opening() = Pack(opening);

  surveying.set_kind(Step::SURVEY_FILES);
  surveying.set_keeping(Step::IN_MEMORY);
  Step& planning = *plan.add_steps();
  planning.set_kind(Step::LAY_OUT);
  planning.set_tasks(1);
  planning.add_after(0);
  for (Step& step : *plan.mutable_steps()) {
    step.set_activity(KindOf(plan, step.kind()).activity);
    step.set_reads_input(true);
    step.set_tasks_per_worker(layout.reads_per_worker());
    step.set_task_seconds(kSecondsPerFile * static_cast<double>(files_per_task));
  }
}

std::optional<double> GuessedWork(const Plan& plan) {
  Opening opening;
  if (!Unpack(plan.opening(), opening) || !opening.has_guessed_work()) return std::nullopt;
  double work = opening.guessed_work();
  for (const Step& step : plan.steps()) work += step.tasks() * step.task_seconds() / step.tasks_per_worker();
  return work;
}

uint64_t MostBytesToOpen(const Plan& plan) {
  constexpr uint64_t kFewestStoredBytesPerFile = 64;
  constexpr uint32_t kTasksAsLargeAsPlanning = 3;
  return plan.opening().plain_bytes() / kFewestStoredBytesPerFile * kBytesPerListedFile *
         std::max(plan.layout().reads_per_worker(), kTasksAsLargeAsPlanning);
}

Inputs AcceptedInputs(const Plan& plan) { return InputsOf(plan, OpeningOf(plan)); }

std::optional<int64_t> IndexVersionToOpen(const Plan& plan) {
  Opening opening;
  if (!plan.has_opening() || plan.spec().index().empty() || !Unpack(plan.opening(), opening) ||
      !opening.has_index_version())
    return std::nullopt;
  return opening.index_version();
}

Yield RunOpeningTask(const Plan& plan, const Task& task, std::span<const Batch> inputs, Store& store,
                     Pool& store_pool) {
  if (StepAt(plan, task.step()).kind() == Step::LAY_OUT) {
    StoreRealPlan(plan, inputs.front(), store, store_pool);
    return {};
  }
  return {.make_product = [product = SurveyFiles(plan, task.index(), store)](
                              const Broadcasts& /*broadcasts*/) { return product; }};
}

}  // namespace nearjoin
