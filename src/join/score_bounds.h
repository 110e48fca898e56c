// Which merits a query's neighbours may have, by --min-score, --max-distance and the score's terms in
// --where.
#pragma once

#include <vector>

#include "join/condition_tests.h"
#include "table/rows.h"

namespace nearjoin {

struct ScoreBounds {
  ScoreBounds(const JobSpec& spec, const ConditionTests& tests, const table::PairFilter::Values& queries);

  PerQuery<MeritRange> barred() const { return {all_barred.data(), barred_per_query}; }

  std::vector<double> thresholds;  // By query: the lowest merit. It is infinite if there is none to have.
  // What is ruled out above those.
  std::vector<MeritRange> all_barred;
  size_t barred_per_query = 0;
};

// The queries have Columns::OfQueries.
std::vector<double> ThresholdsOf(const Plan& plan, const Rows& queries);

}  // namespace nearjoin
