// A family of steps is one file of this folder. It has the steps' places in the plan, their prices, their
// needs and their work. Steps find those of other families by kind. This is what all of them are made of.
#pragma once

#include "base/count_up.h"
#include "plan/steps.h"
#include "work/step_kind.h"
#include "work/work.h"

namespace nearjoin {

struct Family {
  void (*add_steps)(Plan&);  // Those that the plan calls for. Null if others add them.
  std::vector<StepKind> kinds;
};

struct TaskInPlan {
  const Plan& plan;
  const Needs& needs;
  const Task& id;
  const Broadcasts& broadcasts;
  const Step& step = StepAt(plan, id.step());
  const uint32_t index = id.index();

  // The step's broadcast, if this worker has it already, perhaps from an earlier job. The task then needs
  // nothing.
  Batch known() const;
  // The same share of the table's keys for each task.
  Selection Share(Selection::Table table) const { return SelectShare(table, index, step.tasks()); }
};

// It ends with the task's run, so Yield::make_product must not refer to it. See Work::Run.
struct RunningTask : TaskInPlan {
  const Work& work;
  const std::vector<Batch>& inputs;
  uint64_t attempt;
  bool is_at_risk;
  ReadingRoom& room;

  Batch input(size_t number = 0) const { return number < inputs.size() ? inputs[number] : nullptr; }
};

Yield YieldOf(Product product, Receipt receipt = {});
Yield YieldOf(const Batch& rows, Receipt receipt = {});
inline Yield YieldOf(const google::protobuf::Message& broadcast, Receipt receipt = {}) {
  return YieldOf(BytesProduct(broadcast.SerializeAsString()), std::move(receipt));
}

void IgnoringErrors(const std::function<void()>& calls);

using StepNumber = std::optional<uint32_t>;

// It has no task if there is no such step.
Need AllOf(const Plan& plan, StepNumber step, Selection selection = SelectRange(Selection::ROWS));
inline Need AllOf(const Plan& plan, Step::Kind kind, Selection selection = SelectRange(Selection::ROWS)) {
  return AllOf(plan, FindStep(plan, kind), std::move(selection));
}
std::vector<Need> ThoseWithTasks(std::vector<Need> needs);

// The price of a task that does little.
inline constexpr double kReadSeconds = 0.05;

inline Step::Keeping KeepingOf(bool on_scratch) { return on_scratch ? Step::ON_SCRATCH : Step::IN_MEMORY; }
inline uint32_t NewestStep(const Plan& plan) { return plan.steps_size() - 1; }
StepNumber LastBroadcast(const Plan& plan);

Step& AddStep(Plan& plan, Step::Kind kind, uint32_t tasks, std::initializer_list<StepNumber> after = {});
Step& AddReading(Plan& plan, Step::Kind kind, uint32_t tasks, Step::Keeping keeping, StepNumber after = {});
// Workers take broadcasts in the order of their steps, so each comes after the one before.
Step& AddBroadcast(Plan& plan, Step::Kind kind, StepNumber after = {});
void KeepProducts(const Plan& plan, Step& step, Step::Keeping keeping);

}  // namespace nearjoin
