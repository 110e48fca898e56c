// Reads the pairs of --exclude, and gives each the key of its query.
#include "join/exclusions.h"

#include "table/snapshot.h"
#include "work/steps/blocks.h"

namespace nearjoin {
namespace {

// Each waits for a step of the queries, because it uses the same working memory.
void AddExclusions(Plan& plan) {
  if (plan.exclusion_ranges().empty()) return;
  const Step::Keeping keeping = KeepingOf(plan.layout().exclusions_on_scratch());
  AddReading(plan, Step::READ_EXCLUSIONS, plan.exclusion_ranges_size(), keeping,
             FindStep(plan, Step::READ_QUERIES));
  Step& routing = AddStep(plan, Step::ROUTE_EXCLUSIONS, plan.layout().exclusion_partitions(),
                          {NewestStep(plan), FindStep(plan, Step::CHECK_IDS)});
  routing.set_tasks_per_worker(plan.bounds().partitions_per_worker());
  KeepProducts(plan, routing, keeping);
}

Yield ReadExclusions(const RunningTask& task) {
  const Rows pairs = ReadRows(task.work.store(), task.plan.exclusions(),
                              task.plan.exclusion_ranges(static_cast<int>(task.index)));
  Yield yield = YieldOf(ExclusionsByQueryId(pairs));
  yield.receipt.mutable_counters()->set_bytes_read(BytesOf(pairs.batch));
  return yield;
}

std::vector<Need> QueriesAndPairs(const TaskInPlan& task) {
  return {AllOf(task.plan, Step::READ_QUERIES, task.Share(Selection::ADDRESSES)),
          ExcludedPairs(task.plan, Step::READ_EXCLUSIONS, task.Share(Selection::ROWS),
                        task.plan.bounds().partition_exclusion_bytes())};
}

Yield Route(const RunningTask& task) {
  return YieldOf(RouteExclusions(task.plan, *task.input(0), *task.input(1)));
}

}  // namespace

Family ExclusionSteps() {
  return {AddExclusions,
          {{Step::READ_EXCLUSIONS, "reading the excluded pairs", nullptr, ReadExclusions},
           {Step::ROUTE_EXCLUSIONS, "sorting the excluded pairs", QueriesAndPairs, Route}}};
}

}  // namespace nearjoin
