// Queries that one task answers, and the best rows known for them.
#pragma once

#include <vector>

#include "exchange/product.h"
#include "join/candidates.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

struct Block {
  Rows queries;  // They have their keys, and the same order in every attempt and pass.
  Candidates best;
  std::vector<double> first_floors;  // See Journey::first_floors.
};

// `inputs` begins with the block's queries, in any order. Their exclusions follow if the step
// TakesExclusions. If the step resumes a block, the last input is that block's CarryOf from the step before.
Block OpenBlock(const Plan& plan, const Step& step, const std::vector<Batch>& inputs);
// What a block hands on to its next pass: its best rows so far, and its first floors.
Product CarryOf(const Block& block);

// The lowest merit that the step's searches want.
double ThresholdIn(const JobSpec& spec, const Step& step);

}  // namespace nearjoin
