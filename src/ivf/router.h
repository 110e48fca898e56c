// Chooses the lists that each query probes, with the same result on every CPU.
//
// A list's cost for a query is the squared distance to its centroid, plus a weight times its spread. Under
// dot it is minus the product with the query's direction, minus the weight times the spread's root. Its
// priority is how much more it costs than the nearest list, times the root of how many lists cost less.
// Except under dot, that excess is taken as a share of the nearest list's cost.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "base/ragged.h"
#include "ivf/ivf.pb.h"
#include "kernel/metric.h"
#include "kmeans/codebook.h"

namespace nearjoin::ivf {

// What Router::Probe chose.
struct FirstRound {
  Ragged<uint32_t> lists;  // By query, nearest first.
};

// False if Router::ProbeFurther returns no list under this rule.
bool MayProbeFurther(const ProbeRule& rule);

struct Rating {
  uint32_t nearest_list = 0;
  std::vector<double> priorities;
};

class Router {
 public:
  // `lists` outlives the router.
  Router(const Lists& lists, Metric metric, double spread_weight);

  // Both rounds treat each query by itself: its lists never depend on the other queries of the call.
  FirstRound Probe(const Matrix& queries, const ProbeRule& rule, Pool& pool) const;

  // The lists to search once all of the first round's have answered, none of them again. A query's floor is
  // its k-th merit so far. If it has fewer than k, that is the job's threshold, or minus infinity.
  Ragged<uint32_t> ProbeFurther(const Matrix& queries, const FirstRound& first,
                                std::span<const double> floors, const ProbeRule& rule, Pool& pool) const;

  // The priorities of the given lists.
  std::vector<Rating> Rate(const Matrix& queries, const Ragged<uint32_t>& lists, Pool& pool) const;

 private:
  class Ranking;
  void ForEachRanking(const Matrix& queries, const std::function<void(const Ranking&)>& visit) const;

  const Lists& lists_;
  Metric metric_;
  kmeans::Codebook codebook_;
  double common_cost_ = 0;  // What the panel's biases leave out.
};

}  // namespace nearjoin::ivf
