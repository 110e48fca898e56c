// Queries that one task answers, and the best rows known for them.
#pragma once

#include <vector>

#include "exchange/product.h"
#include "join/candidates.h"
#include "plan/plan.pb.h"
#include "table/rows.h"

namespace nearjoin {

struct Block {
  Rows queries;  // With their keys, in an order that every attempt and pass repeats.
  Candidates best;
  std::vector<double> first_floors;  // See Journey.
};

// The `inputs` are the queries, in any order; then their exclusions, if the step TakesExclusions; and then,
// if it resumes, the rows of the block's CarryOf in the step before.
Block OpenBlock(const Plan& plan, const Step& step, const std::vector<Batch>& inputs);
Product CarryOf(const Block& block);

// The lowest merit that the step's searches want.
double ThresholdIn(const JobSpec& spec, const Step& step);

}  // namespace nearjoin
