// Deals the base's lists to stripes. The training sample or the first chunks' counts give the early deal, by
// which stripes fill while the rest are read. After the last read, one task asks each keeper once for its
// tallies of those stripes. They give the fingerprints. Only if a stripe is too large, or there is no early
// deal, are all lists counted.
#include <variant>

#include "base/choices.h"
#include "partition/base_deal.h"
#include "partition/stripe_loads.h"
#include "table/snapshot.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

// Stripes need not wait for the queries to be counted, so their early deal comes first.
void AddFirstDeals(Plan& plan) {
  if (StripesAreGathered(plan) && plan.layout().deals_early()) {
    plan.layout().deals_by_sample() ? void(AddBroadcast(plan, Step::DEAL_EARLY))
                                    : AddDeal(plan, Step::DEAL_EARLY, *FindStep(plan, Step::READ_BASE),
                                              RowsToRead(plan.base()), /*is_early=*/true);
    if (RoutesAhead(plan)) plan.mutable_steps()->rbegin()->add_after(*FindStep(plan, Step::READ_QUERIES));
  }
  AddQueryDeal(plan);
}

void AddFinalDeal(Plan& plan) {
  if (StripesAreRuns(plan)) AddBroadcast(plan, Step::DEAL_BASE);
  if (StripesAreGathered(plan))
    AddDeal(plan, Step::DEAL_BASE, *FindStep(plan, Step::READ_BASE), RowsToRead(plan.base()));
}

// The last needs of a task that makes new cuts, which it then weighs.
std::vector<Need> WithLoads(const Plan& plan, std::vector<Need> needs) {
  if (RoutesAhead(plan)) needs.push_back(AllOf(plan, Step::READ_QUERIES, SelectRange(Selection::LOADS)));
  return needs;
}

std::vector<Need> EarlyNeeds(const TaskInPlan& task) {
  return WithLoads(task.plan, task.plan.layout().deals_by_sample() ? std::vector<Need>() : CountsFor(task));
}

// The final deal, or what it needs after these inputs.
std::variant<StoredDeal, std::vector<Need>> DealFinally(const TaskInPlan& task,
                                                        std::span<const Batch> inputs) {
  if (const auto& early = task.broadcasts.early_deal) {
    if (inputs.empty()) return std::vector{BaseRows(task, early->SelectRuns(Selection::EARLY_TALLIES))};
    const auto tallies = ListCounts::In(inputs[0]);
    if (StripesFit(task.plan.layout(), *early, tallies)) return early->Tallied(tallies);
    NoteShortcut("a second deal");
    inputs = inputs.subspan(1);
  }
  if (inputs.empty()) return CountsFor(task);
  const Deal deal(
      DealByCounts(task.plan.layout(), ListCounts::In(inputs[0]), task.broadcasts.early_deal.get()));
  if (inputs.size() == 1) return WithLoads(task.plan, {BaseRows(task, deal.SelectRuns(Selection::TALLIES))});
  return deal.Tallied(ListCounts::In(inputs[1]));
}

std::vector<Need> NeedsAfter(const TaskInPlan& task, const std::vector<Batch>& inputs) {
  if (StripesAreRuns(task.plan)) return inputs.empty() ? WithLoads(task.plan, {}) : std::vector<Need>();
  auto next = DealFinally(task, inputs);
  return std::holds_alternative<StoredDeal>(next) ? std::vector<Need>() : std::get<1>(std::move(next));
}

StoredDeal NewDeal(const RunningTask& task) {
  if (task.step.kind() == Step::DEAL_BASE) return std::get<StoredDeal>(DealFinally(task, task.inputs));
  if (!task.plan.layout().deals_by_sample())
    return DealEarly(task.plan, task.broadcasts, ListCounts::In(task.input()));
  NoteShortcut("deal by sample");
  return DealBySample(task.plan, task.broadcasts.lists());
}

// A deal that is known may be from an earlier job, so its loads are predicted anew for this job's queries.
Yield DealBase(const RunningTask& task) {
  const Plan& plan = task.plan;
  const Broadcasts& broadcasts = task.broadcasts;
  const Deal deal(StripesAreRuns(plan)            ? DealOfRuns(plan, broadcasts.lists())
                  : task.known() && !task.input() ? broadcasts.base_deal->stored()
                                                  : NewDeal(task));
  const bool is_weighed =
      task.input() && broadcasts.early_deal && broadcasts.early_deal->NameOfCuts() == deal.NameOfCuts();
  if (deal.stored().parts() == 0 || is_weighed || plan.fleet().workers() == 1) return YieldOf(deal.stored());
  Receipt receipt;
  // In a plain exact join every query visits every stripe. No count tells which are dear, but neighbours are
  // alike. A stripe of several runs has no neighbours.
  if (!plan.has_approx() && plan.spec().match_on().empty()) {
    if (PaysInPlan("scattered stripes", plan.layout().runs_per_stripe() == 1))
      *receipt.mutable_stripe_order() = deal.stored().part_of_run();
    return YieldOf(deal.stored(), std::move(receipt));
  }
  const ListCounts routed = ListCounts::In(RoutesAhead(plan) && task.input() ? task.inputs.back() : nullptr);
  const std::vector<float> loads = routed.rows.empty() && broadcasts.query_deal
                                       ? LoadsByCounts(deal, *broadcasts.query_deal)
                                       : LoadsByRoutes(deal, broadcasts.lists(), routed);
  receipt.mutable_stripe_loads()->Assign(loads.begin(), loads.end());
  if (plan.has_approx()) *receipt.mutable_stripe_order() = deal.stored().part_of_run();
  if (plan.has_approx() && broadcasts.query_deal) {
    const auto homes = task.needs.queries().HomeStripes(*broadcasts.query_deal, deal);
    receipt.mutable_home_stripes()->Assign(homes.begin(), homes.end());
  }
  return YieldOf(deal.stored(), std::move(receipt));
}

}  // namespace

Family DealingSteps() {
  Family family{AddFirstDeals,
                {{Step::DEAL_EARLY, "dealing the lists early", EarlyNeeds, DealBase},
                 {.kind = Step::DEAL_BASE,
                  .activity = "dealing the lists",
                  .needs = [](const TaskInPlan& task) { return NeedsAfter(task, {}); },
                  .run = DealBase,
                  .further_needs = NeedsAfter,
                  .runs_if_known = true}}};
  for (StepKind& kind : family.kinds) kind.stays_with_stripes = true;
  return family;
}

// Broadcasts arrive in the order of their steps, so those that need not wait for the last read come before
// it.
Family TallySteps() { return {AddFinalDeal, {}}; }

}  // namespace nearjoin
