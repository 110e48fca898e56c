// Deals the base's lists to stripes. The first chunks' counts give the early deal, by which stripes fill
// while the rest are read. After the last read, one task asks each keeper once for its tallies of those
// stripes. They give the fingerprints. Only if a stripe is too large, or there is no early deal, are all
// lists counted.
#include "work/steps/dealing.h"

#include <variant>

#include "base/choices.h"
#include "join/block.h"
#include "join/query_sample.h"
#include "partition/base_deal.h"
#include "partition/base_sample.h"
#include "plan/spec.h"
#include "table/snapshot.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

// Of a worker's memory, for the queries that it routes.
constexpr uint64_t kMemoryPerRoutedByte = 128;

void AddEarlyDeal(Plan& plan) {
  if (!StripesAreGathered(plan) || !plan.layout().deals_early()) return;
  AddDeal(plan, Step::DEAL_EARLY, *FindStep(plan, Step::READ_BASE), RowsToRead(plan.base()),
          /*is_early=*/true);
}

void AddFinalDeal(Plan& plan) {
  if (StripesAreRuns(plan)) AddFinding(plan, Step::DEAL_BASE);
  if (StripesAreGathered(plan))
    AddDeal(plan, Step::DEAL_BASE, *FindStep(plan, Step::READ_BASE), RowsToRead(plan.base()));
}

// Under --match-on, the sample has only the queries with large keys.
bool RoutesSample(const Plan& plan) {
  return plan.has_approx() && plan.spec().match_on().empty() && plan.fleet().workers() > 1;
}

// The last needs of a task that makes new cuts, which it then weighs.
std::vector<Need> WithSample(const Plan& plan, std::vector<Need> needs) {
  if (!RoutesSample(plan)) return needs;
  const Snapshot& queries = plan.queries();
  const uint64_t row_bytes =
      SampledRowBytes(queries) + queries.attribute_bytes() / std::max<uint64_t>(queries.rows(), 1);
  const uint64_t shares =
      1 + MostSampledQueries(plan) * row_bytes * kMemoryPerRoutedByte / plan.fleet().memory_bytes();
  needs.push_back(
      AllOf(plan, Step::READ_QUERIES, SelectShare(Selection::SAMPLE, 0, shares, LastSampleKey(plan))));
  return needs;
}

// The final deal, or what it needs after these inputs.
std::variant<StoredDeal, std::vector<Need>> DealFinally(const TaskInPlan& task,
                                                        std::span<const Batch> inputs) {
  if (const auto& early = task.findings.early_deal) {
    if (inputs.empty()) return std::vector{BaseRows(task, early->SelectRuns(Selection::EARLY_TALLIES))};
    const auto tallies = ListCounts::In(inputs[0]);
    if (StripesFit(task.plan.layout(), *early, tallies)) return early->Tallied(tallies);
    NoteShortcut("a second deal");
    inputs = inputs.subspan(1);
  }
  if (inputs.empty()) return CountsFor(task);
  const Deal deal(
      DealByCounts(task.plan.layout(), ListCounts::In(inputs[0]), task.findings.early_deal.get()));
  if (inputs.size() == 1) return WithSample(task.plan, {BaseRows(task, deal.SelectRuns(Selection::TALLIES))});
  return deal.Tallied(ListCounts::In(inputs[1]));
}

std::vector<Need> NeedsAfter(const TaskInPlan& task, const std::vector<Batch>& inputs) {
  if (StripesAreRuns(task.plan)) return inputs.empty() ? WithSample(task.plan, {}) : std::vector<Need>();
  auto next = DealFinally(task, inputs);
  return std::holds_alternative<StoredDeal>(next) ? std::vector<Need>() : std::get<1>(std::move(next));
}

// A deal that is known may be from an earlier job, so its loads are predicted anew for this job's queries.
Yield DealBase(const TaskRun& task) {
  const Plan& plan = task.plan;
  const Findings& findings = task.findings;
  const StoredDeal deal = StripesAreRuns(plan) ? DealOfRuns(plan, findings.lists())
                          : task.step.kind() == Step::DEAL_EARLY
                              ? DealEarly(plan, findings, ListCounts::In(task.input()))
                          : task.input() ? std::get<StoredDeal>(DealFinally(task, task.inputs))
                                         : findings.base_deal->stored();
  // In a plain exact join every query visits every stripe, so the loads are equal.
  const bool is_uneven = plan.has_approx() || !plan.spec().match_on().empty();
  const bool is_weighed =
      task.input() && findings.early_deal && findings.early_deal->NameOfCuts() == Deal(deal).NameOfCuts();
  Receipt receipt;
  if (deal.parts() > 0 && is_uneven && !is_weighed && plan.fleet().workers() > 1) {
    const std::vector<float> loads =
        RoutesSample(plan) && task.input()
            ? LoadsOfSample(task, Deal(deal), task.inputs.back(), LikelyRule(plan, findings.lists()))
            : LoadsByCounts(Deal(deal), *findings.query_deal);
    receipt.mutable_stripe_loads()->Assign(loads.begin(), loads.end());
    if (plan.has_approx()) *receipt.mutable_stripe_order() = deal.part_of_run();
  }
  return YieldOf(deal, std::move(receipt));
}

}  // namespace

std::vector<float> LoadsOfSample(const TaskRun& task, const Deal& base, const Batch& sample,
                                 const ProbeRule& rule) {
  if (sample->num_rows() == 0 || task.findings.lists().spreads_size() < 2)
    return LoadsByCounts(base, *task.findings.query_deal);
  const ivf::Router router(task.findings.lists(), MetricOf(task.plan.spec()), rule.spread_weight());
  return LoadsByProbes(base, *task.findings.query_deal, [&, queries = Rows{sample}.vectors()](size_t first) {
    if (first == queries.rows) return Ragged<uint32_t>();
    const Matrix rest = queries.Slice(first, queries.rows - first);
    return router.Probe(rest, rule, task.work.pool(), MostProbes(task.plan)).lists;
  });
}

Family DealingSteps() {
  Family family{AddEarlyDeal,
                {{Step::DEAL_EARLY, "dealing the lists early",
                  [](const TaskInPlan& task) { return WithSample(task.plan, CountsFor(task)); }, DealBase},
                 {.kind = Step::DEAL_BASE,
                  .activity = "dealing the lists",
                  .needs = [](const TaskInPlan& task) { return NeedsAfter(task, {}); },
                  .run = DealBase,
                  .further_needs = NeedsAfter,
                  .runs_if_known = true}}};
  for (StepKind& kind : family.kinds) kind.stays_with_stripes = true;
  return family;
}

// Findings arrive in the order of their steps, so those that need not wait for the last read come before it.
Family TallySteps() { return {AddFinalDeal, {}}; }

}  // namespace nearjoin
