#include "plan/heritage.h"

#include <algorithm>

#include "base/hash.h"
#include "plan/status.h"
#include "plan/steps.h"

namespace nearjoin {

std::vector<Receipt> InheritedReceipts(const Plan& plan) {
  std::vector<Receipt> receipts;
  const std::optional<uint32_t> first = FindStep(plan, Step::SCORE);
  for (const auto* blocks : {&plan.heritage().finished(), &plan.heritage().begun()}) {
    for (const Receipt& last : *blocks) {
      for (uint32_t step = *first; step <= last.task().step(); ++step) {
        Receipt& receipt = receipts.emplace_back(step == last.task().step() ? last : Receipt());
        receipt.mutable_task()->set_step(step);
        receipt.mutable_task()->set_index(last.task().index());
        receipt.set_is_inherited(true);
      }
    }
  }
  return receipts;
}

bool IsAnswered(const Plan& plan, uint64_t query_key) {
  const auto& answered = plan.heritage().answered();
  const auto range = std::ranges::lower_bound(answered, query_key, {}, &KeyRange::last);
  return range != answered.end() && range->first() <= query_key;
}

const Receipt* InheritedAnswers(const Plan& plan, uint32_t block) {
  const auto& begun = plan.heritage().begun();
  const auto found = std::ranges::lower_bound(begun, block, {},
                                              [](const Receipt& receipt) { return receipt.task().index(); });
  return found != begun.end() && found->task().index() == block && !found->carries().empty() ? &*found
                                                                                             : nullptr;
}

uint64_t NameOfRule(const Probing& probing) { return Hash(probing.rule().SerializeAsString()) | 1; }

uint64_t CommonRule(uint64_t one, uint64_t other) {
  Require(one == 0 || other == 0 || one == other, "all queries to have probed by one rule");
  return one | other;
}

void AddAnswers(Receipt& sum, const Receipt& more) {
  sum.set_rule(CommonRule(sum.rule(), more.rule()));
  sum.mutable_parts()->MergeFrom(more.parts());
  sum.mutable_keys()->MergeFrom(more.keys());
  sum.set_queries(sum.queries() + more.queries());
  sum.set_queries_cut_off(sum.queries_cut_off() + more.queries_cut_off());
  sum.set_dropped_rows(sum.dropped_rows() + more.dropped_rows());
  sum.mutable_cleared_doubts()->MergeFrom(more.cleared_doubts());
  sum.set_balance(sum.balance() + more.balance());
  Add(*sum.mutable_counters(), more.counters());
  if (more.has_refusal()) *sum.mutable_refusal() = more.refusal();
}

}  // namespace nearjoin
