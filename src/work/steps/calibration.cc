// Answers a sample of an approximate join's queries exactly, and learns from that how far to probe.
//
// A rule from a quarter is checked on the whole base, which only the commit waits for. A task that ends with
// no rule may ask for an amendment: the whole base, a larger sample, or an exact plan. Its receipt then never
// counts, and the job begins again with a revision. Amendments only go forward, so that ends.
#include <cmath>

#include "base/choices.h"
#include "join/many_matches.h"
#include "join/query_sample.h"
#include "partition/assignment.h"
#include "partition/quarter.h"
#include "plan/heritage.h"
#include "plan/spec.h"
#include "table/snapshot.h"
#include "work/steps/blocks.h"

namespace nearjoin {
namespace {

// A block of the sample meets every row of the base, which pays only for many queries at once.
constexpr uint64_t kSampleBlockRows = 512;
constexpr uint64_t kBlocksOfLargeSample = 8;
// So many repay loading the base again, for a layout that suits an exact join. Fewer do if its stripes sieve,
// and so cannot prune by a threshold, or if it has passes.
constexpr uint64_t kQueriesToRevise = 500'000;
constexpr uint64_t kQueriesToReviseMisfit = 30'000;

// A block's spans go one after another, and each takes a sweep of every elevator. Open blocks share one.
uint64_t BlocksForOneSweep(const Plan& plan, uint64_t queries) {
  const Layout& layout = plan.layout();
  if (!layout.has_elevator()) return 0;
  // A block's size is a matter of chance.
  const double span = SpanRowsWithProbes(plan, Step::ANSWER_SAMPLE);
  const auto rows = static_cast<uint64_t>(std::max(1.0, span - 3 * std::sqrt(span)));
  return std::min(DivideUp(queries, rows), uint64_t{layout.fewest_workers()} * layout.blocks_per_worker());
}

void AddAnswersOnStripes(Plan& plan) {
  if (plan.heritage().has_calibration()) return void(AddBroadcast(plan, Step::CALIBRATE));
  const Layout& layout = plan.layout();
  const uint64_t queries = MostSampledQueries(plan, ExpectedSampleSize(plan));
  const uint64_t rows =
      std::min<uint64_t>(SpanRowsIn(plan, Step::ANSWER_SAMPLE),
                         std::max({kSampleBlockRows * plan.fleet().threads() / 2, kSampleBlockRows,
                                   plan.amendment().sampled_queries() / kBlocksOfLargeSample}));
  const uint64_t owners = std::max(2 * (layout.copies() - 1), plan.fleet().workers() / kHoldersPerOwner);
  const uint64_t blocks =
      std::max({DivideUp(queries, rows), std::min(owners, queries / 64), BlocksForOneSweep(plan, queries)});
  AddSweep(plan, Step::ANSWER_SAMPLE, blocks,
           {FindStep(plan, Step::READ_QUERIES), FindStep(plan, Step::ROUTE_EXCLUSIONS), LastBroadcast(plan)});
  // On their workers, the answers would be of use only while all of those lived.
  plan.mutable_steps()->rbegin()->set_keeping(
      layout.passes() > 1 || plan.fleet().workers() > 1 ? Step::IN_STORE : Step::IN_MEMORY);
  AddBroadcast(plan, Step::CALIBRATE, NewestStep(plan));
}

StepNumber LastAnswers(const Plan& plan) {
  return FindLastStep(plan, plan.layout().answers_at_readers() ? Step::MERGE_SAMPLE : Step::ANSWER_SAMPLE);
}

void AddCalibration(Plan& plan) {
  if (!plan.has_approx()) return;
  if (!plan.layout().answers_at_readers()) AddAnswersOnStripes(plan);
  if (UsesQuarter(plan) && !plan.heritage().has_calibration())
    AddStep(plan, Step::CHECK_RECALL, 1, {LastAnswers(plan), FindStep(plan, Step::CALIBRATE)});
}

std::vector<Need> AnswersOfSample(const TaskInPlan& task) {
  if (task.plan.heritage().has_calibration()) return {};
  Need answers = AllOf(task.plan, task.step.after(0));
  if (IsBlock(StepAt(task.plan, answers.step))) answers.deals = task.broadcasts.Deals();
  return {std::move(answers)};
}

// What to do about a sample that gives no rule. Nothing, if the join is to run exactly as it is laid out.
std::optional<Amendment> AmendmentFor(const RunningTask& task, const std::string& reason) {
  const Plan& plan = task.plan;
  Amendment amendment;
  if (UsesQuarter(plan)) {
    NoteShortcut("distrusted quarter");
    amendment.set_cause("by a quarter of the base, " + reason);
    amendment.set_distrusts_quarter(true);
    return amendment;
  }
  // A broadcast that workers know has counted already.
  if (!task.input() || plan.amendment().runs_exactly()) return std::nullopt;
  amendment.set_cause(reason);
  amendment.set_sampled_queries(EnlargedSample(plan, task.input()));
  if (amendment.sampled_queries() > 0) return amendment;
  const bool is_misfit =
      (HasThreshold(plan.spec()) && Sieves(plan, task.broadcasts.lists())) || plan.layout().passes() > 1;
  const uint64_t enough = is_misfit ? kQueriesToReviseMisfit : kQueriesToRevise;
  if (!PaysInPlan("exact revision", ExpectedMatches(plan.queries()) >= enough)) return std::nullopt;
  NoteShortcut("exact revision");
  amendment.set_runs_exactly(true);
  return amendment;
}

// A revision inherits only a rule that has been checked.
Receipt ReceiptOf(const RunningTask& task, const Probing& probing) {
  Receipt receipt;
  *receipt.mutable_recall() = probing.recall();
  if (auto amendment = probing.has_rule() ? std::nullopt : AmendmentFor(task, probing.method_reason())) {
    *receipt.mutable_amendment() = *std::move(amendment);
  } else if (task.id.step() == FindStep(task.plan, Step::CHECK_RECALL).value_or(task.id.step())) {
    *receipt.mutable_probing() = probing;
    receipt.set_rule(NameOfRule(probing));
  }
  return receipt;
}

Yield ChooseProbes(const RunningTask& task) {
  const Plan& plan = task.plan;
  const Broadcasts& broadcasts = task.broadcasts;
  if (task.known() && !task.input()) return YieldOf(task.known(), ReceiptOf(task, *broadcasts.probing));
  if (const Receipt& inherited = plan.heritage().calibration(); inherited.has_probing())
    return YieldOf(inherited.probing(), inherited);
  const Probing probing = Calibrate(plan, broadcasts, task.input(), task.work.pool());
  const Receipt receipt = ReceiptOf(task, probing);
  return receipt.has_amendment() ? Yield{receipt} : YieldOf(probing, receipt);
}

Yield CheckRecall(const RunningTask& task) {
  return {ReceiptOf(task, CheckRule(task.plan, task.broadcasts, task.input(), task.work.pool()))};
}

}  // namespace

Family CalibrationSteps() {
  return {AddCalibration,
          {BlockKind(Step::ANSWER_SAMPLE, "answering a sample"),
           {.kind = Step::CALIBRATE,
            .activity = "choosing how far to probe",
            .needs = AnswersOfSample,
            .run = ChooseProbes,
            .runs_if_known = true},
           {Step::CHECK_RECALL, "checking the recall", AnswersOfSample, CheckRecall}}};
}

}  // namespace nearjoin
