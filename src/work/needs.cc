#include "work/needs.h"

#include <algorithm>

#include "work/steps/family.h"

namespace nearjoin {

Needs::Needs(const Plan& plan) : plan_(plan), queries_(plan) {
  for (const Step& step : plan.steps()) {
    std::optional<uint32_t> last;
    for (const uint32_t earlier : step.after())
      last = std::max(last,
                      StepAt(plan, earlier).keeping() == Step::FINDING ? earlier : last_broadcasts_[earlier]);
    last_broadcasts_.push_back(last);
  }
}

std::optional<uint32_t> Needs::BroadcastToKeep(uint32_t step) const {
  return KindAt(plan_, step).sorts_into_lists(plan_) ? FindStep(plan_, Step::TRAIN) : std::nullopt;
}

std::vector<Need> Needs::Of(const Task& task, const Broadcasts& broadcasts) const {
  const TaskInPlan in_plan{plan_, *this, task, broadcasts};
  const auto needs = KindAt(plan_, task.step()).needs;
  return needs == nullptr || in_plan.known() ? std::vector<Need>() : needs(in_plan);
}

std::vector<Need> Needs::After(const Task& task, const Broadcasts& broadcasts,
                               const std::vector<Batch>& inputs) const {
  return KindAt(plan_, task.step()).further_needs({plan_, *this, task, broadcasts}, inputs);
}

}  // namespace nearjoin
