// Answers a sample of an approximate join's queries exactly, and learns from that how far to probe.
#include "join/query_sample.h"
#include "work/steps/blocks.h"
#include "work/steps/dealing.h"

namespace nearjoin {
namespace {

// A block of the sample meets every row of the base, which pays only for many queries at once.
constexpr uint64_t kSampleBlockRows = 512;

void AddCalibration(Plan& plan) {
  if (!plan.has_approx()) return;
  if (plan.heritage().has_calibration()) return void(AddFinding(plan, Step::CALIBRATE));
  const Layout& layout = plan.layout();
  const uint64_t queries = MostSampledQueries(plan);
  const uint64_t rows = std::min<uint64_t>(
      layout.span_rows(), std::max(kSampleBlockRows * plan.fleet().threads() / 2, kSampleBlockRows));
  const uint64_t owners = std::max(2 * (layout.copies() - 1), plan.fleet().workers() / kHoldersPerOwner);
  const uint64_t blocks = std::max(DivideUp(queries, rows), std::min(owners, queries / 64));
  AddSweep(plan, Step::ANSWER_SAMPLE, blocks,
           {FindStep(plan, Step::READ_QUERIES), FindStep(plan, Step::ROUTE_EXCLUSIONS), LastFinding(plan)});
  // On their workers, the answers would be of use only while all of those lived.
  plan.mutable_steps()->rbegin()->set_keeping(
      layout.passes() > 1 || plan.fleet().workers() > 1 ? Step::IN_STORE : Step::IN_MEMORY);
  AddFinding(plan, Step::CALIBRATE, NewestStep(plan));
}

std::vector<Need> AnswersOfSample(const TaskInPlan& task) {
  if (task.plan.heritage().has_calibration()) return {};
  Need answers = AllOf(task.plan, FindLastStep(task.plan, Step::ANSWER_SAMPLE));
  answers.deals = task.findings.Deals();
  return {std::move(answers)};
}

Receipt ReceiptOf(const Probing& probing) {
  Receipt receipt;
  *receipt.mutable_probing() = probing;
  *receipt.mutable_recall() = probing.recall();
  return receipt;
}

Yield ChooseProbes(const TaskRun& task) {
  const Plan& plan = task.plan;
  const Findings& findings = task.findings;
  Pool& pool = task.work.pool();
  if (task.known() && !task.input()) return YieldOf(task.known(), ReceiptOf(*findings.probing));
  if (const Receipt& inherited = plan.heritage().calibration(); inherited.has_probing())
    return YieldOf(inherited.probing(), inherited);
  Recall recall;
  Probing probing = Calibrate(plan, findings, task.input(), pool, recall);
  *probing.mutable_recall() = recall;
  Receipt receipt = ReceiptOf(probing);
  if (probing.has_rule() && findings.base_deal && plan.fleet().workers() > 1) {
    const std::vector<float> loads = LoadsOfSample(task, *findings.base_deal, task.input(), probing.rule());
    receipt.mutable_stripe_loads()->Assign(loads.begin(), loads.end());
  }
  return YieldOf(probing, std::move(receipt));
}

}  // namespace

Family CalibrationSteps() {
  return {AddCalibration,
          {BlockKind(Step::ANSWER_SAMPLE, "answering a sample"),
           {.kind = Step::CALIBRATE,
            .activity = "choosing how far to probe",
            .needs = AnswersOfSample,
            .run = ChooseProbes,
            .runs_if_known = true}}};
}

}  // namespace nearjoin
