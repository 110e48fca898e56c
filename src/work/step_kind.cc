#include "work/step_kind.h"

#include <array>

#include "work/steps/family.h"

namespace nearjoin {

Family OpeningSteps(), TrainingSteps(), QuerySteps(), IdCheckSteps(), BaseSteps(), DealingSteps(),
    QuarterSteps(), TallySteps(), CountingSteps(), ExclusionSteps(), CalibrationSteps(), BlockSteps(),
    IndexSteps(), ScanSteps();

namespace {

struct Families {
  Families(std::initializer_list<Family> families) : in_order(families) {
    for (const Family& family : in_order) {
      for (const StepKind& each : family.kinds) kinds[each.kind] = each;
    }
  }

  std::vector<Family> in_order;
  std::array<StepKind, Step::Kind_ARRAYSIZE> kinds{};
};

// Each family comes after those whose steps it looks for.
const Families& FamiliesOf(const Plan& plan) {
  static const Families of_join{OpeningSteps(), TrainingSteps(),  CountingSteps(),    QuerySteps(),
                                IdCheckSteps(), BaseSteps(),      DealingSteps(),     QuarterSteps(),
                                TallySteps(),   ExclusionSteps(), CalibrationSteps(), BlockSteps()};
  static const Families of_build{OpeningSteps(), TrainingSteps(), CountingSteps(), IndexSteps()};
  static const Families of_scan{QuerySteps(), IdCheckSteps(), ExclusionSteps(), ScanSteps()};
  return plan.has_index() ? of_build : plan.layout().streamed() == BASE_TABLE ? of_scan : of_join;
}

}  // namespace

const StepKind& KindOf(const Plan& plan, Step::Kind kind) { return FamiliesOf(plan).kinds.at(kind); }

const StepKind& KindAt(const Plan& plan, uint32_t step) { return KindOf(plan, StepAt(plan, step).kind()); }

bool AreSmall(const Plan& plan, uint32_t step, Selection::Table table) {
  return table != Selection::ROWS || StepAt(plan, step).keeping() == Step::FINDING ||
         KindAt(plan, step).has_small_products;
}

bool IsBlock(const Step& step) { return FamiliesOf(Plan::default_instance()).kinds.at(step.kind()).is_block; }

void ListSteps(Plan& plan) {
  for (const Family& family : FamiliesOf(plan).in_order) {
    if (family.add_steps != nullptr) family.add_steps(plan);
  }
}

}  // namespace nearjoin
