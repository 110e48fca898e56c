// Simple questions about the work that a plan has from its earlier revisions.
#pragma once

#include <vector>

#include "plan/plan.pb.h"

namespace nearjoin {

// One for each task that need not run. They overrule the run's own receipts for the same tasks, so a block's
// parts are either all inherited or all new.
std::vector<Receipt> InheritedReceipts(const Plan& plan);

bool IsAnswered(const Plan& plan, uint64_t query_key);

// Null unless the block goes on from saved answers. They stand in for its carry from the receipt's step.
const Receipt* InheritedAnswers(const Plan& plan, uint32_t block);

// What Receipt::rule says of this one.
uint64_t NameOfRule(const Probing& probing);
// The rule that two receipts share. Either may name none.
uint64_t CommonRule(uint64_t one, uint64_t other);

// Adds what a block has written and answered in one step, or for some of its queries.
void AddAnswers(Receipt& sum, const Receipt& more);

}  // namespace nearjoin
