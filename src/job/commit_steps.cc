#include "job/commit_steps.h"

namespace nearjoin {
namespace {

using enum CommitStep;
using Decision = CommitFacts::Decision;
using Fault = CommitFacts::Fault;
using Inputs = CommitFacts::Inputs;
using Withdrawal = CommitFacts::Withdrawal;

CommitStep BeforeDecision(const CommitFacts& facts) {
  if (facts.output_fault == Fault::kNone && facts.inputs == Inputs::kUnchecked) return kCheckInputs;
  if (facts.inputs == Inputs::kChecked) return kProposeResult;
  // A node that only lacks an input's mount fails no job. It can still publish what another has decided.
  const bool is_final = facts.is_last_try && facts.inputs != Inputs::kUnmounted;
  return is_final || facts.gives_up ? kProposeGivingUp : kReadDecision;
}

// Records that were restored or copied may lack an earlier decision to commit.
CommitStep AfterDecisionToAbort(const CommitFacts& facts) {
  if (facts.withdrawal == Withdrawal::kDone) return kEndUnpublished;
  if (!facts.may_land) return kLookForAttempt;
  return *facts.may_land ? kWithdraw : kEndUnpublished;
}

// Anybody may be publishing the job, so it ends otherwise only once it is withdrawn.
CommitStep AfterDecisionToCommit(const CommitFacts& facts) {
  if (facts.has_only_opening) return kStartOver;
  if (facts.output_fault == Fault::kNone) return kPublish;
  if (!facts.is_last_try && !facts.gives_up) return kWait;
  // After a passing fault, a write that has begun is likely to land, or to succeed when it is repeated.
  if (facts.output_fault == Fault::kPassing) {
    if (!facts.may_land) return kLookForAttempt;
    if (*facts.may_land) return kWait;
  }
  return facts.withdrawal == Withdrawal::kDone ? kEndUnpublished : kWithdraw;
}

}  // namespace

CommitStep NextStep(const CommitFacts& facts) {
  if (facts.is_settled) return kReportSettled;
  if (facts.decision == Decision::kUnknown) return BeforeDecision(facts);
  if (facts.decision == Decision::kNone || facts.withdrawal == Withdrawal::kFailed) return kWait;
  return facts.decision == Decision::kCommit ? AfterDecisionToCommit(facts) : AfterDecisionToAbort(facts);
}

}  // namespace nearjoin
