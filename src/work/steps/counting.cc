#include "work/steps/counting.h"

#include "base/choices.h"
#include "index/index_planner.h"
#include "partition/training.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// What one task may gather of the readers' counts.
constexpr uint64_t kCountBytesPerTask = 2 * kMiB;
constexpr uint64_t kBytesPerCount = 12;

Yield AddCounts(const RunningTask& task) {
  return YieldOf(
      Product{{Selection::COUNTS, KeyedRows(task.input() ? task.input() : ListCounts().ToBatch())}});
}

// Queries that will go to scratch are still read during the training, if both surely fit in memory. That
// keeps the store busy. A third of an elevator's memory is for stripes and blocks, which come after both.
bool QueriesCanAwaitLists(const Plan& plan) {
  const Snapshot& queries = plan.queries();
  const uint32_t workers = plan.layout().fewest_workers();
  const uint64_t bytes =
      RowsToRead(queries) * queries.dims() * (queries.is_double() ? sizeof(double) : sizeof(float)) +
      queries.attribute_bytes();
  const uint64_t training = BytesToTrain(plan, workers, plan.fleet().threads());
  if (plan.layout().has_elevator() && bytes / workers + training <= plan.worker_bytes() / 3) return true;
  return bytes / workers <= plan.worker_bytes() / 8 && training <= plan.worker_bytes() / 2;
}

}  // namespace

void AddDeal(Plan& plan, Step::Kind kind, uint32_t reading, uint64_t rows, bool is_early) {
  Step& source = *plan.mutable_steps(static_cast<int>(reading));
  // Rows that cannot wait in memory for their lists are not read before there are some.
  if (const StepNumber training = FindStep(plan, Step::TRAIN);
      training && source.keeping() == Step::ON_SCRATCH && !is_early &&
      !(kind == Step::DEAL_QUERIES && QueriesCanAwaitLists(plan)))
    source.add_after(*training);
  const uint64_t tasks = is_early ? KindAt(plan, reading).early_tasks(plan) : source.tasks();
  const uint64_t counts = std::min(rows, std::min<uint64_t>(plan.fleet().workers(), tasks) * ListsOf(plan));
  const uint64_t shares =
      std::min<uint64_t>(ListsOf(plan), counts * kBytesPerCount / SizeOf("counts", 64, kCountBytesPerTask));
  const int first = plan.steps_size();
  const StepNumber after = is_early ? FindStep(plan, Step::TRAIN) : reading;
  if (shares >= 2) {
    const bool is_rarely_needed = kind == Step::DEAL_BASE && FindStep(plan, Step::DEAL_EARLY);
    Step& adding = AddStep(plan, Step::ADD_COUNTS, shares, {after});
    adding.set_keeping(Step::IN_MEMORY);
    adding.set_urgency(is_rarely_needed ? Step::ON_DEMAND : source.urgency());
  }
  AddBroadcast(plan, kind, shares >= 2 ? first : after);
  if (is_early) plan.mutable_steps(first)->set_overlaps(reading);
}

std::vector<Need> CountsFor(const TaskInPlan& task) {
  const Plan& plan = task.plan;
  const uint32_t source = task.step.has_overlaps() ? task.step.overlaps() : task.step.after(0);
  Selection share =
      SelectShare(Selection::COUNTS, task.index, task.step.tasks(), (uint64_t{ListsOf(plan)} << 32) - 1);
  if (task.index + 1 == task.step.tasks()) share.mutable_ranges(0)->set_last(UINT64_MAX);
  if (task.step.has_overlaps())
    return {{source, CountUpTo(KindAt(plan, source).early_tasks(plan)), std::move(share)}};
  if (StepAt(plan, source).kind() == Step::READ_BASE)
    return ThoseWithTasks({BaseRows(task, std::move(share))});
  return {AllOf(plan, source, std::move(share))};
}

Need BaseRows(const TaskInPlan& task, Selection selection) {
  Need need = AllOf(task.plan, Step::READ_BASE, std::move(selection));
  if (task.plan.has_index())
    std::erase_if(need.tasks,
                  [&](uint32_t chunk) { return !IndexNeedsChunk(task.plan, task.broadcasts, chunk); });
  return need;
}

Product WithCounts(const Batch& listed) {
  const ListCounts counts = ListCounts::OfRows(listed);
  return {{Selection::ROWS, KeyedRows(listed)}, {Selection::COUNTS, KeyedRows(counts.ToBatch())}};
}

Family CountingSteps() { return {nullptr, {{Step::ADD_COUNTS, "counting the lists", CountsFor, AddCounts}}}; }

}  // namespace nearjoin
