#include "planner/inheritance.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/arithmetic.h"
#include "plan/heritage.h"
#include "plan/status.h"
#include "plan/steps.h"
#include "planner/sameness.h"

namespace nearjoin {
namespace {

uint32_t FirstStripeOf(const Plan& plan, uint32_t step) {
  return StepAt(plan, step).pass() * plan.layout().stripes();
}

// Whole saved answers have all so far, and narrowed ones all that their sweep has added.
void AddSavedAnswers(const SavedAnswers& saved_answers,
                     google::protobuf::RepeatedPtrField<SavedAnswers>& carries) {
  if (saved_answers.is_whole()) carries.Clear();
  if (carries.size() > 1 && carries.rbegin()->revision() == saved_answers.revision() &&
      carries.rbegin()->is_further() == saved_answers.is_further())
    carries.RemoveLast();
  *carries.Add() = saved_answers;
}

}  // namespace

Inheritance::Inheritance(const Plan& plan, const Progress& progress)
    : plan_(plan), inherited_(InheritedReceipts(plan)) {
  const std::optional<uint32_t> first = FindStep(plan, Step::SCORE);
  if (!first) return;
  const Heritage& older = plan.heritage();
  if (older.has_calibration()) calibration_ = &older.calibration();
  query_deal_name_ = older.query_deal_name();
  blocks_.assign(StepAt(plan, *first).tasks(), Receipts(plan.steps_size() - *first));
  const auto note = [&](const Receipt& receipt) {
    const Task& task = receipt.task();
    if (receipt.has_probing()) calibration_ = &receipt;
    if (receipt.deal_name() != 0) query_deal_name_ = receipt.deal_name();
    if (task.step() >= *first) blocks_[task.index()][task.step() - *first] = &receipt;
  };
  std::ranges::for_each(progress.receipts(), note);
  std::ranges::for_each(inherited_, note);
  for (Receipts& block : blocks_) {
    block.erase(std::ranges::find(block, nullptr), block.end());
    // Each pass writes the rows whose carried columns it holds, so some of a block's parts are of no use.
    while (!block.empty() && !IsFinished(block) && StepAt(plan, block.back()->task().step()).writes_result())
      block.pop_back();
  }
  std::erase(blocks_, Receipts());
}

bool Inheritance::has_scored() const { return !blocks_.empty(); }

bool Inheritance::IsFinished(const Receipts& block) const {
  return std::cmp_equal(block.back()->task().step() + 1, plan_.steps_size());
}

Likeness Inheritance::LikenessWith(uint32_t passes) const {
  if (!plan_.layout().groups_queries()) return {&plan_.layout(), passes};
  const auto finished =
      static_cast<double>(std::ranges::count_if(blocks_, std::bind_front(&Inheritance::IsFinished, this)));
  return {&plan_.layout(), passes, 1 - finished / StepAt(plan_, *FindStep(plan_, Step::SCORE)).tasks()};
}

Heritage Inheritance::Outline(const Likeness& like) const {
  const uint32_t passes = like.passes;
  Heritage heritage;
  if (calibration_ != nullptr) *heritage.mutable_calibration() = *calibration_;
  if (like.earlier == nullptr) return heritage;
  for (const Receipt* receipt : blocks_ | std::views::join)
    heritage.mutable_answered()->MergeFrom(receipt->keys());
  std::ranges::sort(*heritage.mutable_answered(), {}, &KeyRange::first);
  if (passes == 0 || blocks_.empty()) return heritage;
  // The sweep that is under way begins where it did. Each sweep ends one pass before its first.
  const Step::Kind sweep =
      StepAt(plan_, std::ranges::max(blocks_, {}, std::ranges::size).back()->task().step()).kind();
  const uint32_t stripes = plan_.layout().stripes() * plan_.layout().passes() / passes;
  const Step::Kind searching =
      sweep != Step::SCORE && FindStep(plan_, Step::PROBE_FURTHER) ? Step::PROBE_FURTHER : Step::SCORE;
  const uint32_t pass = DivideUp(FirstStripeOf(plan_, *FindStep(plan_, searching)), stripes);
  heritage.set_first_pass((pass + (searching == Step::SCORE ? 0 : 1)) % passes);
  return heritage;
}

std::optional<uint32_t> Inheritance::StepLike(uint32_t step, const Plan& next) const {
  const Step::Kind sweep = StepAt(plan_, step).kind();
  const uint32_t begin = *FindStep(plan_, sweep);
  const uint32_t all = plan_.layout().stripes() * plan_.layout().passes();
  const uint32_t met = (step + 1 - begin) * plan_.layout().stripes();
  std::optional<uint32_t> last;
  for (uint32_t other = *FindStep(next, Step::SCORE); !StepAt(next, other).writes_result(); last = other++) {
    const Step::Kind kind = StepAt(next, other).kind();
    const uint32_t before = (FirstStripeOf(next, other) + all - FirstStripeOf(plan_, begin)) % all;
    if (kind == sweep ? met < all && before + next.layout().stripes() > met : kind != Step::SCORE) break;
  }
  return last;
}

void Inheritance::HandTo(Plan& next) const {
  Heritage& heritage = *next.mutable_heritage();
  const bool has_same_stripes = HaveSameStripes(plan_, next);
  if (heritage.has_calibration() && !has_same_stripes) heritage.mutable_calibration()->clear_stripe_loads();
  if (blocks_.empty() || !HaveSameBlocks(plan_, next)) return;
  heritage.set_query_deal_name(query_deal_name_);
  for (const Receipts& block : blocks_) {
    const bool is_finished = IsFinished(block);
    const auto step = is_finished        ? std::optional<uint32_t>(next.steps_size() - 1)
                      : has_same_stripes ? StepLike(block.back()->task().step(), next)
                                         : std::nullopt;
    if (!step) continue;
    Receipt& sum = is_finished ? *heritage.add_finished() : *heritage.add_begun();
    sum.mutable_task()->set_step(*step);
    sum.mutable_task()->set_index(block.back()->task().index());
    for (const Receipt* receipt : block) {
      AddAnswers(sum, *receipt);
      for (const SavedAnswers& saved_answers : receipt->carries())
        AddSavedAnswers(saved_answers, *sum.mutable_carries());
    }
    if (is_finished) sum.clear_carries();
  }
}

}  // namespace nearjoin
