// Turns a recall into a rule for probing. Knowing the lists of a query's true neighbours tells its recall
// under any rule, without scoring anything.
#pragma once

#include <limits>

#include "base/matrix.h"
#include "base/pool.h"
#include "ivf/router.h"

namespace nearjoin::ivf {

// Queries that were answered exactly, with SampledNeighbours(k) neighbours each, and without the threshold.
// Each has at least one. Those past the k-th tell what a query finds in place of the ones that it misses.
struct Truth {
  Matrix queries;
  Ragged<uint32_t> lists;  // Of each neighbour, best first.
  Ragged<double> merits;
  uint32_t k = 0;
  double threshold = -std::numeric_limits<double>::infinity();  // The lowest merit that the job allows.
};

struct Quality {
  double mean_recall = 1;
  double worst_tenth_recall = 1;
  double mean_probes = 0;
  double share = 0;  // Of the base that a query meets.
};

// `rule` with limits, and the spread weight, that reach `recall` most cheaply on queries like these.
// Queries in tight clusters, and those in hot ones, reach it on their own.
ProbeRule Calibrate(const Lists& lists, Metric metric, const Truth& truth, double recall, ProbeRule rule,
                    Pool& pool);

Quality Evaluate(const Lists& lists, Metric metric, const Truth& truth, const ProbeRule& rule, Pool& pool);

}  // namespace nearjoin::ivf
