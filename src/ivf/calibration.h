// Turns a recall into a rule for probing. Knowing the lists of a query's true neighbours tells its recall
// under any rule, without scoring anything.
#pragma once

#include <vector>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/router.h"
#include "kernel/search.h"

namespace nearjoin::ivf {

// Queries that were answered exactly. A match is a neighbour that an exact join would give. Where a query has
// many, some may stand for all.
struct Truth {
  Matrix queries;
  std::vector<uint32_t> rows;   // Optional: where in `queries` each one is.
  Ragged<uint32_t> lists;       // Of each match.
  Ragged<uint32_t> twin_lists;  // If rows spill.
  Ragged<Guess> guesses;        // If the lists are to be sieved.
  std::vector<double> floors;   // As Router::ProbeFurther takes them.
  // Optional, as in `queries`. They are probed besides. Calibrate takes none, so that its rule serves the
  // rows that are no copies.
  std::vector<uint32_t> own_lists;
  double sought_share = 0;   // k over the base's rows.
  size_t exact_queries = 0;  // Further ones that have a match, and meet every row under any rule.
  // The matches are from a part of the base. Other queries then have to measure the recall itself on the
  // whole.
  bool is_of_part = false;

  size_t CountMatched() const;
};

struct Quality {
  size_t queries = 0;  // Those that have a match. The recalls are theirs, and unknown if there is none.
  double mean_recall = 0;
  double standard_error = 0;
  double worst_tenth_recall = 0;
  std::vector<std::pair<uint32_t, double>>
      shortfalls;  // The queries that lack a match, in order, with their recalls.
  double mean_probes = 0;
  double share = 0;  // Of the base that a query meets.
};

// Returns `rule` with the spread weight, limits, reach and margin that reach `recall` most cheaply for
// queries like these. At least FewestToVouch of them have a match.
ProbeRule Calibrate(PackedLists packed, Metric metric, const Truth& truth, double recall, ProbeRule rule,
                    Pool& pool);

Quality Evaluate(PackedLists packed, Metric metric, const Truth& truth, const ProbeRule& rule, Pool& pool);

}  // namespace nearjoin::ivf
