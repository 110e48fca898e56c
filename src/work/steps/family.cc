#include "work/steps/family.h"

#include "base/arithmetic.h"

namespace nearjoin {

Batch TaskInPlan::known() const {
  const auto found = broadcasts.rows.find(step.kind());
  return found != broadcasts.rows.end() && !plan.has_index() ? found->second : nullptr;
}

Yield YieldOf(Product product, Receipt receipt) {
  return {std::move(receipt),
          [product = std::move(product)](const Broadcasts& /*broadcasts*/) { return product; }};
}

Yield YieldOf(const Batch& rows, Receipt receipt) {
  return YieldOf(Product{{Selection::ROWS, KeyedRows(rows)}}, std::move(receipt));
}

void IgnoringErrors(const std::function<void()>& calls) {
  try {
    calls();
  } catch (const Error&) {
    return;
  }
}

Need AllOf(const Plan& plan, StepNumber step, Selection selection) {
  return {step.value_or(0), CountUpTo(step ? StepAt(plan, *step).tasks() : 0), std::move(selection)};
}

std::vector<Need> ThoseWithTasks(std::vector<Need> needs) {
  std::erase_if(needs, [](const Need& need) { return need.tasks.empty(); });
  return needs;
}

StepNumber LastBroadcast(const Plan& plan) {
  return FindLastStep(plan, [](const Step& step) { return step.keeping() == Step::FINDING; });
}

Step& AddStep(Plan& plan, Step::Kind kind, uint32_t tasks, std::initializer_list<StepNumber> after) {
  Step& step = *plan.add_steps();
  step.set_kind(kind);
  step.set_tasks(tasks);
  step.set_tasks_per_worker(plan.layout().reads_per_worker());
  step.set_task_seconds(kReadSeconds);
  step.set_activity(KindOf(plan, kind).activity);
  for (const StepNumber earlier : after) {
    if (earlier) step.add_after(*earlier);
  }
  return step;
}

Step& AddReading(Plan& plan, Step::Kind kind, uint32_t tasks, Step::Keeping keeping, StepNumber after) {
  const bool follows_sample = FindStep(plan, Step::SAMPLE_BASE).has_value();
  Step& step = AddStep(plan, kind, tasks, {after});
  step.set_reads_input(true);
  if (follows_sample) step.set_gives_way_to(Step::SAMPLE_BASE);
  KeepProducts(plan, step, keeping);
  return step;
}

Step& AddBroadcast(Plan& plan, Step::Kind kind, StepNumber after) {
  Step& step = AddStep(plan, kind, 1, {after, LastBroadcast(plan)});
  step.set_keeping(Step::FINDING);
  return step;
}

void KeepProducts(const Plan& plan, Step& step, Step::Keeping keeping) {
  step.set_keeping(keeping);
  if (StaysOnItsWorker(step))
    step.set_products_per_worker(DivideUp(step.tasks(), plan.layout().fewest_workers()));
}

}  // namespace nearjoin
