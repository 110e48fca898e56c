// Checks that no query id repeats.
#include "join/id_check.h"
#include "work/steps/family.h"

namespace nearjoin {
namespace {

void AddIdChecks(Plan& plan) {
  const uint32_t reading = *FindStep(plan, Step::READ_QUERIES);
  // Where the blocks read the queries, this comes last.
  const Step::Urgency urgency = StepAt(plan, reading).urgency();
  AddStep(plan, Step::CHECK_IDS, plan.layout().id_partitions(), {reading}).set_urgency(urgency);
}

std::vector<Need> ShareOfIds(const TaskInPlan& task) {
  return {AllOf(task.plan, Step::READ_QUERIES, task.Share(Selection::IDS))};
}

Yield CheckIds(const RunningTask& task) {
  RequireUniqueIds(task.work.store(), task.plan, *task.input());
  return {};
}

}  // namespace

Family IdCheckSteps() {
  return {AddIdChecks, {{Step::CHECK_IDS, "checking the query ids", ShareOfIds, CheckIds}}};
}

}  // namespace nearjoin
