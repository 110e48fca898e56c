// Deals the base's lists to stripes, by the readers' counts.
#include "ivf/lists.h"
#include "partition/base_deal.h"
#include "table/snapshot.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

void AddDeals(Plan& plan) {
  if (StripesAreRuns(plan)) AddFinding(plan, Step::DEAL_BASE);
  if (!StripesAreGathered(plan)) return;
  const uint32_t reading = *FindStep(plan, Step::READ_BASE);
  const uint64_t rows = RowsToRead(plan.base());
  if (plan.layout().deals_early()) AddDeal(plan, Step::DEAL_EARLY, reading, rows, /*is_early=*/true);
  AddDeal(plan, Step::DEAL_BASE, reading, rows);
  if (plan.layout().stripes() * plan.layout().passes() > 1) AddFinding(plan, Step::TALLY_BASE);
}

// A deal that is known may be from an earlier job, so its loads are predicted anew for this job's queries.
Yield DealBase(const TaskRun& task) {
  const Plan& plan = task.plan;
  const Findings& findings = task.findings;
  const ListCounts sums = CountsIn(task.input());
  const StoredDeal deal = StripesAreRuns(plan)                   ? DealOfRuns(plan, findings.lists())
                          : task.step.kind() == Step::DEAL_EARLY ? DealEarly(plan, findings, sums)
                          : task.input()                         ? DealFinally(plan, findings, sums)
                                                                 : findings.base_deal->stored();
  // In a plain exact join every query visits every stripe, so the loads are equal.
  const bool is_uneven = plan.has_approx() || !plan.spec().match_on().empty();
  const bool is_weighed =
      task.input() && findings.early_deal && findings.early_deal->NameOfCuts() == Deal(deal).NameOfCuts();
  Receipt receipt;
  if (deal.parts() > 0 && is_uneven && !is_weighed && plan.fleet().workers() > 1) {
    const auto probes =
        plan.has_approx() ? ivf::RelativeProbes(findings.lists(), task.work.pool()) : std::vector<double>();
    const std::vector<float> loads = LoadsByCounts(Deal(deal), *findings.query_deal, probes);
    receipt.mutable_stripe_loads()->Assign(loads.begin(), loads.end());
    if (plan.has_approx()) *receipt.mutable_stripe_order() = deal.part_of_run();
  }
  return YieldOf(deal, std::move(receipt));
}

std::vector<Need> CountsUnlessRuns(const TaskInPlan& task) {
  return StripesAreRuns(task.plan) ? std::vector<Need>() : CountsFor(task);
}

std::vector<Need> SplitLists(const TaskInPlan& task) {
  const Selection& pieces = task.findings.base_deal->SelectPieces();
  return pieces.ranges().empty() ? std::vector<Need>() : std::vector{BaseRows(task, pieces)};
}

Yield TallyBase(const TaskRun& task) {
  return YieldOf(
      BytesProduct(SealBatch(task.input() ? task.input() : ListCounts().ToBatch(), /*identity=*/0)));
}

}  // namespace

Family DealingSteps() {
  Family family{AddDeals,
                {{Step::DEAL_EARLY, "dealing the lists early", CountsFor, DealBase},
                 {.kind = Step::DEAL_BASE,
                  .activity = "dealing the lists",
                  .needs = CountsUnlessRuns,
                  .run = DealBase,
                  .runs_if_known = true},
                 {Step::TALLY_BASE, "counting the split lists", SplitLists, TallyBase}}};
  for (StepKind& kind : family.kinds) kind.stays_with_stripes = true;
  return family;
}

}  // namespace nearjoin
