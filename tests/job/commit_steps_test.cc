// Walks every course that a commit can take, whatever each step finds.
#include "job/commit_steps.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

namespace nearjoin {
namespace {

using enum CommitStep;
using Decision = CommitFacts::Decision;
using Fault = CommitFacts::Fault;
using Inputs = CommitFacts::Inputs;
using Withdrawal = CommitFacts::Withdrawal;

// None after a last step.
std::vector<CommitFacts> ResultsOf(CommitStep step, CommitFacts facts) {
  std::vector<CommitFacts> results;
  const auto may_set = [&]<typename Value>(Value CommitFacts::* fact, const std::vector<Value>& values) {
    for (const Value value : values) results.emplace_back(facts).*fact = value;
  };
  if (step == kWithdraw) facts.may_land.reset();
  if (step == kCheckInputs)
    may_set(&CommitFacts::inputs, {Inputs::kChecked, Inputs::kUnreadable, Inputs::kUnmounted});
  if (step == kReadDecision) may_set(&CommitFacts::decision, {Decision::kNone});
  if (step == kReadDecision || step == kProposeResult || step == kProposeGivingUp)
    may_set(&CommitFacts::decision, {Decision::kCommit, Decision::kAbort});
  if (step == kLookForAttempt) may_set(&CommitFacts::may_land, {false, true});
  if (step == kPublish || step == kWithdraw) may_set(&CommitFacts::is_settled, {true});
  if (step == kPublish) may_set(&CommitFacts::output_fault, {Fault::kPassing, Fault::kLasting});
  if (step == kWithdraw) may_set(&CommitFacts::withdrawal, {Withdrawal::kFailed, Withdrawal::kDone});
  return results;
}

class CommitSteps : public testing::Test {
 protected:
  struct Course {
    bool Has(CommitStep step) const { return std::ranges::count(steps, step) > 0; }

    CommitFacts first;
    CommitFacts last;
    std::vector<CommitStep> steps;
  };

  CommitSteps() {
    for (int bits = 0; bits < 16; ++bits) {
      for (const Fault fault : {Fault::kNone, Fault::kPassing, Fault::kLasting}) {
        for (const Decision decision : {Decision::kUnknown, Decision::kCommit, Decision::kAbort}) {
          const auto bit = [&](int place) { return (bits >> place) % 2 == 1; };
          const CommitFacts first{bit(0), bit(1), bit(2), bit(3), fault, decision};
          Walk({first, first});
        }
      }
    }
  }

  std::vector<Course> With(CommitStep step) const {
    std::vector<Course> found = courses;
    std::erase_if(found, [&](const Course& course) { return !course.Has(step); });
    EXPECT_FALSE(found.empty());
    return found;
  }

  std::vector<Course> courses;

 private:
  void Walk(Course course) {
    ASSERT_LT(course.steps.size(), 8) << "a commit goes round in circles";
    course.steps.push_back(NextStep(course.last));
    const std::vector<CommitFacts> results = ResultsOf(course.steps.back(), course.last);
    if (results.empty()) courses.push_back(course);
    for (const CommitFacts& result : results) Walk({course.first, result, course.steps});
  }
};

TEST_F(CommitSteps, WithoutFaultsAJobIsCheckedDecidedAndPublished) {
  EXPECT_EQ(NextStep({}), kCheckInputs);
  EXPECT_EQ(NextStep({.inputs = Inputs::kChecked}), kProposeResult);
  EXPECT_EQ(NextStep({.decision = Decision::kCommit}), kPublish);
}

TEST_F(CommitSteps, WhatIsSettledOverrulesAllElse) {
  for (const Course& course : courses) {
    EXPECT_EQ(course.last.is_settled, course.Has(kReportSettled));
    if (course.first.is_settled) EXPECT_EQ(course.steps.size(), 1);
  }
}

TEST_F(CommitSteps, OnlyAStoredDecisionIsPublishedAndOnlyByANodeThatSeesTheOutput) {
  for (const Course& course : With(kPublish)) {
    EXPECT_EQ(course.last.decision, Decision::kCommit);
    EXPECT_EQ(course.first.output_fault, Fault::kNone);
    EXPECT_FALSE(course.first.has_only_opening);
  }
  for (const Course& course : With(kProposeResult)) {
    EXPECT_EQ(course.last.inputs, Inputs::kChecked);
    EXPECT_EQ(course.first.output_fault, Fault::kNone);
  }
}

TEST_F(CommitSteps, AJobEndsUnpublishedOnlyIfNobodyCanPublishIt) {
  for (const auto& [first, last, steps] : With(kEndUnpublished)) {
    if (last.decision == Decision::kAbort && last.may_land == false) continue;
    EXPECT_EQ(last.withdrawal, Withdrawal::kDone);
    if (last.decision == Decision::kCommit && last.output_fault == Fault::kPassing)
      EXPECT_EQ(last.may_land, false);
  }
}

TEST_F(CommitSteps, NoJobIsGivenUpWhileAnotherNodeMayDoBetter) {
  for (const auto& [first, last, steps] : With(kProposeGivingUp))
    EXPECT_TRUE(first.gives_up || (first.is_last_try && last.inputs != Inputs::kUnmounted));
  for (const auto& [first, last, steps] : With(kWithdraw))
    EXPECT_TRUE(first.gives_up || first.is_last_try || last.decision == Decision::kAbort);
}

TEST_F(CommitSteps, ACancelWaitsOnlyForAWriteThatMayStillLand) {
  for (const auto& [first, last, steps] : With(kWait))
    EXPECT_TRUE(!first.gives_up || last.may_land == true || last.withdrawal == Withdrawal::kFailed);
}

TEST_F(CommitSteps, AJobThatWaitsHasAFaultToName) {
  for (const auto& [first, last, steps] : With(kWait)) {
    EXPECT_TRUE(last.output_fault != Fault::kNone || last.inputs > Inputs::kChecked ||
                last.withdrawal == Withdrawal::kFailed);
  }
}

}  // namespace
}  // namespace nearjoin
