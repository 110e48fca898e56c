// Answers a sample of an approximate join's queries exactly, and learns from that how far to probe.
//
// A rule from a quarter is checked on the whole base, which only the commit waits for. If either task finds
// fault, its receipt has an amendment, and never counts. The job then begins again with a revision.
#include "base/choices.h"
#include "join/many_matches.h"
#include "join/query_sample.h"
#include "partition/quarter.h"
#include "work/steps/blocks.h"

namespace nearjoin {
namespace {

// A block of the sample meets every row of the base, which pays only for many queries at once.
constexpr uint64_t kSampleBlockRows = 512;

void AddAnswersOnStripes(Plan& plan) {
  if (plan.heritage().has_calibration()) return void(AddFinding(plan, Step::CALIBRATE));
  const Layout& layout = plan.layout();
  const uint64_t queries = MostSampledQueries(plan);
  const uint64_t rows =
      std::min<uint64_t>(SpanRowsIn(plan, Step::ANSWER_SAMPLE),
                         std::max(kSampleBlockRows * plan.fleet().threads() / 2, kSampleBlockRows));
  const uint64_t owners = std::max(2 * (layout.copies() - 1), plan.fleet().workers() / kHoldersPerOwner);
  const uint64_t blocks = std::max(DivideUp(queries, rows), std::min(owners, queries / 64));
  AddSweep(plan, Step::ANSWER_SAMPLE, blocks,
           {FindStep(plan, Step::READ_QUERIES), FindStep(plan, Step::ROUTE_EXCLUSIONS), LastFinding(plan)});
  // On their workers, the answers would be of use only while all of those lived.
  plan.mutable_steps()->rbegin()->set_keeping(
      layout.passes() > 1 || plan.fleet().workers() > 1 ? Step::IN_STORE : Step::IN_MEMORY);
  AddFinding(plan, Step::CALIBRATE, NewestStep(plan));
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
  if (IsBlock(StepAt(task.plan, answers.step))) answers.deals = task.findings.Deals();
  return {std::move(answers)};
}

// A revision inherits only a rule that has been checked.
Receipt ReceiptOf(const TaskRun& task, const Probing& probing) {
  Receipt receipt;
  *receipt.mutable_recall() = probing.recall();
  if (UsesQuarter(task.plan) && !probing.has_rule()) {
    NoteShortcut("distrusted quarter");
    receipt.mutable_amendment()->set_cause("by a quarter of the base, " + probing.method_reason());
    receipt.mutable_amendment()->set_distrusts_quarter(true);
  } else if (task.id.step() == FindStep(task.plan, Step::CHECK_RECALL).value_or(task.id.step())) {
    *receipt.mutable_probing() = probing;
  }
  return receipt;
}

Yield ChooseProbes(const TaskRun& task) {
  const Plan& plan = task.plan;
  const Findings& findings = task.findings;
  if (task.known() && !task.input()) return YieldOf(task.known(), ReceiptOf(task, *findings.probing));
  if (const Receipt& inherited = plan.heritage().calibration(); inherited.has_probing())
    return YieldOf(inherited.probing(), inherited);
  const Probing probing = Calibrate(plan, findings, task.input(), task.work.pool());
  return YieldOf(probing, ReceiptOf(task, probing));
}

Yield CheckRecall(const TaskRun& task) {
  return {ReceiptOf(task, CheckRule(task.plan, task.findings, task.input(), task.work.pool()))};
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
