// The only steps of a plan that has an `opening`. They make the real plan, so job/opening adds and runs them.
#include "work/steps/family.h"

namespace nearjoin {

Family OpeningSteps() {
  const auto surveys = [](const TaskInPlan& task) {
    return ThoseWithTasks({AllOf(task.plan, Step::SURVEY_FILES)});
  };
  return {nullptr,
          {{.kind = Step::SURVEY_FILES, .activity = "opening the files", .has_small_products = true},
           {Step::LAY_OUT, "planning", surveys}}};
}

}  // namespace nearjoin
