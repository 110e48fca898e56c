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

// `queries` come in any order. `carry` has the rows of the block's CarryOf in the step before, or is null.
Block OpenBlock(const Plan& plan, const Step& step, const Batch& queries, const Batch& carry);
Product CarryOf(const Block& block);

// The lowest merit that the step's searches want.
double ThresholdIn(const JobSpec& spec, const Step& step);

}  // namespace nearjoin
