// Turns a recall into a rule for probing. Knowing the lists of a query's true neighbours tells its recall
// under any rule, without scoring anything.
#pragma once

#include <limits>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/router.h"
#include "kernel/search.h"

namespace nearjoin::ivf {

// Queries that were answered exactly, and without the threshold. Each has from 1 to k neighbours.
struct Truth {
  Matrix queries;
  Ragged<uint32_t> lists;  // Of each neighbour, best first.
  Ragged<double> merits;
  Ragged<uint32_t> twin_lists;  // If rows spill.
  Ragged<Guess> guesses;        // If the lists are to be sieved.
  uint32_t k = 0;
  double threshold = -std::numeric_limits<double>::infinity();  // The lowest merit that the job allows.
  uint32_t most_matches = UINT32_MAX;  // Any further neighbour is sought only to tell a cut-off.

  // How many of the query's neighbours an exact join would give it.
  size_t MatchesOf(size_t query) const;
  size_t CountMatched() const;
};

struct Quality {
  size_t queries = 0;  // Those that have a match. The recalls are theirs, and unknown if there is none.
  double mean_recall = 0;
  double standard_error = 0;
  double worst_tenth_recall = 0;
  double mean_probes = 0;
  double share = 0;  // Of the base that a query meets.
};

// Returns `rule` with the spread weight, limits, reach and margin that reach `recall` most cheaply for
// queries like these. At least FewestToVouch of them have a match.
ProbeRule Calibrate(const Lists& lists, Metric metric, const Truth& truth, double recall, ProbeRule rule,
                    Pool& pool);

Quality Evaluate(const Lists& lists, Metric metric, const Truth& truth, const ProbeRule& rule, Pool& pool);

}  // namespace nearjoin::ivf
