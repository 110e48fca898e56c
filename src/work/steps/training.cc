// Samples the base, and learns its lists. A large tree is shared out by its branches.
#include "partition/training.h"

#include "index/index_writer.h"
#include "partition/base_sample.h"
#include "partition/training_steps.h"
#include "work/steps/family.h"

namespace nearjoin {
namespace {

// Core-seconds for each byte of the sample, and how many tasks of a training in branches take as long.
constexpr double kTrainSecondsPerByte = 20e-9;
constexpr double kBranchTasksInTraining = 32;
constexpr uint64_t kShareBytes = 16 * kMiB;  // Unless there would be more shares than branches.

// Which steps there are, and what they give, depends on the snapshot, the options and the seed alone.
void AddBranchSteps(Plan& plan, uint32_t branches, uint64_t sample_bytes, double task_seconds) {
  // Between workers, the sample moves only once: to the worker that grows its branch.
  const bool is_spread = plan.fleet().workers() > 1;
  const Step::Urgency urgency = StepAt(plan, NewestStep(plan)).urgency();
  const auto add = [&](Step::Kind kind, uint32_t tasks, std::optional<Step::Kind> beside = {}) -> Step& {
    Step& step = AddStep(plan, kind, tasks, {NewestStep(plan)});
    step.set_tasks_per_worker(BranchTasksPerWorker(branches, plan.fleet().threads()));
    step.set_urgency(urgency);
    step.set_task_seconds(task_seconds);
    KeepProducts(plan, step, Step::IN_MEMORY);
    if (beside && is_spread) step.set_beside(*beside);
    if (step.has_beside()) step.set_products_per_worker(0);
    return step;
  };
  const uint32_t shares =
      std::min<uint64_t>({branches, SampleTasks(plan), DivideUp(sample_bytes, kShareBytes)});
  if (!plan.index().earlier_lists_url().empty()) add(Step::CHECK_LISTS, shares).set_tasks_per_worker(1);
  add(Step::TRAIN_TOP, 1);
  add(Step::SORT_SAMPLE, is_spread ? SampleTasks(plan) : shares, Step::SAMPLE_BASE);
  add(Step::GROW_BRANCHES, branches);
  add(Step::LINK_BRANCHES, branches, Step::GROW_BRANCHES);
  add(Step::SETTLE_BRANCHES, branches);
  add(Step::DESCRIBE_LISTS, branches, Step::GROW_BRANCHES);
}

void AddTraining(Plan& plan) {
  if (!plan.has_index() && (ListsOf(plan) == 0 || ListsAreKeys(plan))) return;
  if (IndexWithLists(plan) != nullptr || plan.index().keeps_lists())
    return AddBroadcast(plan, Step::TRAIN).set_activity("reading the index's lists");
  Step& sampling = AddReading(plan, Step::SAMPLE_BASE, SampleTasks(plan), Step::IN_MEMORY);
  sampling.set_products_per_worker(0);
  if (StripesAreListed(plan)) sampling.set_urgency(Step::UNLESS_WARM);
  const uint64_t bytes = SampledRows(plan) * SampledRowBytes(plan.base());
  const uint32_t branches = std::max(plan.spec().tuning().branches(), BranchesFor(ListsOf(plan), bytes));
  const bool is_shared = branches > 0 && SampleTasks(plan) > 0;
  const double seconds = kReadSeconds + bytes * kTrainSecondsPerByte / plan.fleet().threads() /
                                            (is_shared ? kBranchTasksInTraining : 1);
  if (is_shared) AddBranchSteps(plan, branches, bytes, seconds);
  AddBroadcast(plan, Step::TRAIN, NewestStep(plan)).set_task_seconds(seconds);
  // The plan counts on the sample's memory for the stripes.
  for (uint32_t step = *FindStep(plan, Step::SAMPLE_BASE); step < NewestStep(plan); ++step)
    plan.mutable_steps(static_cast<int>(step))->set_needed_until(NewestStep(plan));
}

Need Top(const TaskInPlan& task) { return AllOf(task.plan, Step::TRAIN_TOP); }

Need ShareOfSample(const TaskInPlan& task) {
  Need need = AllOf(task.plan, Step::SAMPLE_BASE);
  std::erase_if(need.tasks, [&, tasks = need.tasks.size()](uint64_t each) {
    return each * task.step.tasks() / tasks != task.index;
  });
  return need;
}

Need RowsOfBranch(const TaskInPlan& task) {
  if (!task.step.has_beside()) return AllOf(task.plan, Step::SORT_SAMPLE, SelectBranch(task.index));
  return {
      *FindStep(task.plan, Step::GROW_BRANCHES), {task.index}, SelectBranch(task.index, Selection::SAMPLE)};
}

StoredLists EarlierLists(const RunningTask& task) {
  return ReadLists(task.work.store(), task.plan.index().earlier_lists_url());
}

Yield LearnLists(const RunningTask& task) {
  Receipt receipt;
  TrainedLists trained;
  if (task.plan.index().keeps_lists()) {
    *trained.mutable_stored() = EarlierLists(task);
    trained.set_kept(true);
  } else if (task.plan.has_index()) {
    trained = WriteCompanions(task.plan, task.inputs, task.work.resources(), receipt);
  } else if (const IndexInput* index = IndexWithLists(task.plan)) {
    *trained.mutable_stored() = ReadLists(task.work.store(), index->lists_url());
  } else {
    trained = Train(task.plan, task.inputs, std::nullopt, task.work.pool());
  }
  return YieldOf(trained, std::move(receipt));
}

std::vector<Need> TrainingNeeds(const TaskInPlan& task) {
  const Plan& plan = task.plan;
  switch (task.step.kind()) {
    case Step::CHECK_LISTS:
      return {ShareOfSample(task)};
    case Step::TRAIN_TOP:
      return ThoseWithTasks(
          {AllOf(plan, Step::SAMPLE_BASE, SelectRange(Selection::SAMPLE)), AllOf(plan, Step::CHECK_LISTS)});
    case Step::SORT_SAMPLE:
      return {Top(task), ShareOfSample(task)};
    case Step::GROW_BRANCHES: {
      Need rows = RowsOfBranch(task);
      rows.likely_bytes = SampledRows(plan) * SampledRowBytes(plan.base()) / task.step.tasks();
      return {Top(task), std::move(rows)};
    }
    case Step::LINK_BRANCHES:
      return {Top(task), AllOf(plan, Step::GROW_BRANCHES), RowsOfBranch(task)};
    case Step::SETTLE_BRANCHES:
      return {Top(task), AllOf(plan, Step::LINK_BRANCHES, SelectBranch(task.index))};
    case Step::DESCRIBE_LISTS:
      return {Top(task), AllOf(plan, Step::SETTLE_BRANCHES), RowsOfBranch(task)};
    default:
      if (!FindStep(plan, Step::TRAIN_TOP)) return ThoseWithTasks({AllOf(plan, Step::SAMPLE_BASE)});
      return ThoseWithTasks({Top(task), AllOf(plan, Step::SETTLE_BRANCHES), AllOf(plan, Step::DESCRIBE_LISTS),
                             AllOf(plan, Step::CHECK_LISTS)});
  }
}

Yield ReadSample(const RunningTask& task) {
  return YieldOf(SampleProduct(task.plan, ReadBaseSample(task.work.store(), task.plan, task.index)));
}

Yield RunBranch(const RunningTask& task) {
  return YieldOf(
      RunBranchStep(task.plan, task.id, task.inputs, [&] { return EarlierLists(task); }, task.work.pool()));
}

}  // namespace

Family TrainingSteps() {
  Family family{AddTraining,
                {{Step::SAMPLE_BASE, "sampling the base", nullptr, ReadSample},
                 {Step::CHECK_LISTS, "checking the index's lists", TrainingNeeds, RunBranch},
                 {Step::TRAIN_TOP, "finding the regions of the base", TrainingNeeds, RunBranch},
                 {Step::SORT_SAMPLE, "sorting the sample by region", TrainingNeeds, RunBranch},
                 {Step::GROW_BRANCHES, "clustering each region", TrainingNeeds, RunBranch},
                 {Step::LINK_BRANCHES, "linking the regions", TrainingNeeds, RunBranch},
                 {Step::SETTLE_BRANCHES, "settling the lists", TrainingNeeds, RunBranch},
                 {Step::DESCRIBE_LISTS, "measuring the lists", TrainingNeeds, RunBranch},
                 {.kind = Step::TRAIN,
                  .activity = "clustering a sample of the base",
                  .needs = TrainingNeeds,
                  .run = LearnLists,
                  .stays_with_stripes = true}}};
  for (StepKind& kind : family.kinds) kind.has_small_products = true;
  return family;
}

}  // namespace nearjoin
