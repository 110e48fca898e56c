// The rules by which a job ends, as a pure function of what a coordinator knows. job/commit.cc finds that
// out, and takes the steps.
#pragma once

#include <cstdint>
#include <optional>

namespace nearjoin {

struct CommitFacts {
  enum class Fault : uint8_t { kNone, kPassing, kLasting };
  enum class Decision : uint8_t { kUnknown, kNone, kCommit, kAbort };
  enum class Inputs : uint8_t { kUnchecked, kChecked, kUnreadable, kUnmounted };
  enum class Withdrawal : uint8_t { kUntried, kFailed, kDone };

  // As in CommitOptions.
  bool is_last_try = false;
  bool gives_up = false;

  bool has_only_opening = false;  // The plan at hand does not say how to publish the job.
  bool is_settled = false;        // Its ending is stored, or the output shows how it ended.
  Fault output_fault = Fault::kNone;
  Decision decision = Decision::kUnknown;  // The stored outcome, which never changes.
  Inputs inputs = Inputs::kUnchecked;      // For being empty.
  std::optional<bool> may_land;            // A write that publishes the job.
  Withdrawal withdrawal = Withdrawal::kUntried;
};

enum class CommitStep : uint8_t {
  // These only look.
  kCheckInputs,
  kReadDecision,
  kLookForAttempt,
  // These write.
  kProposeResult,
  kProposeGivingUp,
  kPublish,
  kWithdraw,
  // These are the last.
  kStartOver,  // With the whole plan.
  kReportSettled,
  kWait,
  kEndUnpublished,
};

CommitStep NextStep(const CommitFacts& facts);

}  // namespace nearjoin
